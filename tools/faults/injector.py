"""Faults on a local cluster. Each lasts for a `with` block, and is repaired at its end."""
import contextlib
import copy
import os
import shutil
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractContextManager
from pathlib import Path
from typing import Any

from faults.history import Fault, get_time
from local_cluster import EXECUTABLE, LocalCluster, erase_position_record, get_endpoint

Node = dict[str, Any]  # An entry of `interlock local status`.


def list_endpoints(cluster: LocalCluster) -> list[list[str]]:
    """By site. Includes the standbys, which accept clients once they have taken over."""
    return [[get_endpoint(node) for node in cluster.get_nodes(site)] for site in cluster.sites]


def export_credentials(cluster: LocalCluster) -> None:
    environment = cluster.get_environment(cluster.sites[0])
    os.environ.update({name: value for name, value in environment.items()
                       if name in ("PGUSER", "PGPASSWORD", "PGDATABASE")})


class Injector:
    def __init__(self, cluster: LocalCluster) -> None:
        self.cluster = cluster
        self.faults: list[Fault] = []
        self._upgraded_endpoints: set[str] = set()

    def get_follower(self, site: int) -> Node:
        self.cluster.wait_for_leader(site)
        return self.cluster.get_nodes(site)[-1]

    def run_command(self, command: str, *nodes: Node) -> None:
        """Runs `interlock local COMMAND` for all `nodes` at once."""
        def run_for_node(node: Node) -> None:
            cluster = self.cluster
            if get_endpoint(node) in self._upgraded_endpoints:
                cluster = copy.copy(cluster)
                cluster.executable = EXECUTABLE
            cluster.run_command(command, site=node["site"], node=node["node"])

        with ThreadPoolExecutor(len(nodes)) as executor:
            list(executor.map(run_for_node, nodes))

    @contextlib.contextmanager
    def record_fault(self, name: str, *nodes: Node) -> Iterator[None]:
        """Excuses the clients of `nodes` from the block's start until every node serves."""
        start_time = get_time()
        yield
        self.cluster.wait_until_serving()
        self.faults.append(Fault(name, start_time, get_time(), list(map(get_endpoint, nodes))))

    @contextlib.contextmanager
    def _apply_commands(self, command: str, repair: str, nodes: tuple[Node, ...]) -> Iterator[None]:
        with self.record_fault(command, *nodes):
            self.run_command(command, *nodes)
            try:
                yield
            finally:
                self.run_command(repair, *nodes)

    def kill_nodes(self, *nodes: Node) -> AbstractContextManager[None]:
        return self._apply_commands("kill", "restart", nodes)

    def pause_nodes(self, *nodes: Node) -> AbstractContextManager[None]:
        return self._apply_commands("pause", "resume", nodes)

    @contextlib.contextmanager
    def fail_site(self, site: int, command: str, repair: str) -> Iterator[None]:
        """One `command` signals all nodes. Between several, the others could elect a leader."""
        nodes = self.cluster.get_nodes(site)
        with self.record_fault(command, *nodes):
            self.cluster.run_command(command, site=site)
            try:
                yield
            finally:
                self.run_command(repair, *nodes)

    @contextlib.contextmanager
    def reboot_site(self, site: int) -> Iterator[None]:
        with self.fail_site(site, "kill", "restart"):
            for node in self.cluster.get_nodes(site):
                erase_position_record(node["data_dir"])
            yield

    @contextlib.contextmanager
    def partition_site(self, site: int) -> Iterator[None]:
        """Under survival `standby`, `site` has no witness then, and disconnects its clients."""
        nodes = self.cluster.get_nodes(site) if self.cluster.survival == "standby" else []
        with self.record_fault("partition", *nodes):
            self.cluster.run_command("partition", site=site)
            try:
                yield
            finally:
                self.cluster.run_command("heal")

    @contextlib.contextmanager
    def partition_node(self, node: Node, *options: str) -> Iterator[None]:
        with self.record_fault("partition", node):
            self.cluster.run_command("partition", *options, site=node["site"], node=node["node"])
            try:
                yield
            finally:
                self.cluster.run_command("heal")

    def restore_protection(self) -> None:
        """A standby that has taken over disconnects its clients when its site moves home."""
        nodes = [node for node in self.cluster.get_nodes() if self.cluster.survival == "standby"
                 and node["region"] != node["site"]]
        with self.record_fault("failback", *nodes) if nodes else contextlib.nullcontext():
            self.cluster.wait_until_protected()

    @contextlib.contextmanager
    def fail_region(self, region: int, command: str, repair: str) -> Iterator[None]:
        """Requires survival: the other regions must go on writing to every site."""
        self.restore_protection()
        nodes = self.cluster.get_region_nodes(region)
        with self.record_fault(f"{command} region", *nodes):
            self.cluster.run_command(command, f"--region={region}")
            try:
                yield
            finally:
                if repair == "restart":  # Each with its own executable, during an upgrade.
                    self.run_command(repair, *nodes)
                else:
                    scope = [] if repair == "heal" else [f"--region={region}"]
                    self.cluster.run_command(repair, *scope)

    @contextlib.contextmanager
    def destroy_region(self, region: int) -> Iterator[None]:
        with self.fail_region(region, "kill", "restart"):
            for node in self.cluster.get_region_nodes(region):
                erase_position_record(node["data_dir"])
                shutil.rmtree(node["data_dir"])
            yield

    @contextlib.contextmanager
    def roll_back_region(self, region: int) -> Iterator[None]:
        """`region` runs during the block, and then restarts with the disks from before it."""
        directories = [node["data_dir"] for node in self.cluster.get_region_nodes(region)]
        with self.fail_region(region, "kill", "restart"):
            for directory in directories:
                shutil.copytree(directory, directory + ".old")
        yield
        with self.destroy_region(region):
            for directory in directories:
                os.rename(directory + ".old", directory)

    @contextlib.contextmanager
    def restart_node(self, node: Node) -> Iterator[None]:
        """Stops `node` gracefully and starts it, before the block."""
        with self.record_fault("graceful restart", node):
            self.run_command("restart", node)
            yield

    def remove_node(self, node: Node) -> None:
        """Removes `node` from its site, which closes its connections as a graceful stop does."""
        with self.record_fault("removal", node):
            self.run_command("remove-node", node)

    def upgrade_node(self, node: Node) -> None:
        """Restarts `node` gracefully with this build, which its later restarts use too."""
        self._upgraded_endpoints.add(get_endpoint(node))
        with self.record_fault("upgrade", node):
            self.run_command("restart", node)

    @contextlib.contextmanager
    def erase_disk(self, node: Node) -> Iterator[None]:
        with self.kill_nodes(node):
            shutil.rmtree(node["data_dir"])
            yield

    @contextlib.contextmanager
    def roll_back_disk(self, node: Node) -> Iterator[None]:
        """`node` runs during the block, and then restarts with the disk from before it."""
        directory, copy = Path(node["data_dir"]), Path(node["data_dir"] + ".old")
        with self.kill_nodes(node):
            shutil.copytree(directory, copy)
        yield
        with self.erase_disk(node):
            copy.rename(directory)


