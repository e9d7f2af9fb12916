"""A client gets its commit's result, although its node replaces its log with a snapshot."""

import os
import signal
import time

import pytest

from local_cluster import wait_until
from support import BY_SITE, SUCCESS, fetch_value, start_call, try_statement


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
    sql = "UPDATE legs SET note = note || 'y' WHERE site = 2 AND id = 0 RETURNING note"

    def commit_during_partition():
        """Returns False if the partition began before the node had forwarded the statement."""
        other.execute("DELETE FROM legs WHERE site = 1")
        other.execute(f"UPDATE legs SET note = repeat('x', {result_bytes}) "
                      "WHERE site = 2 AND id = 0")
        cluster.wait_until_serving()
        client = cluster.connect(1, follower)
        client.execute(sql)
        snapshot_count = count_snapshots()
        time.sleep(1)

        statement = start_call(try_statement, client, sql)
        time.sleep(0.05)
        cluster.run_command("partition", site=1, node=follower)
        time.sleep(0.6)  # The leader's reply is sent, and lost, before the node counts as isolated.
        os.kill(cluster.pids[1, follower], signal.SIGSTOP)
        time.sleep(2)
        for row_id in range(500):
            other.execute(f"INSERT INTO legs VALUES (1, {row_id})")
        cluster.run_command("heal")
        os.kill(cluster.pids[1, follower], signal.SIGCONT)

        sqlstate = statement.result()
        wait_until(lambda: count_snapshots() > snapshot_count, 30)
        length = fetch_value(other, "SELECT length(note) FROM legs WHERE site = 2")
        assert (sqlstate, length) in [(SUCCESS, result_bytes + 2), ("40001", result_bytes + 1)]
        return sqlstate == SUCCESS

    def count_snapshots():
        return cluster.read_log(1, follower).count("installed a snapshot")

    assert any(commit_during_partition() for _ in range(5))
