"""The time, cores and memory that each unit of tests uses, and `pytest --write-costs`.

A unit is one test, or all tests of a file that use a module-scoped fixture.
"""
import contextlib
import os
import threading
from collections import defaultdict
from pathlib import Path
from typing import NamedTuple

import pytest

COSTS_PATH = Path(__file__).with_name("costs.tsv")
WORKER_VARIABLE = "INTERLOCK_TEST_WORKER"
MIN_RECORDED_SECONDS = 3
MIN_RECORDED_MEMORY_MIB = 1024


class Cost(NamedTuple):
    seconds: float
    core_count: float  # The mean.
    memory_mib: float  # The peak.


def get_unit_name(item):
    is_shared = any(definitions[-1].scope in ("class", "module")
                    for definitions in item._fixtureinfo.name2fixturedefs.values())
    return item.path.name if is_shared else item.nodeid.replace(
        item.nodeid.partition("::")[0], item.path.name, 1)


def read_costs():
    rows = (line.split("\t", 3) for line in COSTS_PATH.read_text().splitlines()[1:])
    return {name: Cost(*map(float, numbers)) for *numbers, name in rows}


def write_costs(costs):
    COSTS_PATH.write_text("\t".join([*Cost._fields, "unit"]) + "\n" + "".join(
        f"{cost.seconds:.0f}\t{cost.core_count:.1f}\t{cost.memory_mib:.0f}\t{name}\n"
        for name, cost in sorted(costs.items())
        if cost.seconds >= MIN_RECORDED_SECONDS or cost.memory_mib >= MIN_RECORDED_MEMORY_MIB))


class UsageSampler:
    """Adds the usage of this process and its descendants to the last report of each test.

    Nodes are daemons, so descendants are recognized by a variable in their environment.
    """

    def __init__(self):
        os.environ[WORKER_VARIABLE] = str(os.getpid())
        self.is_descendant = {}  # By pid.
        self.cpu_seconds_by_pid = defaultdict(float)
        self.cpu_seconds = self.peak_memory_mib = 0  # Since the last report.
        self.lock = threading.Lock()
        self.is_stopped = threading.Event()
        threading.Thread(target=self.run_sampler, daemon=True).start()

    def run_sampler(self):
        while not self.is_stopped.wait(0.25):
            self.sample_usage()

    def list_pids(self):
        variable = f"{WORKER_VARIABLE}={os.getpid()}".encode()
        previous, self.is_descendant = self.is_descendant, {os.getpid(): True}
        for pid in {int(name) for name in os.listdir("/proc") if name.isdigit()} - {os.getpid()}:
            with contextlib.suppress(OSError):
                self.is_descendant[pid] = previous[pid] if pid in previous else (
                    variable in Path(f"/proc/{pid}/environ").read_bytes().split(b"\0"))
        return [pid for pid, is_descendant in self.is_descendant.items() if is_descendant]

    def sample_usage(self):
        with self.lock:
            memory_mib = 0
            for pid in self.list_pids():
                with contextlib.suppress(OSError):
                    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
                    cpu_seconds = (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")
                    self.cpu_seconds += max(0, cpu_seconds - self.cpu_seconds_by_pid[pid])
                    self.cpu_seconds_by_pid[pid] = cpu_seconds
                    memory_mib += int(fields[21]) * os.sysconf("SC_PAGESIZE") >> 20
            self.peak_memory_mib = max(self.peak_memory_mib, memory_mib)

    @pytest.hookimpl(hookwrapper=True)
    def pytest_runtest_makereport(self, item):
        report = (yield).get_result()
        with self.lock:
            report.usage = get_unit_name(item), self.cpu_seconds, self.peak_memory_mib
            self.cpu_seconds = self.peak_memory_mib = 0

    def pytest_unconfigure(self):
        self.is_stopped.set()


class CostWriter:
    """Replaces the costs of the units that ran, and deletes those of files that do not exist."""

    def __init__(self):
        self.samples = defaultdict(list)  # By unit.

    def pytest_runtest_logreport(self, report):
        name, cpu_seconds, memory_mib = report.usage
        self.samples[name].append((report.duration, cpu_seconds, memory_mib))

    def pytest_sessionfinish(self, session):
        file_names = {path.name for path in (session.config.rootpath / "tests").rglob("test_*.py")}
        costs = {name: cost for name, cost in read_costs().items()
                 if name.partition("::")[0] in file_names}
        for name, samples in self.samples.items():
            seconds, cpu_seconds, memory_mib = zip(*samples)
            costs[name] = Cost(sum(seconds), sum(cpu_seconds) / sum(seconds), max(memory_mib))
        write_costs(costs)


def pytest_addoption(parser):
    parser.addoption("--write-costs", action="store_true",
                     help=f"measure the tests that run, and update {COSTS_PATH.name}")


def pytest_configure(config):
    if not config.option.write_costs:
        return
    is_worker = hasattr(config, "workerinput")
    if is_worker or not config.option.numprocesses:
        config.pluginmanager.register(UsageSampler())
    if not is_worker:
        config.pluginmanager.register(CostWriter())
