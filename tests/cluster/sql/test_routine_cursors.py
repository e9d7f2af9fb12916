"""When the VOLATILE calls of a cursor run, in PL/pgSQL and around a RENAME."""

import psycopg
import pytest

from support import assert_script_results

SCHEMA = """
BEGIN
CREATE SCHEMA routine_cursors
SET LOCAL search_path = routine_cursors
CREATE TABLE jobs (id integer PRIMARY KEY, n integer)
CREATE TABLE notes (id integer)
CREATE SEQUENCE numbers
INSERT INTO jobs VALUES (1, 0), (2, 0), (3, 0)
CREATE FUNCTION count_jobs() RETURNS bigint LANGUAGE plpgsql
  AS 'BEGIN RETURN (SELECT count(*) FROM jobs); END'
CREATE FUNCTION get_n(k integer) RETURNS integer LANGUAGE sql AS 'SELECT n FROM jobs WHERE id = k'
CREATE FUNCTION add_note(k integer) RETURNS integer LANGUAGE sql
  AS 'INSERT INTO notes VALUES (k) RETURNING id'
"""

# Each has the declarations and the body of a function that appends to `result`, and that result.
ROUTINES = {
    "write_after_open": ("c CURSOR FOR SELECT count_jobs() FROM jobs;", """
        OPEN c; INSERT INTO jobs VALUES (4, 0); FETCH c INTO a; result := result || a;""", [4]),
    "query_without_table": ("c CURSOR FOR SELECT count_jobs();", """
        OPEN c; DELETE FROM jobs WHERE id = 1; FETCH c INTO a; result := result || a;
        FETCH c INTO a; FETCH c INTO a; result := result || found::integer::bigint;""", [2, 0]),
    "scan_misses_writes_that_call_sees": (
        "c CURSOR FOR SELECT n, get_n(id) FROM jobs ORDER BY id;", """
        OPEN c;
        LOOP
          UPDATE jobs SET n = n + 1; INSERT INTO jobs SELECT max(id) + 1, 0 FROM jobs;
          FETCH c INTO a, b; EXIT WHEN NOT found; result := result || a || b;
        END LOOP;""", [0, 1, 0, 2, 0, 3]),
    "condition": ("c CURSOR FOR SELECT id FROM jobs WHERE get_n(id) = 0 ORDER BY id;", """
        OPEN c; UPDATE jobs SET n = 1 WHERE id = 1; FETCH c INTO a; result := result || a;""", [2]),
    "variable_keeps_value_from_open": (
        "v integer := 10; c CURSOR FOR SELECT v + count_jobs() FROM jobs;", """
        OPEN c; v := 20; FETCH c INTO a; v := v + 1; DELETE FROM jobs; FETCH c INTO b;
        result := ARRAY[a, b, v];""", [13, 10, 21]),
    "cursor_loop": ("c CURSOR FOR SELECT count_jobs() AS total FROM jobs;", """
        FOR r IN c LOOP
          result := result || r.total; INSERT INTO jobs VALUES (r.total + 1, 0);
        END LOOP;""", [3, 4, 5]),
    "loop_exit_takes_no_further_value": (
        "c CURSOR FOR SELECT nextval('numbers') AS number FROM jobs;", """
        FOR i IN 1..2 LOOP
          FOR r IN c LOOP result := result || r.number; EXIT; END LOOP;
        END LOOP;""", [1, 2]),
    "reopened": ("c CURSOR FOR SELECT id * 10 + count_jobs() FROM jobs ORDER BY id;", """
        FOR i IN 1..2 LOOP
          OPEN c; FETCH c INTO a; result := result || a; CLOSE c; DELETE FROM jobs WHERE id = i;
        END LOOP;""", [13, 22]),
    "undone_write": ("c CURSOR FOR SELECT count_jobs() FROM jobs;", """
        OPEN c;
        BEGIN
          INSERT INTO jobs VALUES (4, 0); FETCH c INTO a; RAISE EXCEPTION 'undo';
        EXCEPTION WHEN raise_exception THEN FETCH c INTO b;
        END;
        result := ARRAY[a, b];""", [4, 3]),
    "loop_exit_writes_no_further_row": (
        "c CURSOR FOR SELECT add_note(id) FROM jobs ORDER BY id;", """
        FOR r IN c LOOP EXIT; END LOOP; result := ARRAY(SELECT id FROM notes);""", [1]),
    "opened_cursor_writes": ("c CURSOR FOR SELECT add_note(id) FROM jobs ORDER BY id;", """
        OPEN c; DELETE FROM jobs; a := (SELECT count(*) FROM notes); FETCH c INTO b;
        BEGIN FETCH c INTO b; RAISE 'undo'; EXCEPTION WHEN raise_exception THEN END;
        FETCH c INTO b; result := a || ARRAY(SELECT id::bigint FROM notes ORDER BY id);""",
                             [0, 1, 3]),
    "query_loop_prefetches": ("r record;", """
        FOR r IN SELECT add_note(k) AS id FROM generate_series(1, 100) k LOOP
          IF r.id IN (1, 11) THEN result := result || (SELECT count(*) FROM notes); END IF;
          EXIT WHEN r.id = 11;
        END LOOP;""", [10, 60]),
    "query_loop_call_sees_body": ("r record;", """
        FOR r IN SELECT k, count_jobs() AS total FROM generate_series(1, 12) k LOOP
          IF r.k > 9 THEN result := result || r.total; END IF;
          INSERT INTO jobs VALUES (3 + r.k, 0);
        END LOOP;""", [3, 13, 13]),
    "two_cursors": ("c CURSOR FOR SELECT n + count_jobs() FROM jobs ORDER BY id; "
                    "d CURSOR FOR SELECT n + count_jobs() FROM jobs ORDER BY id;", """
        OPEN c; UPDATE jobs SET n = 10; OPEN d; DELETE FROM jobs WHERE id = 1;
        FETCH d INTO b; FETCH c INTO a; result := ARRAY[a, b];""", [2, 12]),
}

