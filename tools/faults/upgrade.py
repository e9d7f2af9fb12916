"""A rolling upgrade of a local cluster from an earlier executable to this build."""
import random
import re

from faults.injector import Injector
from local_cluster import wait_until


class RollingUpgrade:
    def __init__(self, injector: Injector, generator: random.Random) -> None:
        self._injector = injector
        nodes = injector.cluster.get_status()["nodes"]
        self._logs = [injector.cluster.directory / f"site{node['site']}-node{node['node']}.log"
                      for node in nodes]
        self._old_nodes = generator.sample(nodes, len(nodes))
        self._initial_version = max(self._read_versions())

    def _read_versions(self) -> list[int]:
        return [max(map(int, re.findall(r"cluster version (\d+) is active", log.read_text())),
                    default=0) for log in self._logs]

    def advance_to(self, fraction: float) -> None:
        """Upgrades nodes until `fraction` of them run this build. Raises RuntimeError if the
        cluster version rises before the last one does, and TimeoutError if it does not after."""
        while self._old_nodes and len(self._old_nodes) - 1 >= (1 - fraction) * len(self._logs):
            if max(self._read_versions()) > self._initial_version:
                raise RuntimeError(f"the cluster version rose with {len(self._old_nodes)} nodes of "
                                   "the earlier release")
            self._injector.upgrade_node(self._old_nodes.pop())
        if not self._old_nodes:
            wait_until(lambda: min(self._read_versions()) > self._initial_version)
