"""Reads on a follower that has just installed a Raft snapshot or loaded a checkpoint."""

import shutil
import threading
import time

import psycopg
import pytest

from support import create_counters, fetch_value, start_call, try_statement

TRANSFER = ("UPDATE counters SET amount = amount - 1 WHERE site = 1 AND id = 1;"
            "UPDATE counters SET amount = amount + 1 WHERE site = 2 AND id = 1")
# The key at site 2 depends on the row at site 1, so the statement takes two rounds.
TOTAL = ("SELECT a.amount + (SELECT b.amount FROM counters b "
         "WHERE b.site = 2 AND b.id = 1 + 0 * a.amount) "
         "FROM counters a WHERE a.site = 1 AND a.id = 1")


def poll_values(cluster, node, sql, duration_s):
    """Returns the values of `sql` at site 1, for `duration_s` from the first one."""
    values, connection, deadline = [], None, time.monotonic() + 30
    while time.monotonic() < deadline:
        try:
            connection = connection or cluster.connect(1, node)
            values.append(fetch_value(connection, sql))
            deadline = min(deadline, time.monotonic() + duration_s)
        except psycopg.OperationalError:
            connection = None
            time.sleep(0.01)
    return values


@pytest.mark.parametrize("fault", ["empty_disk", "restart", "pause", "none"])
def test_statement_with_two_rounds_sees_whole_transfers(start_cluster, fault):
    settings = ["raft.checkpoint_entries=100", "raft.retained_log_mib=0"]
    cluster = start_cluster(2, 3, rtt_ms="80:80", settings=settings)
    writer = cluster.connect(1, cluster.find_node("leader"))
    create_counters(writer, 2, 1)
    is_stopped = threading.Event()

    def run_transfers(connection):
        while not is_stopped.is_set():
            try_statement(connection, TRANSFER)

    leader = cluster.find_node("leader")
    calls = [start_call(run_transfers, cluster.connect(1, leader)) for _ in range(32)]
    follower, totals = cluster.find_node("follower"), []
    try:
        for _ in range(3):
            if fault == "empty_disk":
                cluster.run_command("kill", site=1, node=follower)
                shutil.rmtree(cluster.directory / f"site1-node{follower}")
            if fault == "pause":
                cluster.run_command("pause", site=1, node=follower)
                time.sleep(4)
                cluster.run_command("resume", site=1, node=follower)
            elif fault != "none":
                cluster.run_command("restart", site=1, node=follower)
            time.sleep(0.7)
            totals += poll_values(cluster, follower, TOTAL, 2)
    finally:
        is_stopped.set()
        for call in calls:
            call.result()
    assert set(totals) == {0}


@pytest.mark.parametrize("is_restarted", [True, False])
def test_counter_is_right_after_snapshot_from_restarted_leader(start_cluster, is_restarted):
    cluster = start_cluster(1, 3, settings=["raft.checkpoint_entries=1000",
                                            "raft.retained_log_mib=0"])
    follower = cluster.find_node("follower")
    writer = cluster.connect(1, cluster.find_node("leader"))
    create_counters(writer, 1, 1500)
    writer.execute("CREATE TABLE staging (id integer PRIMARY KEY)")
    cluster.run_command("partition", site=1, node=follower)
    for key in range(1, 1501):
        writer.execute(f"UPDATE counters SET amount = amount + 1 WHERE site = 1 AND id = {key}")
    writer.execute("TRUNCATE staging")  # Flushes the rows without a checkpoint.
    time.sleep(2)
    for command in ("kill", "restart") if is_restarted else ():
        for node in {1, 2, 3} - {follower}:
            cluster.run_command(command, site=1, node=node)
    cluster.run_command("heal")
    amounts = poll_values(cluster, follower,
                          "SELECT amount FROM counters WHERE site = 1 AND id = 1500", 3)
    assert set(amounts) == {1}
