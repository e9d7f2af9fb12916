"""A stalled disk or a cut link makes a site unprotected, or has it taken over."""
import contextlib
import re
import signal
import subprocess
import time

import pytest

from fault_injection import inject_fault
from local_cluster import EXECUTABLE, wait_until
from region_cluster import RegionCluster, run_region_cluster
from support import fetch_value

LAYOUTS = {"standby": [[1, 2], [2, 3], [3, 1]], "voters": [[1, 2, 3], [2, 3, 1], [3, 1, 2]]}


@contextlib.contextmanager
def stall_disks(cluster, addresses):
    with contextlib.ExitStack() as faults:
        for site, node in addresses:
            faults.enter_context(inject_fault(
                cluster.pids[site, node], "log-writer", "fdatasync", "delay_enter=300s",
                cluster.directory / f"trace-{site}-{node}"))
        yield


def wait_for_problem(cluster, expected):
    wait_until(lambda: cluster.try_query(
        "SELECT is_protected, problem FROM interlock_survival WHERE site = 1", 1)
        == [(False, expected)], 30)


@pytest.mark.parametrize("survival, address, problem", [
    ("standby", (1, 2), "standby node 2 has not caught up"),
    ("voters", (1, 2), "node 2 in region 2 has not caught up")])
def test_site_is_unprotected_while_a_needed_disk_is_stalled(survival, address, problem):
    with run_region_cluster(LAYOUTS[survival], survival) as cluster:
        with stall_disks(cluster, [address]):
            wait_for_problem(cluster, problem)
        cluster.wait_until_protected()


def test_site_is_unprotected_while_the_disk_of_a_witness_is_stalled():
    with run_region_cluster(LAYOUTS["standby"]) as cluster:
        cluster.kill_nodes([(2, 2)])
        with stall_disks(cluster, [(2, 1)]):
            wait_for_problem(cluster, "site 2 does not witness its log")


@pytest.mark.parametrize("voter_count, stalls_leader", [(1, True), (3, True), (3, False)])
def test_site_that_cannot_commit_is_taken_over(voter_count, stalls_leader):
    with run_region_cluster([[1] * voter_count + [2], [2, 3], [3, 2]]) as cluster:
        cluster.insert_items(1)
        spared_nodes = set() if stalls_leader else {(1, cluster.wait_for_leader(1))}
        with stall_disks(cluster, set(cluster.list_region_nodes(1)) - spared_nodes):
            cluster.insert_items(2, site=2)
            assert cluster.read_ids(1, site=3) == [1, 2]


class CutLinkCluster(RegionCluster):
    """The nodes of regions 2 and 3 reach each other through one `interlock proxy`."""

    def get_proxy_port(self, site, node):
        return self.get_sql_port(site, node + 4)

    def get_node_options(self, site, node):
        text = self.config_path.read_text()
        for address, region in self.regions.items():
            if {region, self.regions[site, node]} == {2, 3}:
                text = re.sub(rf"sql_port = {self.get_sql_port(*address)},",
                              rf'\g<0> wan_host = "127.0.0.1", '
                              f"wan_port = {self.get_proxy_port(*address)},", text)
        path = self.directory / f"site{site}-node{node}.toml"
        path.write_text(text)
        return ["--config", path, *super().get_node_options(site, node)[2:]]

    def start(self):
        self.processes["proxy"] = subprocess.Popen([EXECUTABLE, "proxy", *(
            f"127.0.0.1:{self.get_proxy_port(*address)},"
            f"127.0.0.1:{self.get_sql_port(*address) + 2},2" for address in self.regions)])
        super().start()


def test_site_is_unprotected_while_its_only_two_witnesses_have_no_link():
    with run_region_cluster([[1, 5], [2, 5], [3, 5]], cluster_class=CutLinkCluster) as cluster:
        cluster.processes["proxy"].send_signal(signal.SIGSTOP)
        wait_for_problem(cluster, "site 2 has no other witness")
        cluster.processes["proxy"].send_signal(signal.SIGCONT)
        cluster.wait_until_protected()


def test_stale_reads_of_a_mirror_outlast_the_stalled_disk_of_its_source():
    with run_region_cluster([[1], [2]], "none") as cluster:
        cluster.run_query("CREATE TABLE IF NOT EXISTS slots (site integer PRIMARY KEY, amount "
                          "integer) WITH (site_column = 'site', mirrored = true)")
        cluster.run_query("INSERT INTO slots VALUES (1, 7), (2, 0) ON CONFLICT DO NOTHING")
        writer, reader = cluster.connect(2), cluster.connect(2)
        wait_until(lambda: fetch_value(
            reader, "SELECT count(*) FROM interlock_mirrors WHERE is_ready") == 2)
        reader.execute("SET interlock.max_staleness = '5min'; SET statement_timeout = '10s'")
        wait_until(lambda: fetch_value(reader, "SELECT max(amount) FROM slots") == 7)
        time.sleep(1)
        with stall_disks(cluster, [(1, 1)]):
            # A node keeps 15 s of versions, unless it holds a timestamp.
            end_time = time.monotonic() + 20
            while time.monotonic() < end_time:
                writer.execute("UPDATE slots SET amount = amount - 1 WHERE site = 2")
                assert fetch_value(reader, "SELECT max(amount) FROM slots") == 7
                time.sleep(0.2)
