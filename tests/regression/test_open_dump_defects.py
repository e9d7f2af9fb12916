"""A dump must succeed beside a waiting schema change."""

import subprocess
import time

import pytest

from support import SUCCESS, start_call, try_statement


def run_dump(cluster):
    return subprocess.run(["pg_dump", cluster.get_url(2)], capture_output=True, text=True)


@pytest.mark.parametrize("has_change", [False, pytest.param(True, marks=pytest.mark.xfail(
    strict=False, raises=AssertionError, reason="BUG-238: the dump's catalog precedes its lock"))],
    ids=["control", "waiting_change"])
def test_dump_succeeds_behind_a_waiting_schema_change(start_cluster, has_change):
    cluster = start_cluster(2, 1)
    connection, holder = cluster.connect(), cluster.connect(2)
    connection.execute("CREATE TABLE notes AS SELECT 1 AS id")
    holder.execute("BEGIN READ ONLY; LOCK notes IN ACCESS SHARE MODE")
    change = start_call(try_statement, connection,
                        "ALTER TABLE notes ADD body text" if has_change else "SELECT 1")
    time.sleep(0.5)
    dump = start_call(run_dump, cluster)
    time.sleep(1.5)
    holder.execute("COMMIT")
    assert change.result() == SUCCESS
    assert dump.result().returncode == 0, dump.result().stderr