FAULTS: dict[str, Callable[[Injector, int], AbstractContextManager[None]]] = {
    "kill_leader": lambda injector, site: injector.kill_nodes(
        injector.cluster.wait_for_leader(site)),
    "partition_site": Injector.partition_site,
    "pause_leader": lambda injector, site: injector.pause_nodes(
        injector.cluster.wait_for_leader(site)),
    "kill_site": Injector.reboot_site,
    "restart_leader": lambda injector, site: injector.restart_node(
        injector.cluster.wait_for_leader(site)),
    "pause_site": lambda injector, site: injector.fail_site(site, "pause", "resume"),
    "empty_disk": lambda injector, site: injector.erase_disk(
        injector.cluster.wait_for_leader(site)),
    "old_disk": lambda injector, site: injector.roll_back_disk(injector.get_follower(site)),
    "kill_cluster": lambda injector, _: injector.kill_nodes(
        *injector.cluster.get_status()["nodes"]),
    "partition_leader": lambda injector, site: injector.partition_node(
        injector.cluster.wait_for_leader(site)),
    "partition_leader_wan": lambda injector, site: injector.partition_node(
        injector.cluster.wait_for_leader(site), "--wan-only"),
}

# Their argument is the number of a site, and so that of its first home region.
REGION_FAULTS: dict[str, Callable[[Injector, int], AbstractContextManager[None]]] = {
    "destroy_region": Injector.destroy_region,
    "partition_region": lambda injector, region: injector.fail_region(region, "partition", "heal"),
    "pause_region": lambda injector, region: injector.fail_region(region, "pause", "resume"),
    "roll_back_region": Injector.roll_back_region,
}
