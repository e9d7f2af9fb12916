"""Gives pytest-xdist's workers the longest unit of tests that fits the machine. See costs.py."""
import json
import os
import re
import tempfile
from pathlib import Path

import pytest
from xdist.scheduler import LoadScopeScheduling

from costs import Cost, get_unit_name, read_costs

UNRECORDED_COST = Cost(seconds=0, core_count=0, memory_mib=0)
UNIT_DIRECTORY = pytest.StashKey[tempfile.TemporaryDirectory]()


class CostScheduling(LoadScopeScheduling):
    """Starts a unit of `costs` only within both limits, or alone. Other units are not limited.

    A worker starts a test only when it knows the next one. So a recorded unit is followed by the
    shortest unit, and no long unit waits for a busy worker.
    """

    def __init__(self, config, log, unit_directory, costs, core_limit, memory_limit_mib):
        super().__init__(config, log)
        self.unit_directory, self.costs = unit_directory, costs
        self.core_limit, self.memory_limit_mib = core_limit, memory_limit_mib
        self.unit_names = {}  # By test.

    def add_node_collection(self, node, collection):
        self.unit_names |= json.loads((self.unit_directory / node.gateway.id).read_text())
        super().add_node_collection(node, collection)

    def mark_test_complete(self, node, item_index, duration=0):
        super().mark_test_complete(node, item_index, duration)
        for other_node in self.nodes:  # They may wait for the resources of this test.
            self._reschedule(other_node)

    def get_cost(self, name):
        return self.costs.get(name, UNRECORDED_COST)

    def list_pending_units(self, node):
        return [name for name, tests in self.assigned_work[node].items() if not all(tests.values())]

    def has_recorded_unit(self, node):
        return any(name in self.costs for name in self.list_pending_units(node))

    def select_unit(self, node):
        """Returns the next unit for `node`, or None if no unit fits."""
        other_nodes = [other_node for other_node in self.nodes if other_node is not node]
        free_core_count, free_memory_mib = self.core_limit, self.memory_limit_mib
        for other_node in other_nodes:
            costs = list(map(self.get_cost, self.list_pending_units(other_node)))
            free_core_count -= max((cost.core_count for cost in costs), default=0)
            free_memory_mib -= max((cost.memory_mib for cost in costs), default=0)
        names = [name for name in self.workqueue if name not in self.costs
                 or (self.costs[name].core_count <= free_core_count
                     and self.costs[name].memory_mib <= free_memory_mib)]
        if not names and not any(map(self.has_recorded_unit, other_nodes)):
            names = self.workqueue
        select = min if self.has_recorded_unit(node) else max
        return select(names, key=lambda name: self.get_cost(name).seconds, default=None)

    def _split_scope(self, nodeid):
        return self.unit_names[nodeid]

    def _assign_work_unit(self, node):
        name = self.select_unit(node)
        if name is not None:
            self.workqueue.move_to_end(name, last=False)
            super()._assign_work_unit(node)
        return name is not None

    def _reschedule(self, node):
        if node not in self.registered_collections:  # It replaces a worker that has crashed.
            return
        while not node.shutting_down and self._pending_of(self.assigned_work[node]) < 2:
            if self._assign_work_unit(node):
                continue
            # A worker that waited with a recorded unit would keep that unit's resources.
            is_last = all(other.shutting_down for other in self.nodes if other is not node)
            if not self.workqueue or (self.has_recorded_unit(node) and not is_last):
                node.shutdown()
            return


def pytest_configure(config):
    config.stash[UNIT_DIRECTORY] = tempfile.TemporaryDirectory(prefix="interlock-units-")
    config.add_cleanup(config.stash[UNIT_DIRECTORY].cleanup)


def pytest_configure_node(node):
    node.workerinput["unit_directory"] = node.config.stash[UNIT_DIRECTORY].name


def pytest_collection_modifyitems(config, items):
    """Only the workers collect tests, so they tell the scheduler the unit of each."""
    if worker := getattr(config, "workerinput", None):
        Path(worker["unit_directory"], worker["workerid"]).write_text(
            json.dumps({item.nodeid: get_unit_name(item) for item in items}))


def pytest_xdist_make_scheduler(config, log):
    available_kib = int(re.search(r"MemAvailable: *(\d+)", Path("/proc/meminfo").read_text())[1])
    # The costs are means and samples, so part of the machine stays free for bursts.
    return CostScheduling(config, log, Path(config.stash[UNIT_DIRECTORY].name), read_costs(),
                          core_limit=len(os.sched_getaffinity(0)) * 0.75,
                          memory_limit_mib=available_kib / 1024 * 0.5)
