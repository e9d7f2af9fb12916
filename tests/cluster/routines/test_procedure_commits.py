"""COMMIT and ROLLBACK in procedures and DO blocks."""
import psycopg
import pytest

from support import fetch_value, start_call, try_statement
from local_cluster import wait_until

SCHEMA = """
    DROP TABLE IF EXISTS steps, parents CASCADE; DROP ROUTINE IF EXISTS run_steps, call_steps;
    CREATE OR REPLACE FUNCTION add_step(id integer) RETURNS integer LANGUAGE plpgsql AS
      $$ BEGIN INSERT INTO steps VALUES (id); RETURN id; END $$;
    CREATE TABLE parents (id integer PRIMARY KEY); INSERT INTO parents VALUES (1), (2), (3);
    CREATE TABLE steps (id integer PRIMARY KEY, parent integer REFERENCES parents
                        DEFERRABLE INITIALLY DEFERRED)"""
BODIES = [
    """FOR id IN 1 .. 6 LOOP INSERT INTO steps VALUES (id);
       IF id % 2 = 0 THEN COMMIT; ELSE ROLLBACK AND CHAIN; END IF; END LOOP""",
    "COMMIT; ROLLBACK; INSERT INTO steps VALUES (1); COMMIT; INSERT INTO steps VALUES (2), (1)",
    "INSERT INTO steps VALUES (1); COMMIT; INSERT INTO steps VALUES (2, 9); COMMIT",
    "INSERT INTO steps VALUES (1, 4); INSERT INTO parents VALUES (4); COMMIT; RAISE 'late'",
    """FOR number IN SELECT id FROM parents ORDER BY id LOOP
       INSERT INTO steps VALUES (number); INSERT INTO parents VALUES (number + 10); COMMIT;
       END LOOP""",
    "FOR number IN DELETE FROM parents RETURNING id LOOP COMMIT; END LOOP",
    """LOOP WITH moved AS (DELETE FROM parents WHERE id = (SELECT min(id) FROM parents)
       RETURNING id) INSERT INTO steps SELECT id FROM moved; EXIT WHEN NOT FOUND; COMMIT;
       END LOOP""",
    """INSERT INTO steps VALUES (1); COMMIT; BEGIN INSERT INTO steps VALUES (2); COMMIT;
       EXCEPTION WHEN invalid_transaction_termination THEN INSERT INTO steps VALUES (3); END""",
    """BEGIN INSERT INTO steps VALUES (1), (1); EXCEPTION WHEN unique_violation THEN
       INSERT INTO steps VALUES (2); COMMIT; END; RAISE 'late'""",
    """FOR number IN SELECT add_step(id) FROM generate_series(1, 70) id LOOP
       INSERT INTO parents VALUES (number + 100); COMMIT; EXIT WHEN number = 15; END LOOP""",
    """FOR number IN SELECT add_step(id) FROM generate_series(1, 70) id LOOP
       EXIT WHEN number = 10; END LOOP; COMMIT""",
    """FOR number IN SELECT add_step(id) FROM generate_series(1, 70) id LOOP
       EXIT WHEN number = 3; END LOOP; COMMIT""",
    "OPEN rows; COMMIT; FETCH rows INTO number",
    """started := now(); INSERT INTO steps VALUES (1); COMMIT;
       INSERT INTO steps SELECT 2 WHERE now() > started""",
    """PERFORM set_config('application_name', 'local', true); COMMIT;
       INSERT INTO steps SELECT 1 WHERE current_setting('application_name') <> 'local'""",
]