RENAME_SCRIPT = """
DECLARE counts CURSOR FOR SELECT count_jobs() FROM jobs
FETCH counts
-- expected: 3
{rename}
INSERT INTO jobs VALUES (4, 0)
"""


def assert_expected_results(connection):
    for name, (declarations, body, expected) in ROUTINES.items():
        assert_script_results(connection, SCHEMA)
        connection.execute(f"""CREATE FUNCTION run_case() RETURNS bigint[] LANGUAGE plpgsql AS $$
            DECLARE result bigint[] := '{{}}'; a bigint; b bigint; {declarations}
            BEGIN {body} RETURN result; END $$""")
        assert connection.execute("SELECT run_case()").fetchone() == (expected,), name
        connection.execute("ROLLBACK")
    for rename in ["ALTER TABLE notes RENAME TO remarks", "ALTER TABLE notes RENAME id TO number"]:
        assert_script_results(connection, SCHEMA + RENAME_SCRIPT.format(rename=rename))
        assert connection.execute("FETCH counts").fetchone() == (4,), rename
        connection.execute("ROLLBACK")


def test_interlock_has_expected_results(start_cluster):
    assert_expected_results(start_cluster().connect())


def test_postgresql_has_expected_results(postgresql):
    with postgresql.connect() as connection:
        assert_expected_results(connection)


@pytest.mark.parametrize("rename", ["ALTER TABLE jobs RENAME n TO state",
                                    "ALTER INDEX jobs_pkey RENAME TO jobs_key"])
def test_fetch_is_refused_after_rename_of_own_table_and_write(start_cluster, rename):
    connection = start_cluster().connect()
    assert_script_results(connection, SCHEMA + RENAME_SCRIPT.format(rename=rename))
    with pytest.raises(psycopg.errors.FeatureNotSupported, match="RENAME"):
        connection.execute("FETCH counts")
    connection.execute("ROLLBACK")


EXITED_LOOP_SCRIPT = SCHEMA + """
DO $$ DECLARE c CURSOR FOR SELECT add_note(id) FROM jobs ORDER BY id;
  BEGIN FOR job IN c LOOP EXIT; END LOOP; END $$
SELECT count(*) FROM notes
-- expected: 1
ROLLBACK
"""


def test_postgresql_writes_only_for_fetched_rows(postgresql):
    with postgresql.connect() as connection:
        assert_script_results(connection, EXITED_LOOP_SCRIPT)


def test_loop_over_cursor_writes_only_for_fetched_rows(start_cluster):
    assert_script_results(start_cluster().connect(), EXITED_LOOP_SCRIPT)
