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
