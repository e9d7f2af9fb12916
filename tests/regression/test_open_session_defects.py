"""Valid requests that still fail because of a size, a limit or another session."""

import psycopg
import pytest


@pytest.mark.xfail(strict=True, raises=psycopg.errors.DeadlockDetected,
                   reason="BUG-146: a user's open ALTER USER blocks an administrator's REVOKE")
def test_open_password_change_does_not_block_revoke(start_cluster):
    cluster = start_cluster()
    administrator = cluster.connect()
    administrator.execute("CREATE USER clerk PASSWORD 'secret'; CREATE TABLE notes (body text); "
                          "GRANT SELECT ON notes TO clerk")
    cluster.connect(user="clerk", password="secret").execute(
        "BEGIN; ALTER USER clerk PASSWORD 'other'")
    administrator.execute("REVOKE SELECT ON notes FROM clerk")


@pytest.mark.xfail(strict=True, raises=psycopg.errors.DeadlockDetected,
                   reason="BUG-146: a writer that has read pg_catalog blocks every schema change")
def test_open_catalog_read_does_not_block_create_table(start_cluster):
    cluster = start_cluster()
    reader = cluster.connect()
    reader.execute("CREATE TABLE seats (id integer)")
    reader.execute("BEGIN; INSERT INTO seats VALUES (1)")
    reader.execute("SELECT count(*) FROM pg_roles")
    cluster.connect().execute("CREATE TABLE fares (id integer)")
