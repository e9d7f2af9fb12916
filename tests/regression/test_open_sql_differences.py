"""Statements whose results still differ from those of PostgreSQL, which is the control."""

import pytest

from support import assert_script_results

# By test id: the reason for the expected failure, and the script.
CASES = {
    "function_beside_upsert_of_key": ("BUG-06: the UPDATE skips the row", """
CREATE TABLE wagons (id integer PRIMARY KEY, n integer)
INSERT INTO wagons VALUES (1, 0), (2, 0)
CREATE FUNCTION increment_wagon() RETURNS integer LANGUAGE sql
  AS 'UPDATE wagons SET n = n + 1 WHERE id = 2 RETURNING id'
WITH u AS (INSERT INTO wagons VALUES (1, 0) ON CONFLICT (id) DO UPDATE SET id = 3
  RETURNING increment_wagon()) UPDATE wagons SET n = 9 FROM u WHERE id = 2
-- expected: ERROR 27000
"""),
    "clock_beside_column": ("BUG-114: clock_timestamp() has one value in a site's condition", """
CREATE TABLE slots (id integer PRIMARY KEY)
INSERT INTO slots SELECT generate_series(1, 20000)
SELECT count(*) > 0 FROM slots WHERE clock_timestamp() + id * INTERVAL '0 s' < clock_timestamp()
-- expected: t
"""),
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
