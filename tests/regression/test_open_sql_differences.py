"""Statements whose results still differ from those of PostgreSQL, which is the control."""

import pytest

from support import assert_script_results, fetch_value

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
    "write_during_cursor": ("BUG-119: a write makes a cursor compute unfetched rows", """
CREATE SEQUENCE numbers
CREATE TABLE jobs (id integer PRIMARY KEY)
INSERT INTO jobs SELECT generate_series(1, 10)
DECLARE next_jobs CURSOR FOR SELECT nextval('numbers') FROM jobs
FETCH next_jobs
INSERT INTO jobs VALUES (11)
SELECT nextval('numbers')
-- expected: 2
"""),
    "cursor_for_update": ("BUG-119: a cursor with FOR UPDATE computes unfetched rows", """
CREATE SEQUENCE numbers
CREATE TABLE jobs (id integer PRIMARY KEY)
INSERT INTO jobs SELECT generate_series(1, 10)
DECLARE next_jobs CURSOR FOR SELECT nextval('numbers') FROM jobs FOR UPDATE
FETCH next_jobs
SELECT nextval('numbers')
-- expected: 2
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
    "function_after_writing_with": ("BUG-41: a function sees a WITH query's later rows", """
CREATE TABLE wagons (id integer PRIMARY KEY)
CREATE FUNCTION count_wagons() RETURNS bigint LANGUAGE plpgsql
  AS 'BEGIN RETURN (SELECT count(*) FROM wagons); END'
WITH added AS (INSERT INTO wagons VALUES (1), (2) RETURNING id) SELECT count_wagons() FROM added
-- expected: 1 / 2
"""),
    "cascade_before_check": ("BUG-08: a cascade deletes a new child before its key is checked", """
CREATE TABLE wagons (id integer PRIMARY KEY)
CREATE TABLE loads (wagon integer REFERENCES wagons ON DELETE CASCADE)
INSERT INTO wagons VALUES (7)
WITH removed AS (DELETE FROM wagons) INSERT INTO loads VALUES (7)
-- expected: ERROR 23503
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


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="BUG-57: COPY FROM takes a value's leading U+FEFF for a byte order mark")
def test_copy_keeps_leading_zero_width_space_from_postgresql(start_cluster, postgresql):
    connection = start_cluster().connect()
    connection.execute("CREATE TABLE notes (body text)")
    with (postgresql.connect() as source,
          source.cursor().copy("COPY (SELECT chr(65279) || 'x') TO STDOUT") as reader,
          connection.cursor().copy("COPY notes FROM STDIN") as writer):
        for data in reader:
            writer.write(data)
    assert fetch_value(connection, "SELECT length(body) FROM notes") == 2
