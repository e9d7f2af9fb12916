"""A forced recovery can leave two rows with one value of a global key."""

import contextlib

import psycopg
import pytest

from forced_recovery import commit_statement, read_report, replace_with_old_disks
from local_cluster import poll_until
from support import BY_SITE, assert_script_results

CODES = range(1, 21)


def reuse_codes_after_deletion(start_cluster, is_lost, key="UNIQUE"):
    """Site 2's rows are deleted, and rows at site 1 take their codes. Site 2 is then forced to
    recover, without these commits if `is_lost`. Returns the cluster, after its recovery."""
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
    assert read_report(cluster, "detail", "duplicate_key") == [
        (f"Key (code)=({code}) has rows at sites 1, 2",) for code in CODES if is_lost]
    return cluster


def fetch_rows(connection, sql):
    """Repeats `sql` after a serialization failure."""
    def try_query():
        with contextlib.suppress(psycopg.errors.SerializationFailure):
            return connection.execute(sql)

    return poll_until(try_query, 120).fetchall()


def list_missing_codes(connection):
    return [code for code in CODES
            if not fetch_rows(connection, f"SELECT site FROM wagons WHERE code = {code}")]


@pytest.mark.parametrize("is_lost", [False, True], ids=["control", "lost"])
def test_global_key_finds_a_row_after_the_deletion_of_its_duplicate(start_cluster, is_lost):
    connection = reuse_codes_after_deletion(start_cluster, is_lost).connect()
    assert list_missing_codes(connection) == []
    commit_statement(connection, "DELETE FROM wagons WHERE site = 2")
    assert fetch_rows(connection, "TABLE wagons ORDER BY code") == [(1, code) for code in CODES]
    assert list_missing_codes(connection) == []


@pytest.mark.parametrize("kept_site", [1, 2])
@pytest.mark.parametrize("key", ["UNIQUE", "PRIMARY KEY"], ids=["unique", "primary_key"])
def test_reindex_makes_the_key_valid_once_its_duplicates_are_deleted(start_cluster, key, kept_site):
    """Follows "Duplicates of a global key" in docs/operations.md."""
    connection = reuse_codes_after_deletion(start_cluster, is_lost=True, key=key).connect()
    assert fetch_rows(connection, "SELECT code, array_agg(site ORDER BY site) FROM wagons "
                      "GROUP BY code HAVING count(*) > 1 ORDER BY code") == [
                          (code, [1, 2]) for code in CODES]
    reindex = f"REINDEX INDEX {'wagons_code_key' if key == 'UNIQUE' else 'wagons_pkey'}"
    commit_statement(connection, "SET interlock.job_step_rows = 3")
    commit_statement(connection, f"DELETE FROM wagons WHERE site <> {kept_site} AND code < 20")
    with pytest.raises(psycopg.errors.UniqueViolation, match=r"\(20\) has rows at sites 1, 2"):
        connection.execute(reindex)
    commit_statement(connection, f"DELETE FROM wagons WHERE site <> {kept_site}")
    connection.execute(reindex)
    assert fetch_rows(connection, "SELECT FROM pg_index WHERE NOT indisvalid") == []
    assert fetch_rows(connection, "TABLE wagons ORDER BY code") == [
        (kept_site, code) for code in CODES]
    assert list_missing_codes(connection) == []
    commit_statement(connection, f"INSERT INTO wagons SELECT {3 - kept_site}, n "
                     "FROM generate_series(1, 20) n ON CONFLICT DO NOTHING")
    assert fetch_rows(connection, "SELECT DISTINCT site FROM wagons") == [(kept_site,)]


def test_new_global_key_finds_the_rows_that_lost_their_entries(start_cluster):
    connection = reuse_codes_after_deletion(start_cluster, is_lost=True).connect()
    commit_statement(connection, "DELETE FROM wagons WHERE site = 2")
    commit_statement(
        connection, "ALTER TABLE wagons DROP CONSTRAINT wagons_code_key, ADD UNIQUE (code)")
    assert list_missing_codes(connection) == []


def test_invalid_key_is_read_at_every_site_and_takes_no_new_value(start_cluster):
    connection = reuse_codes_after_deletion(start_cluster, is_lost=True).connect()
    assert_script_results(connection, f"""
SELECT indisvalid FROM pg_index WHERE indexrelid = 'wagons_code_key'::regclass
-- expected: f
SELECT site FROM wagons WHERE code = 7 ORDER BY site
-- expected: 1 / 2
SELECT count(*) FROM generate_series(1, 3) n JOIN wagons ON code = n
-- expected: 6
INSERT INTO wagons VALUES (1, 21)
-- expected: ERROR 55000
INSERT INTO wagons VALUES (1, 21), (2, 22) ON CONFLICT (code) DO NOTHING
-- expected: ERROR 55000
UPDATE wagons SET code = 21 WHERE site = 1 AND code = 1
-- expected: ERROR 55000
UPDATE wagons SET code = NULL WHERE site = 1 AND code = 1
-- expected: UPDATE 1
CREATE TABLE loads (site int NOT NULL, code int REFERENCES wagons (code)) {BY_SITE}
INSERT INTO loads VALUES (1, 1)
INSERT INTO loads VALUES (1, 2), (2, 3)
INSERT INTO loads VALUES (1, 21)
-- expected: ERROR 23503
DELETE FROM wagons WHERE site = 1 AND code = 2
-- expected: DELETE 1
DELETE FROM wagons WHERE code = 2
-- expected: ERROR 23503
REINDEX TABLE wagons
-- expected: ERROR 0A000
REINDEX INDEX wagons
-- expected: ERROR 42809
REINDEX INDEX missing
-- expected: ERROR 42P01
SELECT 1; REINDEX INDEX wagons_code_key
-- expected: ERROR 25001
CREATE USER guest
SET ROLE guest
REINDEX INDEX wagons_code_key
-- expected: ERROR 42501
""")
