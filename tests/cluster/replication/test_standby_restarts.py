"""Under survival "standby", a site comes back from restarts, and its campaigns end."""
import contextlib
import os
import re
import signal
import time

import psycopg

from fault_injection import inject_fault
from local_cluster import wait_until
from region_cluster import CREATE_ITEMS, run_region_cluster

TERMS_PER_EPOCH = 16384


def test_voters_that_kept_running_lead_after_the_quick_restart_of_their_leader():
    with run_region_cluster([[1, 2], [2, 2, 2, 3], [3, 1]]) as cluster:
        cluster.insert_items(1)
        leader = (2, cluster.wait_for_leader(2))
        cluster.kill_nodes(cluster.list_region_nodes(1) + [leader])
        cluster.start_node(*leader)
        cluster.insert_items(2, site=3)


def test_rolling_restart_needs_no_other_site():
    with run_region_cluster([[1, 1, 1, 2], [2, 3], [3, 1]]) as cluster:
        cluster.kill_nodes([(3, 1), (3, 2)])
        for number in range(5):
            leader = cluster.wait_for_leader(1)
            for node in (min({1, 2, 3} - {leader}), leader):
                cluster.stop_node(1, node)
                cluster.start_node(1, node)
                wait_until(lambda: cluster.read_nodes()[1, node]["is_serving"])
            cluster.run_query(f"INSERT INTO items VALUES (1, {number}) ON CONFLICT DO NOTHING")
        assert "the site resumes" not in "".join(cluster.read_log(1, node) for node in (1, 2, 3))


def test_site_restarts_with_the_disk_of_an_unwitnessed_takeover(tmp_path):
    with run_region_cluster([[1, 2], [2, 3], [3, 1]]) as cluster:
        cluster.insert_items(1)
        election_count = cluster.read_log(1, 2).count("elected leader")
        # The slow disk widens the time between the election and the first segment.
        with inject_fault(cluster.pids[1, 2], "log-writer", "fdatasync", "delay_exit=500ms",
                          tmp_path / "trace"):
            cluster.kill_nodes([(1, 1)])
            wait_until(lambda: cluster.read_log(1, 2).count("elected leader") > election_count)
            time.sleep(0.7)
            cluster.processes[1, 2].send_signal(signal.SIGSTOP)
        cluster.kill_nodes([(1, 2)])
        cluster.start_node(1, 1)
        # If the machine is so slow that a segment has left, only the standby can resume.
        wait_until(lambda: re.search("the site resumes|cannot take", cluster.read_log(1, 1)))
        if "the site resumes" in cluster.read_log(1, 1):
            cluster.insert_items(2, site=3)
        cluster.kill_nodes([(1, 1)])
        cluster.start_node(1, 2)
        wait_until(lambda: cluster.read_nodes()[1, 2]["role"] != "unreachable")
        cluster.start_node(1, 1)
        cluster.insert_items(3, site=3)


def test_cluster_restarts_although_the_node_with_the_longest_log_has_no_wan(start_cluster):
    cluster = start_cluster(3, 3, survival="standby")
    assert cluster.poll_query(CREATE_ITEMS, timeout_s=60)
    leader = cluster.wait_for_leader(1)["node"]
    for node in {1, 2, 3} - {leader}:
        cluster.run_command("pause", site=1, node=node)
    time.sleep(0.7)  # The leader logs a clock bound every 500 ms.
    for pid in cluster.pids.values():
        os.kill(pid, signal.SIGKILL)
    cluster.kill_all_nodes()
    cluster.run_command("partition", "--wan-only", site=1, node=leader)
    for site in cluster.sites:
        cluster.run_command("restart", site=site)

    def try_insert():
        with contextlib.suppress(psycopg.Error), cluster.connect(2, connect_timeout=3) as client:
            return client.execute("INSERT INTO items VALUES (1, 1), (2, 1) ON CONFLICT DO NOTHING")

    wait_until(try_insert, 60)


def test_up_waits_until_distant_sites_have_resumed(start_cluster):
    cluster = start_cluster(3, 1, rtt_ms="700:700", survival="standby")
    cluster.stop()
    cluster.start()
    assert cluster.execute("SELECT count(*) FROM interlock_survival") == [(3,)]


def test_voters_of_a_replaced_primary_use_up_no_epochs(start_cluster):
    cluster = start_cluster(3, 3, survival="standby")
    assert cluster.poll_query(CREATE_ITEMS, timeout_s=60)
    cluster.wait_until_protected()
    cluster.run_command("partition", "--region=1")
    # The new primary's log must grow beyond that of the previous one, which goes on alone.
    for number in range(100):
        assert cluster.poll_query(f"INSERT INTO items VALUES (1, {number}) ON CONFLICT DO NOTHING",
                                  site=2, timeout_s=60)
    cluster.run_command("kill", site=1, node=4)
    cluster.run_command("heal")
    wait_until(lambda: all("cannot take its site over" in cluster.read_log(1, node)
                           for node in (1, 2, 3)), 60)
    cluster.run_command("restart", site=1, node=4)
    assert cluster.poll_query("SELECT count(*) FROM items", 2, timeout_s=60).fetchone() == (100,)
    terms = re.findall(r"elected leader of term=(\d+)", cluster.read_log(1, 4))
    assert int(terms[-1]) // TERMS_PER_EPOCH <= 5
