"""Statements whose results still differ from those of PostgreSQL, which is the control."""

import pytest

from support import assert_script_results

# By test id: the reason for the expected failure, and the script.
CASES = {
    "cursor_output_with_read": ("BUG-119: a write makes the cursor compute unfetched rows", """
CREATE SEQUENCE numbers
CREATE TABLE jobs (id integer PRIMARY KEY)
INSERT INTO jobs SELECT generate_series(1, 10)
DECLARE next_jobs CURSOR FOR SELECT nextval('numbers') + (SELECT max(id) FROM jobs) FROM jobs
FETCH next_jobs
INSERT INTO jobs VALUES (11)
SELECT nextval('numbers')
-- expected: 2
"""),
    "volatile_function_in_cursor": ("BUG-193: the function misses writes between fetches", """
CREATE TABLE jobs AS SELECT generate_series(1, 3) AS id
CREATE FUNCTION count_jobs() RETURNS bigint LANGUAGE plpgsql
  AS 'BEGIN RETURN (SELECT count(*) FROM jobs); END'
DECLARE counts CURSOR FOR SELECT count_jobs() FROM jobs
FETCH counts
INSERT INTO jobs VALUES (4)
FETCH counts
-- expected: 4
"""),
}


def assert_case_results(server, name):
    with server.connect() as connection:
        assert_script_results(connection, f"""
BEGIN
CREATE SCHEMA differences
SET LOCAL search_path = differences{CASES[name][1]}ROLLBACK
""")


@pytest.mark.parametrize("name", [
    pytest.param(name, marks=pytest.mark.xfail(strict=True, raises=pytest.fail.Exception,
                                               reason=reason))
    for name, (reason, _) in CASES.items()])
def test_interlock_has_expected_results(start_cluster, name):
    assert_case_results(start_cluster(), name)


@pytest.mark.parametrize("name", CASES)
def test_postgresql_has_expected_results(postgresql, name):
    assert_case_results(postgresql, name)
