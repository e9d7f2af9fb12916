"""Fixtures for the comparisons of statements with PostgreSQL."""
import pytest

from comparison import Comparison
from servers import run_cluster


@pytest.fixture(scope="module")
def private_cluster():
    with run_cluster(3, rtt_ms="1:2", uses_driver_defaults=True) as cluster:
        yield cluster


@pytest.fixture
def database_comparison(private_cluster, postgresql, table_name):
    """Each server has a new, empty database."""
    for server in (private_cluster, postgresql):
        server.execute(f"CREATE DATABASE {table_name}")
    with (private_cluster.connect(dbname=table_name) as actual,
          postgresql.connect(dbname=table_name) as expected):
        yield Comparison(actual, expected)


@pytest.fixture
def comparison(private_cluster, postgresql, table_name):
    """Both servers have the tables of schema.sql, and no others."""
    postgresql.execute(f"CREATE SCHEMA {table_name}")
    with (private_cluster.connect() as actual,
          postgresql.connect(options=f"-c search_path={table_name}") as expected):
        result = Comparison(actual, expected)
        result.run_script("schema.sql")
        yield result
        actual.execute("ROLLBACK")
        for name, in expected.execute(
                "SELECT tablename FROM pg_tables WHERE schemaname = %s", [table_name]).fetchall():
            actual.execute(f"DROP TABLE IF EXISTS {name} CASCADE")
    postgresql.execute(f"DROP SCHEMA {table_name} CASCADE")
