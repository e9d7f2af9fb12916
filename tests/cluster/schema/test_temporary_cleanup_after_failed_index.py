"""A failed index build leaves nothing for the next schema change to erase."""
import time

import psycopg
import pytest

from support import fetch_value, start_call, try_statement

REPLY_TIMEOUT_SECONDS = 60
CREATE_TICKETS = "CREATE TABLE tickets (seat integer); INSERT INTO tickets VALUES (1), (1)"


def fail_index_build(connection):
    with pytest.raises(psycopg.errors.UniqueViolation):
        connection.execute("CREATE UNIQUE INDEX a_index ON tickets (seat)")


def test_commit_beside_schema_change_gets_reply(start_cluster):
    cluster = start_cluster(2, 1)
    client, migration = cluster.connect(), cluster.connect()
    migration.execute(CREATE_TICKETS)
    client.execute("CREATE TEMP TABLE scratch (id integer) ON COMMIT DELETE ROWS")
    fail_index_build(migration)
    migration.execute("BEGIN; CREATE TABLE unrelated (id integer)")
    reply = start_call(client.execute, "INSERT INTO tickets VALUES (2)")
    time.sleep(0.05)
    migration.execute("COMMIT")
    try:
        error = reply.exception(REPLY_TIMEOUT_SECONDS)  # Raises TimeoutError.
    finally:
        cluster.kill_all_nodes()  # Ends the call, which ignores a cancel.
    assert error is None or error.sqlstate in ("40001", "40P01")


def test_temporary_table_needs_no_other_site(start_cluster):
    cluster = start_cluster(2, 1)
    client = cluster.connect()
    client.execute(CREATE_TICKETS)
    fail_index_build(client)
    cluster.run_command("partition", site=2)
    try_statement(client, "CREATE TEMP TABLE scratch (id integer)")
    assert fetch_value(client, "SELECT to_regclass('scratch') IS NOT NULL")


def test_renamed_index_keeps_oid_and_comment(start_cluster):
    client = start_cluster(1, 1).connect()
    client.execute(CREATE_TICKETS)
    client.execute("CREATE INDEX old_name ON tickets (seat); COMMENT ON INDEX old_name IS 'kept'")
    oid = fetch_value(client, "SELECT 'old_name'::regclass::oid")
    fail_index_build(client)
    client.execute("ALTER INDEX old_name RENAME TO new_name")
    assert client.execute("SELECT oid, obj_description(oid) FROM pg_class "
                          "WHERE relname = 'new_name'").fetchone() == (oid, "kept")
