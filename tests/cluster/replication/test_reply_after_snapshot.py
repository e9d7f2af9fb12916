"""A client gets its commit's result, although its node replaces its log with a snapshot."""

import os
import signal
import time

import pytest

from local_cluster import wait_until
from support import BY_SITE, SUCCESS, fetch_value, start_call, try_statement


def count_snapshots(cluster, node):
    return cluster.read_log(1, node).count("installed a snapshot")


@pytest.mark.parametrize("result_bytes", [1000, 400_000], ids=["control", "large_result"])
def test_commit_is_answered_after_its_node_installs_a_snapshot(start_cluster, result_bytes):
    """The node never applies the commit's entry, so only the leader has the result."""
    cluster = start_cluster(2, 3, rtt_ms="400:400",
                            settings=["raft.checkpoint_entries=100", "raft.retained_log_mib=0"])
    follower = cluster.find_node("follower")
    other = cluster.connect(1, cluster.find_node("leader"))
    other.execute(f"CREATE TABLE legs (site integer, id integer, PRIMARY KEY (site, id)) {BY_SITE}")
    other.execute("INSERT INTO legs VALUES (2, 0)")
    other.execute("ALTER TABLE legs ADD COLUMN note text")
    other.execute(f"UPDATE legs SET note = repeat('x', {result_bytes}) WHERE site = 2 AND id = 0")
    sql = "UPDATE legs SET note = note || 'y' WHERE site = 2 AND id = 0 RETURNING note"
    client, blocker = cluster.connect(1, follower), cluster.connect(2)
    client.execute("SET lock_timeout = '20s'")
    client.execute(sql)
    snapshot_count = count_snapshots(cluster, follower)

    # The wait shows that the node has forwarded the statement, which commits once it ends.
    blocker.execute("BEGIN; SELECT FROM legs WHERE site = 2 AND id = 0 FOR UPDATE")
    statement = start_call(try_statement, client, sql)
    wait_until(lambda: fetch_value(other, "SELECT count(*) FROM interlock_lock_waits"))
    cluster.run_command("partition", site=1, node=follower)
    blocker.execute("ROLLBACK")
    time.sleep(0.6)  # The leader's reply is sent, and lost, before the node counts as isolated.
    os.kill(cluster.pids[1, follower], signal.SIGSTOP)
    time.sleep(2)
    for row_id in range(500):
        other.execute(f"INSERT INTO legs VALUES (1, {row_id})")
    cluster.run_command("heal")
    os.kill(cluster.pids[1, follower], signal.SIGCONT)

    sqlstate = statement.result()
    wait_until(lambda: count_snapshots(cluster, follower) > snapshot_count, 30)
    length = fetch_value(other, "SELECT length(note) FROM legs WHERE site = 2")
    assert (sqlstate, length) == (SUCCESS, result_bytes + 2)
