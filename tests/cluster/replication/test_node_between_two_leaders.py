"""Every node of a rolled-back region rejoins the standby that has taken its site over."""
import signal
import time

import pytest

from local_cluster import poll_until, wait_until
from region_cluster import run_region_cluster

HOME_NODES, STANDBY = [(1, 1), (1, 2), (1, 3)], (1, 4)


def resume_nodes(cluster, addresses):
    for address in addresses:
        cluster.processes[address].send_signal(signal.SIGCONT)


def count_events(cluster, address, text):
    return cluster.read_log(*address).count(text)


def wait_for_event(cluster, address, text, earlier_count, timeout_s=10):
    deadline = time.monotonic() + timeout_s
    while count_events(cluster, address, text) == earlier_count and time.monotonic() < deadline:
        time.sleep(0.001)


@pytest.mark.xfail(strict=False, reason="RST-9: node 3 stays a follower of the rolled-back log")
def test_rolled_back_node_rejoins():
    """The standby admits node 3, which then catches up with a leader of the old voters."""
    with run_region_cluster([[1, 1, 1, 2], [2, 3], [3, 2]]) as cluster:
        cluster.insert_items(1)
        cluster.take_snapshots(HOME_NODES)
        cluster.insert_items(2)
        cluster.kill_nodes(HOME_NODES)
        cluster.roll_back_disks(HOME_NODES)
        cluster.insert_items(3, site=2)  # The standby has taken over.

        cluster.pause_nodes([STANDBY])
        caught_up_count = count_events(cluster, (1, 2), "caught up")
        cluster.start_nodes(HOME_NODES)
        wait_for_event(cluster, (1, 2), "caught up", caught_up_count)
        cluster.kill_nodes([(1, 3)])
        cluster.pause_nodes(HOME_NODES[:2])
        admission_count = count_events(cluster, STANDBY, "node=3 has restarted")
        cluster.start_node(1, 3)
        resume_nodes(cluster, [STANDBY])
        wait_for_event(cluster, STANDBY, "node=3 has restarted", admission_count)
        cluster.pause_nodes([STANDBY])
        caught_up_count = count_events(cluster, (1, 3), "caught up")
        resume_nodes(cluster, HOME_NODES[:2])
        wait_for_event(cluster, (1, 3), "caught up", caught_up_count, 4)
        resume_nodes(cluster, [STANDBY])

        wait_until(lambda: cluster.try_query("SELECT count(*) FROM items", 2))
        has_rejoined = poll_until(lambda: all(
            cluster.read_nodes()[address]["role"] == "standby" for address in HOME_NODES), 20)
        assert has_rejoined, cluster.read_nodes()[1, 3]["role"]
