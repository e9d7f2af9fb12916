"""A ManualCluster whose nodes have regions, for faults that `interlock local` cannot inject."""
import contextlib
import json
import os
import shutil
import signal
import tempfile
from pathlib import Path

import psycopg

from local_cluster import poll_until, wait_until
from port_reservation import reserve_ports
from servers import Cluster, ManualCluster, run_interlock
from support import BY_SITE

MAX_NODES_PER_SITE = 9
QUERY_TIMEOUT_SECONDS = 60
CREATE_ITEMS = ("CREATE TABLE IF NOT EXISTS items (site integer, id integer, "
                f"PRIMARY KEY (site, id)) {BY_SITE}")


class RegionCluster(ManualCluster):
    """`layout[site - 1][node - 1]` is the region of a node. An address is (site, node)."""

    def __init__(self, directory, base_port, layout, survival):
        Cluster.__init__(self, directory, base_port, len(layout), MAX_NODES_PER_SITE,
                         timeout_seconds=600)
        self.config_path = directory / "cluster.toml"
        self.processes, self.command_prefix = {}, []
        self.regions = {(site, node): region for site, regions in enumerate(layout, 1)
                        for node, region in enumerate(regions, 1)}
        run_interlock("init", "--output-dir", directory, "--survival", survival, *(
            "--site=" + ",".join(self.format_node(site, node, region)
                                 for node, region in enumerate(regions, 1))
            for site, regions in enumerate(layout, 1)))

    def format_node(self, site, node, region):
        return f"127.0.0.1:{self.get_sql_port(site, node)}@{region}"

    def start(self):
        for site, node in self.regions:
            self.create_node(site, node)
        wait_until(self.is_healthy)

    def run_topology(self, command, *arguments):
        return run_interlock("topology", command, "--config", self.config_path, *arguments)

    def list_region_nodes(self, region):
        return [address for address, other in self.regions.items() if other == region]

    def pause_nodes(self, addresses):
        processes = [self.processes[address] for address in addresses
                     if address in self.processes and self.processes[address].poll() is None]
        for process in processes:
            process.send_signal(signal.SIGSTOP)
        for process in processes:
            os.waitid(os.P_PID, process.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
        return processes

    def kill_nodes(self, addresses):
        """Pauses all processes before it kills the first, so that they fail at one time."""
        processes = self.pause_nodes(addresses)
        for process in processes:
            process.kill()
        for process in processes:
            process.wait()

    def start_nodes(self, addresses):
        for address in addresses:
            self.start_node(*address)

    def erase_disks(self, addresses):
        for address in addresses:
            shutil.rmtree(self.get_data_directory(*address), ignore_errors=True)

    def take_snapshots(self, addresses):
        """Copies the disks of running nodes, for roll_back_disks()."""
        processes = self.pause_nodes(addresses)
        for address in addresses:
            directory = self.get_data_directory(*address)
            shutil.copytree(directory, directory.with_suffix(".old"))
        for process in processes:
            process.send_signal(signal.SIGCONT)

    def roll_back_disks(self, addresses):
        """Without the file "inode", a copy looks like a rolled-back volume."""
        self.erase_disks(addresses)
        for address in addresses:
            directory = self.get_data_directory(*address)
            (directory.with_suffix(".old").rename(directory) / "inode").unlink(missing_ok=True)

    def start_change(self, site, added_regions=(), removed_nodes=()):
        """Starts a change of the nodes. Returns the addresses of the new ones, which do not run."""
        first_node = 1 + max(node for other, node in self.regions if other == site)
        added = {(site, node): region for node, region in enumerate(added_regions, first_node)}
        lists = {"add": [self.format_node(*address, region) for address, region in added.items()],
                 "remove": removed_nodes}
        self.run_topology("change-nodes", f"--site={site}", "--no-wait", *(
            f"--{name}={','.join(map(str, values))}" for name, values in lists.items() if values))
        self.regions |= added
        return list(added)

    def change_nodes(self, site, added_regions=(), removed_nodes=()):
        self.start_nodes(self.start_change(site, added_regions, removed_nodes))
        self.run_topology("wait")

    def destroy_region(self, region):
        self.kill_nodes(self.list_region_nodes(region))
        self.erase_disks(self.list_region_nodes(region))

    def read_nodes(self):
        """Returns the entries of `interlock status`, by address."""
        output = run_interlock("status", "--config", self.config_path, "--json", check=False).stdout
        return {(entry["site"], entry["node"]): entry for entry in json.loads(output)["nodes"]}

    def wait_for_leader(self, site):
        return wait_until(lambda: [node for (other, node), entry in self.read_nodes().items()
                                   if other == site and entry["role"] == "leader"
                                   and entry["is_serving"]])[0]

    def try_query(self, sql, site):
        """Returns the rows of `sql` from the first node of `site` that answers it, or None."""
        for node in [node for other, node in self.regions if other == site]:
            with contextlib.suppress(psycopg.Error), self.connect(
                    site, node, connect_timeout=2, options="-c statement_timeout=5s") as connection:
                cursor = connection.execute(sql)
                return cursor.fetchall() if cursor.description else [()]
        return None

    def run_query(self, sql, site=1):
        """Repeats `sql` until it has a row or no result set, and returns its rows."""
        rows = poll_until(lambda: self.try_query(sql, site), QUERY_TIMEOUT_SECONDS)
        assert rows, f"site={site} returns no row for: {sql}"
        return rows

    def insert_items(self, number, site=1):
        """Writes one row at each site, through a node of `site`."""
        self.run_query(f"INSERT INTO items SELECT site, {number} FROM generate_series(1, "
                       f"{self.site_count}) site ON CONFLICT DO NOTHING", site)

    def read_ids(self, row_site, site):
        """Returns the ids of the items of `row_site`, through a node of `site`."""
        return self.run_query("SELECT coalesce(array_agg(id ORDER BY id), '{}') FROM items "
                              f"WHERE site = {row_site}", site)[0][0]

    def read_survival(self, columns="region, is_protected", site=1):
        return self.run_query(f"SELECT {columns} FROM interlock_survival ORDER BY site", site)

    def wait_until_protected(self):
        wait_until(lambda: self.read_survival("is_protected") == [(True,)] * self.site_count)


@contextlib.contextmanager
def run_region_cluster(layout, survival="standby", cluster_class=RegionCluster):
    """Yields a running RegionCluster that is protected and has the table `items`."""
    with (reserve_ports(3 * MAX_NODES_PER_SITE * len(layout)) as base_port,
          tempfile.TemporaryDirectory(prefix="interlock-") as directory,
          contextlib.closing(cluster_class(Path(directory, "cluster"), base_port, layout,
                                           survival)) as cluster):
        try:
            cluster.start()
            cluster.run_query(CREATE_ITEMS)
            if survival != "none":
                cluster.wait_until_protected()
            yield cluster
        finally:
            print(cluster.read_logs())  # pytest shows it if the test fails.
