"""Stored texts and routines mean what they do in PostgreSQL while their names change."""
import os

import pytest

from comparison import Comparison
from name_generator import NameGenerator

FIRST_SEED = int(os.environ.get("INTERLOCK_GENERATOR_SEED", 1))


@pytest.mark.parametrize("seed", range(FIRST_SEED, FIRST_SEED + 4))
def test_changing_names_have_the_results_of_postgresql(start_cluster, postgresql, table_name, seed):
    """It has one site, because the values of a sequence depend on their number."""
    postgresql.execute(f"CREATE DATABASE {table_name}")
    with postgresql.connect(dbname=table_name) as expected:
        comparison = Comparison(start_cluster().connect(), expected)
        success_count = 0
        for statement in NameGenerator(seed).generate_statements(400):
            success_count += len(comparison.run(statement)) == 3
            comparison.assert_no_differences()
    assert success_count > 150
