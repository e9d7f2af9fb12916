"""Under survival "standby", a site comes back from restarts, and its campaigns end."""
import contextlib
import os
import re
import signal
import time

import psycopg
import pytest

from fault_injection import inject_fault
from http_client import fetch_path
from local_cluster import poll_until, wait_until
from region_cluster import CREATE_ITEMS, run_region_cluster

TERMS_PER_EPOCH = 16384
LAYOUT = [[1, 2], [2, 3], [3, 1]]


def test_voters_that_kept_running_lead_after_the_quick_restart_of_their_leader():
    with run_region_cluster([[1, 2], [2, 2, 2, 3], [3, 1]]) as cluster:
        cluster.insert_items(1)
        leader = (2, cluster.wait_for_leader(2))
        cluster.kill_nodes(cluster.list_region_nodes(1) + [leader])
        cluster.start_node(*leader)
        cluster.insert_items(2, site=3)


@pytest.mark.parametrize("restarted_regions", [[2], [2, 3]], ids=["one_site", "cluster"])
def test_destroyed_region_is_taken_over_beside_a_restart(restarted_regions):
    with run_region_cluster(LAYOUT) as cluster:
        cluster.insert_items(1)
        nodes = [node for region in restarted_regions for node in cluster.list_region_nodes(region)]
        cluster.kill_nodes(nodes + cluster.list_region_nodes(1))
        cluster.start_nodes(nodes)
        cluster.insert_items(2, site=3)
        assert [cluster.read_ids(site, site=2) for site in (1, 2, 3)] == [[1, 2]] * 3
        cluster.erase_disks(cluster.list_region_nodes(1))
        cluster.start_nodes(cluster.list_region_nodes(1))
        cluster.run_topology("move-site", "--site=1", "--region=1")
        cluster.wait_until_protected()


def test_site_restarts_beside_a_destroyed_region_after_its_own_takeover_has_begun():
    with run_region_cluster([[1, 5], [2, 5], [3, 5], [4, 5]]) as cluster:
        cluster.insert_items(1)
        time.sleep(2)  # A witness grants a pre-vote only after it has had a lease for that long.
        # Site 1 grants the pre-vote from memory, and only sites 3 and 4 store the promise.
        cluster.kill_nodes([(2, 1), (1, 2)])
        with inject_fault(cluster.pids[1, 1], "log-writer", "fdatasync", "delay_enter=3s",
                          cluster.directory / "trace"):
            time.sleep(3)
            cluster.kill_nodes([(1, 1), (2, 2)])
        cluster.start_nodes([(1, 2), (2, 1), (2, 2)])
        cluster.insert_items(2, site=3)
        assert [cluster.read_ids(site, site=3) for site in (1, 2, 3)] == [[1, 2]] * 3


def test_cluster_restarts_with_two_empty_disks_in_one_region():
    with run_region_cluster([[1, 1, 1, 2], [2, 3], [3, 1]]) as cluster:
        cluster.insert_items(1)
        cluster.kill_nodes(cluster.regions)
        cluster.erase_disks([(1, 2), (1, 3)])
        cluster.start_nodes(cluster.regions)
        assert cluster.read_ids(1, site=2) == [1]
        wait_until(cluster.is_healthy)


def test_cluster_restarts_with_a_region_from_before_a_change_of_voters():
    with run_region_cluster(LAYOUT) as cluster:
        cluster.take_snapshots(old_nodes := cluster.list_region_nodes(1))
        cluster.change_nodes(1, [1])
        cluster.insert_items(1)
        cluster.wait_until_protected()
        cluster.kill_nodes(cluster.regions)
        cluster.erase_disks(cluster.list_region_nodes(1))
        cluster.roll_back_disks(old_nodes)
        cluster.start_nodes(cluster.regions)
        assert cluster.read_ids(1, site=2) == [1]
        wait_until(cluster.is_healthy)


def read_applied_index(cluster, node):
    address = {"host": "127.0.0.1", "http_port": cluster.get_sql_port(1, node) + 1}
    credentials = "{user}:{password}".format(**cluster.get_connection_parameters())
    _, text = fetch_path(cluster, address, "/metrics", credentials)
    return int(re.search(r"\ninterlock_raft_applied_index\S* (\d+)", text)[1])


@contextlib.contextmanager
def roll_back_entry_of_one_witness(has_standby):
    """Yields a cluster without site 3, which alone has witnessed a row that site 1 has lost."""
    with run_region_cluster([[1, 4], [2, 4], [3, 4]]) as cluster:
        cluster.kill_nodes([(2, 1), (2, 2), (3, 2)] + ([] if has_standby else [(1, 2)]))
        cluster.take_snapshots([(1, 1)])
        cluster.run_query("INSERT INTO items VALUES (1, 1) ON CONFLICT DO NOTHING")
        index = read_applied_index(cluster, 1)
        wait_until(lambda: not has_standby or read_applied_index(cluster, 2) >= index)
        cluster.kill_nodes([(1, 1), (3, 1)])
        cluster.roll_back_disks([(1, 1)])
        cluster.start_nodes([(1, 1), (2, 1)])
        yield cluster


def test_old_disk_does_without_no_witness_if_its_standby_has_more():
    with roll_back_entry_of_one_witness(has_standby=True) as cluster:
        assert not poll_until(lambda: "the site resumes" in cluster.read_log(1, 1), 12)
        cluster.start_node(3, 1)
        assert cluster.read_ids(1, site=2) == [1]


def test_skipped_witness_refuses_a_site_that_lacks_its_entries():
    with roll_back_entry_of_one_witness(has_standby=False) as cluster:
        wait_until(lambda: "resuming without site 3" in cluster.read_log(1, 1))
        cluster.start_node(3, 1)
        wait_until(lambda: "site 1 runs on old disks" in cluster.read_nodes()[1, 1]["problem"])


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
    with run_region_cluster(LAYOUT) as cluster:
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
