"""Valid requests that still fail because of a size, a limit or another session."""

import psycopg
import pytest

from support import SUCCESS, try_statement


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="BUG-16: a committed write with a row above 128 MiB gets 40003")
def test_committed_write_with_an_oversized_row_has_a_definite_outcome(start_cluster):
    connection = start_cluster().connect()
    connection.execute("CREATE TABLE labels (name char(10000000))")
    sql = "INSERT INTO labels VALUES ('a') RETURNING " + ", ".join(["name"] * 20)
    assert try_statement(connection, sql) in (SUCCESS, "54000")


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


@pytest.mark.xfail(strict=True, raises=psycopg.OperationalError,
                   reason="BUG-147: no connection is reserved for an administrator")
def test_administrator_connects_at_the_connection_limit(start_cluster):
    cluster = start_cluster(settings=["sql.max_connections=10"])
    cluster.connect().execute("CREATE USER clerk PASSWORD 'secret'")
    with pytest.raises(psycopg.OperationalError):
        for _ in range(11):
            cluster.connect(user="clerk", password="secret")
    cluster.connect()
