"""A dump must succeed and restore after a repair, and beside a waiting schema change."""

import subprocess
import time

import pytest

from support import BY_SITE, SUCCESS, start_call, try_statement, wait_until
from test_forced_recovery_repair import commit_statement, is_repaired, replace_with_old_disks


def run_dump(cluster):
    return subprocess.run(["pg_dump", cluster.get_url(2)], capture_output=True, text=True)


@pytest.mark.parametrize("drops_type", [False, pytest.param(True, marks=pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="BUG-237: a recovered table keeps a dropped enum"))],
    ids=["control", "dropped_enum"])
def test_dump_restores_after_a_lost_drop(start_cluster, drops_type):
    cluster = start_cluster(2, 1)
    connection = cluster.connect()
    connection.execute(f"""CREATE TABLE wagons (site int NOT NULL) {BY_SITE};
        CREATE TYPE state AS ENUM ('open');
        CREATE TABLE loads (site int NOT NULL, state state) {BY_SITE};
        INSERT INTO loads VALUES (2, 'open')""")
    with replace_with_old_disks(cluster, [2]):
        commit_statement(connection, "DROP TABLE loads")
        if drops_type:
            commit_statement(connection, "DROP TYPE state")
    assert wait_until(lambda: is_repaired(cluster), 60)
    dump = run_dump(cluster)
    assert dump.returncode == 0, dump.stderr
    restore = subprocess.run(["psql", "-q", "-v", "ON_ERROR_STOP=1", start_cluster(2, 1).get_url()],
                             input=dump.stdout, capture_output=True, text=True)
    assert restore.returncode == 0, restore.stderr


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
