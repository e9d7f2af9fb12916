"""Statements whose results still differ from those of PostgreSQL, which is the control."""

import pytest

from support import assert_script_results

# By test id: the reason for the expected failure, and the script.
CASES = {
    "routine_named_as_builtin": ("BUG-46: a new routine cannot have a built-in's name", """
CREATE FUNCTION age(built date) RETURNS integer RETURN 1
SELECT differences.age(DATE '2000-01-01')
-- expected: 1
"""),
    "returned_row_of_nulls": ("BUG-07: a function's row of NULLs counts as a NULL record", """
CREATE TABLE notes (author text, body text)
CREATE FUNCTION make_empty_note() RETURNS notes LANGUAGE sql AS 'SELECT NULL::text, NULL::text'
CREATE FUNCTION clear_note() RETURNS trigger LANGUAGE plpgsql
  AS 'BEGIN NEW := make_empty_note(); RETURN NEW; END'
CREATE TRIGGER clear_note BEFORE INSERT ON notes FOR EACH ROW EXECUTE FUNCTION clear_note()
INSERT INTO notes VALUES ('clerk', 'text')
-- expected: INSERT 0 1
"""),
    "clock_in_upsert": ("BUG-114: clock_timestamp() has one value in ON CONFLICT DO UPDATE", """
CREATE TABLE slots (id integer PRIMARY KEY, updated_at timestamptz)
INSERT INTO slots SELECT generate_series(1, 500)
INSERT INTO slots SELECT generate_series(1, 500)
  ON CONFLICT (id) DO UPDATE SET updated_at = clock_timestamp()
SELECT count(DISTINCT updated_at) > 1 FROM slots
-- expected: t
"""),
    "cursor_with_skip_locked": ("BUG-119: a cursor with SKIP LOCKED computes unfetched rows", """
CREATE SEQUENCE numbers
CREATE TABLE jobs (id integer PRIMARY KEY)
INSERT INTO jobs SELECT generate_series(1, 10)
DECLARE next_jobs CURSOR FOR SELECT nextval('numbers') FROM jobs FOR UPDATE SKIP LOCKED
FETCH next_jobs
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