def run_body(connection, body, statement):
    """Returns the SQLSTATE and the rows."""
    block = ("$$ DECLARE number integer; started timestamptz; rows CURSOR FOR TABLE parents; "
             f"BEGIN {body}; END $$")
    connection.execute(SCHEMA)
    connection.execute(f"CREATE PROCEDURE run_steps() LANGUAGE plpgsql AS {block}")
    connection.execute(f"CREATE FUNCTION call_steps() RETURNS void LANGUAGE plpgsql AS {block}")
    sqlstate = try_statement(connection, statement.replace("$block", block))
    connection.pgconn.exec_(b"ROLLBACK")
    return sqlstate, [connection.execute(f"SELECT id FROM {table} ORDER BY id").fetchall()
                      for table in ["steps", "parents"]]


@pytest.mark.parametrize("body", BODIES)
@pytest.mark.parametrize("statement", ["CALL run_steps()", "DO $block"])
def test_result_is_that_of_postgresql(connections, body, statement):
    actual, expected = [run_body(connection, body, statement) for connection in connections]
    assert actual == expected


@pytest.mark.parametrize("statement", ["BEGIN; CALL run_steps()", "SELECT 1; CALL run_steps()",
                                       "SELECT call_steps()", "SELECT * FROM call_steps()"])
def test_only_a_whole_call_may_commit(connections, statement):
    actual, expected = [run_body(connection, BODIES[0], statement) for connection in connections]
    assert actual == expected and actual[0] == "2D000"


@pytest.mark.parametrize("option", ["SECURITY DEFINER", "SET search_path = public"])
def test_procedure_with_its_own_role_or_path_may_not_commit(connections, option):
    for connection in connections:
        connection.execute(f"CREATE OR REPLACE PROCEDURE end_work() LANGUAGE plpgsql {option} "
                           "AS 'BEGIN COMMIT; END'")
        assert try_statement(connection, "CALL end_work()") == "2D000"


def test_transactions_together_exceed_the_size_limit(start_cluster):
    connection = start_cluster().connect()
    connection.execute("CREATE TABLE scans (image text)")
    connection.execute("""DO $$ BEGIN FOR part IN 1 .. 10 LOOP
        INSERT INTO scans SELECT repeat('x', 70000) FROM generate_series(1, 100); COMMIT;
        END LOOP; END $$""")
    assert fetch_value(connection, "SELECT sum(length(image)) FROM scans") == 70_000_000


def test_each_transaction_sends_its_own_notifications(start_cluster):
    cluster = start_cluster()
    listener, payloads = cluster.connect(), []
    listener.add_notify_handler(lambda notification: payloads.append(notification.payload))
    listener.execute("LISTEN steps")
    assert try_statement(cluster.connect(), """DO $$ BEGIN
        NOTIFY steps, 'first'; COMMIT; NOTIFY steps, 'undone'; ROLLBACK;
        NOTIFY steps, 'last'; COMMIT; RAISE 'late'; END $$""") == "P0001"
    wait_until(lambda: listener.execute("SELECT 1") and "last" in payloads, 10)
    assert payloads == ["first", "last"]


def test_revoked_privilege_ends_the_loop(start_cluster):
    cluster = start_cluster()
    connection = cluster.connect()
    connection.execute("""CREATE TABLE ticks (id integer); CREATE ROLE clerk;
                          GRANT INSERT ON ticks TO clerk; SET ROLE clerk""")
    loop = start_call(try_statement, connection,
                      "DO $$ BEGIN LOOP INSERT INTO ticks VALUES (1); COMMIT; END LOOP; END $$")
    wait_until(lambda: cluster.execute("SELECT 1 FROM ticks LIMIT 1"))
    cluster.connect().execute("REVOKE INSERT ON ticks FROM clerk")
    assert loop.result(20) in ("42501", "40003")


def test_abort_after_a_commit_is_not_reported_as_retryable(start_cluster):
    connection = start_cluster().connect()
    connection.execute("CREATE TABLE ticks (id integer)")
    with pytest.raises(psycopg.errors.StatementCompletionUnknown, match="stay committed"):
        connection.execute("DO $$ BEGIN INSERT INTO ticks VALUES (1); COMMIT; "
                           "RAISE serialization_failure; END $$")
