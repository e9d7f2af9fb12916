"""The scheduler of cluster/harness/scheduling.py, with simulated workers."""
import json
import random
from types import SimpleNamespace

import pytest

from costs import Cost
from scheduling import CostScheduling


class Worker:
    """As in pytest-xdist, it starts a test only when it has the next one, or shuts down."""

    def __init__(self, index):
        self.gateway = SimpleNamespace(id=f"gw{index}")
        self.queue = []
        self.shutting_down = False
        self.end_time = None  # Of queue[0], while it runs.

    def send_runtest_some(self, indexes):
        self.queue += indexes

    def shutdown(self):
        self.shutting_down = True


def simulate_run(directory, units, costs, worker_count, core_limit, memory_limit_mib):
    """`units` has the unit of each test. Returns the time, and each (test, worker, start, end)."""
    tests = [f"test_{index}" for index in range(len(units))]
    config = SimpleNamespace(getvalue=lambda name: [f"{worker_count}*popen"])
    scheduler = CostScheduling(config, SimpleNamespace(loadscopesched=print), directory, costs,
                               core_limit, memory_limit_mib)
    workers = [Worker(index) for index in range(worker_count)]
    for worker in workers:
        (directory / worker.gateway.id).write_text(json.dumps(dict(zip(tests, units))))
        scheduler.add_node(worker)
        scheduler.add_node_collection(worker, tests)
    scheduler.schedule()
    now, runs = 0, []
    while any(worker.queue for worker in workers):
        for worker in workers:
            if worker.end_time is None and len(worker.queue) + worker.shutting_down >= 2:
                unit = units[worker.queue[0]]
                worker.end_time = now + (costs[unit].seconds / units.count(unit)
                                         if unit in costs else 0.5)
                runs.append((worker.queue[0], worker, now, worker.end_time))
        running_workers = [worker for worker in workers if worker.end_time is not None]
        assert running_workers, "all workers wait"
        worker = min(running_workers, key=lambda worker: worker.end_time)
        now, worker.end_time = worker.end_time, None
        scheduler.mark_test_complete(worker, worker.queue.pop(0))
    return now, runs


@pytest.mark.parametrize("worker_count", [1, 2, 8])
@pytest.mark.parametrize("unrecorded_count", [0, 5, 100])
def test_units_run_once_in_order_within_the_limits(tmp_path, worker_count, unrecorded_count):
    generator = random.Random(unrecorded_count)
    costs = {f"unit_{index}": Cost(generator.randint(3, 60), generator.choice([0.1, 1, 3, 9]),
                                   generator.choice([100, 3000, 9000])) for index in range(40)}
    units = [*costs, *generator.choices(list(costs), k=20), *map(str, range(unrecorded_count))]
    _, runs = simulate_run(tmp_path, units, costs, worker_count, 6, 8000)

    assert sorted(test for test, *_ in runs) == list(range(len(units)))
    for unit in costs:
        tests, workers, _, _ = zip(*(run for run in runs if units[run[0]] == unit))
        assert list(tests) == sorted(tests) and len(set(workers)) == 1
    for _, _, now, _ in runs:
        running_costs = [costs[units[test]] for test, _, start, end in runs
                         if start <= now < end and units[test] in costs]
        if len(running_costs) > 1:
            assert sum(cost.core_count for cost in running_costs) <= 6.001
            assert sum(cost.memory_mib for cost in running_costs) <= 8000


def test_long_units_start_first_and_wait_for_no_other(tmp_path):
    costs = {str(index): Cost(seconds, 1, 0) for index, seconds in enumerate([20] * 9 + [100])}
    units = [*(f"short_{index}" for index in range(40)), *costs]
    seconds, _ = simulate_run(tmp_path, units, costs, 3, 8, 1000)
    assert seconds < 110  # Another unit of 20 s on the same worker would give 120.


def test_limits_leave_no_worker_idle_while_units_fit(tmp_path):
    costs = {str(index): Cost(10, 2 if index % 4 == 0 else 0.1, 0) for index in range(80)}
    units = [*costs, *(f"short_{index}" for index in range(160))]
    seconds, _ = simulate_run(tmp_path, units, costs, 8, 8, 1000)
    assert seconds < 1.1 * (80 * 10 + 160 * 0.5) / 8
