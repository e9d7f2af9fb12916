"""Statements that are too costly for the replica thread, and large write sets."""
import random
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

QUADRATIC_MATCH = "repeat(note, {}) LIKE '%' || repeat(note, {}) || 'b'"


@pytest.fixture
def table(cluster, table_name):
    cluster.execute(f"CREATE TABLE {table_name} (id bigint PRIMARY KEY, note text);"
                    f"INSERT INTO {table_name} VALUES (1, 'a'), (2, 'a')")
    yield table_name
    cluster.execute(f"DROP TABLE {table_name}")


def test_costly_point_statement_does_not_stall_the_site(cluster, table):
    with cluster.connect() as observer, ThreadPoolExecutor() as executor:
        # A new leader would abort this transaction.
        observer.execute(f"BEGIN; UPDATE {table} SET note = 'b' WHERE id = 2")
        query = executor.submit(cluster.execute, f"SELECT {QUADRATIC_MATCH.format(40000, 20000)} "
                                f"FROM {table} WHERE id = 1")
        assert query.result() == [(False,)]
        observer.execute("COMMIT")


def test_endless_match_is_refused(cluster, table):
    with pytest.raises(psycopg.errors.ProgramLimitExceeded, match="LIKE"):
        cluster.execute(f"SELECT {QUADRATIC_MATCH.format(8_000_000, 4_000_000)} "
                        f"FROM {table} WHERE id = 1")


def test_costly_update_applies_once(cluster, table):
    assert cluster.execute(f"UPDATE {table} SET note = note || length(repeat(note, 5000000)) "
                           "WHERE id = 1 RETURNING note") == [("a5000000",)]


@pytest.mark.parametrize("site", [1, 2])
def test_unsorted_copy_commits_in_a_later_round(cluster, table, site):
    ids = random.Random(1).sample(range(3, 10**9), 120_000)
    with cluster.connect(site) as connection, connection.transaction():
        with connection.cursor().copy(f"COPY {table} (id, note) FROM STDIN") as copy:
            copy.write("".join(f"{row_id}\tnote {row_id}\n" for row_id in ids))
    assert cluster.execute(f"SELECT count(*), sum(id) FROM {table} WHERE id > 2") == [
        (len(ids), sum(ids))]


def test_generated_keys_of_a_series_are_distinct(cluster, table_name):
    cluster.execute(f"CREATE TABLE {table_name} (n integer, token uuid DEFAULT gen_random_uuid())")
    for _ in range(2):
        cluster.execute(f"INSERT INTO {table_name} SELECT n FROM generate_series(1, 20000) n")
    assert cluster.execute(f"SELECT count(*), count(DISTINCT token) FROM {table_name}") == [
        (40000, 40000)]
    cluster.execute(f"DROP TABLE {table_name}")
