"""Open wrong results of cursors and locking queries. PostgreSQL is the control."""

import pytest

from support import assert_script_results

SCHEMA = """
BEGIN
CREATE SCHEMA cursor_differences
SET LOCAL search_path = cursor_differences
CREATE TABLE jobs (id integer PRIMARY KEY, n integer)
INSERT INTO jobs VALUES (1, 0), (2, 0), (3, 0)
"""

# Each has a script, a last query, and PostgreSQL's rows for that query.
CASES = {
    "locking_query_omits_row_that_its_statement_changed": ("", """
WITH changed AS (UPDATE jobs SET n = 1 WHERE id = 2 RETURNING id)
  SELECT id FROM jobs WHERE EXISTS (TABLE changed) ORDER BY id FOR UPDATE""", [(1,), (3,)]),
    "locking_cursor_omits_deleted_row": ("""
DECLARE claims CURSOR FOR SELECT id FROM jobs ORDER BY id FOR UPDATE
FETCH claims
DELETE FROM jobs WHERE id = 2
""", "FETCH ALL FROM claims", [(3,)]),
}


def assert_case_rows(connection, name):
    script, query, expected = CASES[name]
    assert_script_results(connection, SCHEMA + script)
    rows = connection.execute(query).fetchall()
    connection.execute("ROLLBACK")
    assert rows == expected


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="journal/bugs/remaining-cursor-differences.md")
@pytest.mark.parametrize("name", CASES)
def test_interlock_has_expected_rows(start_cluster, name):
    assert_case_rows(start_cluster().connect(), name)


@pytest.mark.parametrize("name", CASES)
def test_postgresql_has_expected_rows(postgresql, name):
    with postgresql.connect() as connection:
        assert_case_rows(connection, name)
