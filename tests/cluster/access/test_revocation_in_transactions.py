"""An acknowledged REVOKE applies to the later statements of an open transaction."""

import psycopg
import pytest

from local_cluster import wait_until
from support import SUCCESS, fetch_value, try_statement


def connect_user(cluster, administrator, name):
    administrator.execute(f"CREATE USER {name} PASSWORD 'secret'")
    return cluster.connect(user=name, password="secret")


@pytest.mark.parametrize("statement", ["SELECT setval('ticket_ids', 5)",
                                       "SELECT pg_terminate_backend({process_id})"])
def test_aborted_schema_change_keeps_no_privileges(start_cluster, statement):
    cluster = start_cluster()
    administrator = cluster.connect()
    user, clerk = (connect_user(cluster, administrator, name) for name in ("app", "clerk"))
    administrator.execute("CREATE SEQUENCE ticket_ids START 100; GRANT ALL ON ticket_ids TO app;"
                          "GRANT pg_signal_backend TO app")
    process_id = fetch_value(clerk, "SELECT pg_backend_pid()")
    user.execute("BEGIN; ALTER USER app PASSWORD 'secret'")
    revocation = "REVOKE ALL ON ticket_ids FROM app; REVOKE pg_signal_backend FROM app"
    wait_until(lambda: try_statement(administrator, revocation) == SUCCESS, 60)

    assert try_statement(user, statement.format(process_id=process_id)) == "40001"
    assert try_statement(clerk, "SELECT 1") == SUCCESS
    assert fetch_value(administrator, "SELECT nextval('ticket_ids')") == 100


def open_cursor(cluster, declaration):
    """Returns the connections of an administrator and of the user that has the cursor `pending`."""
    administrator = cluster.connect()
    user = connect_user(cluster, administrator, "app")
    administrator.execute("""
        CREATE TABLE secrets (value integer); INSERT INTO secrets VALUES (1);
        CREATE SEQUENCE ticket_ids; CREATE VIEW shown AS TABLE secrets;
        GRANT ALL ON secrets, shown, ticket_ids TO app;
        CREATE FUNCTION read_secret() RETURNS integer LANGUAGE plpgsql
          AS $$BEGIN RETURN (SELECT value FROM secrets); END$$""")
    user.execute("BEGIN")
    user.execute(f"DECLARE pending CURSOR {declaration}")
    return administrator, user


@pytest.mark.parametrize("declaration, statement", [
    ("FOR SELECT read_secret()", "FETCH pending"),
    ("WITH HOLD FOR SELECT read_secret()", "COMMIT")])
def test_cursor_makes_no_call_after_revocation(start_cluster, declaration, statement):
    administrator, user = open_cursor(start_cluster(), declaration)
    administrator.execute("REVOKE ALL ON secrets, ticket_ids FROM app")
    administrator.execute("UPDATE secrets SET value = 2")
    with pytest.raises(psycopg.errors.InsufficientPrivilege):
        user.execute(statement)


def test_cursor_continues_after_an_unrelated_revocation(start_cluster):
    administrator, user = open_cursor(start_cluster(), "FOR SELECT read_secret()")
    administrator.execute("REVOKE ALL ON ticket_ids FROM app")
    assert fetch_value(user, "FETCH pending") == 1


def test_cursor_gets_a_retryable_error_for_a_renamed_view(start_cluster):
    administrator, user = open_cursor(start_cluster(), "FOR SELECT read_secret() FROM shown")
    administrator.execute("ALTER VIEW shown RENAME TO renamed")
    assert try_statement(user, "FETCH pending") == "40001"


def test_cursor_keeps_the_role_that_opened_it(start_cluster):
    cluster = start_cluster()
    administrator, _ = open_cursor(cluster, "FOR SELECT 1")
    administrator.execute("REVOKE ALL ON secrets FROM app")
    connection = cluster.connect()
    connection.execute("BEGIN")
    connection.execute("DECLARE pending CURSOR FOR SELECT nextval('ticket_ids') FROM secrets")
    connection.execute("SET LOCAL ROLE app")
    administrator.execute("CREATE TABLE notes ()")
    assert fetch_value(connection, "FETCH pending") == 1
