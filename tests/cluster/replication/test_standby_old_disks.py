"""Under survival "standby", any disks of one region may return to any earlier state."""
import contextlib
import os
import shutil
import signal
import subprocess
import time
from pathlib import Path

import pytest

from local_cluster import EXECUTABLE, poll_until, wait_until
from region_cluster import CREATE_ITEMS, run_region_cluster
from support import SUCCESS, start_call, try_statement

ROUND_TRIP_SECONDS = 0.5


def send_signal(nodes, signal_number):
    """`nodes` are entries of `interlock local status`."""
    for node in nodes:
        os.kill(node["pid"], signal_number)


def copy_disks(nodes, min_pause_seconds=0.0):
    resume_time = time.monotonic() + min_pause_seconds
    send_signal(nodes, signal.SIGSTOP)
    wait_until(lambda: all("stopped" in path.read_text() for node in nodes
                           for path in Path(f"/proc/{node['pid']}/task").glob("*/status")))
    for node in nodes:
        shutil.copytree(node["data_dir"], node["data_dir"] + ".old")
    time.sleep(max(resume_time - time.monotonic(), 0))
    send_signal(nodes, signal.SIGCONT)


def kill_processes(cluster, nodes):
    send_signal(nodes, signal.SIGSTOP)
    send_signal(nodes, signal.SIGKILL)
    wait_until(lambda: not any(cluster.read_rss_mib(node["pid"]) for node in nodes))


def roll_back_disks(nodes):
    for node in nodes:
        os.rename(node["data_dir"], node["data_dir"] + ".lost")
        os.rename(node["data_dir"] + ".old", node["data_dir"])


def restart_nodes(cluster, nodes):
    def restart_node(node):
        cluster.run_command("restart", site=node["site"], node=node["node"])

    for restart in [start_call(restart_node, node) for node in nodes]:
        restart.result()


def read_rows(cluster, sql):
    return cluster.poll_query(sql, site=3, timeout_s=60).fetchall()


def test_follower_that_keeps_running_beside_two_old_disks_loses_no_commit(start_cluster):
    cluster = start_cluster(3, 3, rtt_ms="40:40", survival="standby")
    assert cluster.poll_query(CREATE_ITEMS, timeout_s=60)
    voters = [node for node in cluster.get_nodes(1) if node["region"] == 1]
    copy_disks(voters)
    assert cluster.poll_query("INSERT INTO items VALUES (1, 0) ON CONFLICT DO NOTHING",
                              timeout_s=60)
    cluster.wait_until_protected()
    leader = cluster.wait_for_leader(1)["node"]
    follower = min({1, 2, 3} - {leader})
    old_nodes = [node for node in voters if node["node"] != follower]
    # The standby and the follower miss the last entries, as they always do under load.
    cluster.run_command("kill", site=1, node=4)
    cluster.run_command("partition", site=1, node=follower)
    time.sleep(0.1)
    for number in range(1, 6):
        assert cluster.poll_query(f"INSERT INTO items VALUES (1, {number}) ON CONFLICT DO NOTHING",
                                  node=leader, timeout_s=60)
    kill_processes(cluster, old_nodes)
    roll_back_disks(old_nodes)
    cluster.run_command("heal")
    cluster.run_command("restart", site=1, node=4)
    restart_nodes(cluster, old_nodes)
    assert read_rows(cluster, "SELECT id FROM items ORDER BY id") == [(id,) for id in range(6)]


def turn_standby_on(cluster):
    cluster.run_topology("set-survival", "standby")
    for site in (1, 2, 3):
        cluster.change_nodes(site, [site % 3 + 1])
    cluster.wait_until_protected()


@pytest.mark.parametrize("has_topology_row", [False, True])
def test_disk_from_before_standby_replaces_no_current_data(has_topology_row):
    with run_region_cluster([[1], [2], [3]], "none") as cluster:
        if has_topology_row:
            cluster.run_topology("move-site", "--site=1", "--region=1")
        cluster.insert_items(1)
        cluster.take_snapshots([(1, 1)])
        old_config_path = shutil.copy(cluster.config_path, cluster.directory / "old.toml")
        turn_standby_on(cluster)
        # A takeover of the site starts an epoch, which fences the old disk.
        cluster.kill_nodes([(1, 1)])
        cluster.insert_items(2, site=2)
        cluster.start_node(1, 1)
        cluster.run_topology("move-site", "--site=1", "--region=1")
        cluster.wait_until_protected()

        cluster.kill_nodes([(1, 1), (1, 2)])
        cluster.roll_back_disks([(1, 1)])
        config_path, cluster.config_path = cluster.config_path, old_config_path
        cluster.start_node(1, 1)
        cluster.config_path = config_path
        assert not poll_until(lambda: cluster.try_query("INSERT INTO items VALUES (1, 3)", 1), 8)
        cluster.start_node(1, 2)
        assert cluster.read_ids(1, site=2) == [1, 2]
        wait_until(cluster.is_healthy)


@contextlib.contextmanager
def run_proxy(cluster):
    process = subprocess.Popen([EXECUTABLE, "local", "proxy", "--data-dir", cluster.directory])
    try:
        yield
    finally:
        process.kill()
        process.wait()


@pytest.mark.parametrize("restarts_cluster", [False, True])
def test_commit_survives_a_rollback_to_between_its_intent_and_its_record(start_cluster,
                                                                         restarts_cluster):
    """On a slow machine the snapshot has more or fewer entries, and the rows survive as well."""
    cluster = start_cluster(3, 1, rtt_ms="500:500", survival="standby")
    assert cluster.poll_query(CREATE_ITEMS, timeout_s=60)
    cluster.wait_until_protected()
    status = cluster.get_status()
    voter, = [node for node in status["nodes"] if node["site"] == node["region"] == 1]
    failed_nodes = status["nodes"] if restarts_cluster else [voter]
    connection = cluster.connect(1)
    wait_until(lambda: try_statement(
        connection, "INSERT INTO items VALUES (1, 0), (2, 0), (3, 0) ON CONFLICT DO NOTHING")
        == SUCCESS)
    time.sleep(2 * ROUND_TRIP_SECONDS)

    # The intent is logged after 0.25 round trips. The pause ends once its receipt has arrived.
    commit = start_call(try_statement, connection, "INSERT INTO items VALUES (1, 1), (2, 1)")
    time.sleep(0.6 * ROUND_TRIP_SECONDS)
    copy_disks([voter], 0.8 * ROUND_TRIP_SECONDS)
    sqlstate = commit.result()
    # The proxy is replaced too, because it would deliver the messages that are in flight.
    kill_processes(cluster, [*failed_nodes, {"pid": status["proxy_pid"]}])
    roll_back_disks([voter])
    with run_proxy(cluster):
        restart_nodes(cluster, failed_nodes)
        rows = read_rows(cluster, "SELECT site FROM items WHERE id = 1 ORDER BY site")
    assert rows == [(1,), (2,)] or (sqlstate != SUCCESS and rows == [])
