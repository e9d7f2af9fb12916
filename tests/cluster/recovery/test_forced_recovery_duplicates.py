"""A forced recovery can leave two rows with one value of a global key."""

import contextlib

import psycopg
import pytest

from forced_recovery import commit_statement, replace_with_old_disks
from local_cluster import poll_until
from support import BY_SITE

CODES = range(1, 21)


def reuse_codes_after_deletion(start_cluster, is_lost, key="UNIQUE"):
    """Site 2's rows are deleted, and rows at site 1 take their codes. Site 2 is then forced to
    recover, without these commits if `is_lost`. Returns a connection, after the key's repair."""
    cluster = start_cluster(2, 1)
    connection = cluster.connect()
    commit_statement(
        connection, f"CREATE TABLE IF NOT EXISTS wagons (site int, code int {key}) {BY_SITE}")
    insert = "INSERT INTO wagons SELECT {}, n FROM generate_series(1, 20) n ON CONFLICT DO NOTHING"
    commit_statement(connection, insert.format(2))
    commit_statement(connection, "SELECT FROM wagons FOR UPDATE")
    with replace_with_old_disks(cluster, [2] if is_lost else [], forced_sites=[2]):
        commit_statement(connection, "DELETE FROM wagons")
        commit_statement(connection, insert.format(1))
        commit_statement(connection, "SELECT FROM wagons FOR UPDATE")
    for code in CODES:  # Site 2 refuses its entries until it has compared them.
        commit_statement(connection, f"SELECT FROM wagons WHERE code = {code} FOR UPDATE")
    return connection


def fetch_rows(connection, sql):
    """Repeats `sql` after a serialization failure."""
    def try_query():
        with contextlib.suppress(psycopg.errors.SerializationFailure):
            return connection.execute(sql)

    return poll_until(try_query, 120).fetchall()


def list_missing_codes(connection):
    return [code for code in CODES
            if not fetch_rows(connection, f"SELECT site FROM wagons WHERE code = {code}")]


@pytest.mark.parametrize("is_lost", [False, pytest.param(True, marks=pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception,
    reason="BUG-425: the deletion of a duplicate removes the entry that two rows share"))],
    ids=["control", "lost"])
def test_global_key_finds_a_row_after_the_deletion_of_its_duplicate(start_cluster, is_lost):
    connection = reuse_codes_after_deletion(start_cluster, is_lost)
    assert list_missing_codes(connection) == []
    commit_statement(connection, "DELETE FROM wagons WHERE site = 2")
    assert fetch_rows(connection, "TABLE wagons ORDER BY code") == [(1, code) for code in CODES]
    if missing_codes := list_missing_codes(connection):
        pytest.fail(f"lookups find no row for missing_codes={missing_codes}")


@pytest.mark.parametrize("kept_site", [1, 2])
@pytest.mark.parametrize("key", ["UNIQUE", "PRIMARY KEY"], ids=["unique", "primary_key"])
def test_duplicates_are_listed_and_a_reinserted_row_is_found(start_cluster, key, kept_site):
    """Follows "Duplicates of a global key" in docs/operations.md."""
    connection = reuse_codes_after_deletion(start_cluster, is_lost=True, key=key)
    assert fetch_rows(connection, "SELECT code, array_agg(site ORDER BY site) FROM wagons "
                      "GROUP BY code HAVING count(*) > 1 ORDER BY code") == [
                          (code, [1, 2]) for code in CODES]
    for code in CODES:
        commit_statement(connection, f"""DELETE FROM wagons WHERE site = 1 AND code = {code};
            DELETE FROM wagons WHERE site = 2 AND code = {code};
            INSERT INTO wagons VALUES ({kept_site}, {code})""")
    assert fetch_rows(connection, "TABLE wagons ORDER BY code") == [
        (kept_site, code) for code in CODES]
    assert list_missing_codes(connection) == []
    commit_statement(connection, f"INSERT INTO wagons SELECT {3 - kept_site}, n "
                     "FROM generate_series(1, 20) n ON CONFLICT DO NOTHING")
    assert fetch_rows(connection, "SELECT DISTINCT site FROM wagons") == [(kept_site,)]


def test_new_global_key_finds_the_rows_that_lost_their_entries(start_cluster):
    connection = reuse_codes_after_deletion(start_cluster, is_lost=True)
    commit_statement(connection, "DELETE FROM wagons WHERE site = 2")
    commit_statement(
        connection, "ALTER TABLE wagons DROP CONSTRAINT wagons_code_key, ADD UNIQUE (code)")
    assert list_missing_codes(connection) == []
