"""Faults under mirrored bookings at an offered rate. docs/mirrors.md describes the figures."""
import argparse
import collections
import os
import re
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import workload
from faults.history import get_time
from faults.injector import Injector, list_endpoints
from faults.pooled_load import Booking, PooledLoad
from local_cluster import LocalCluster, wait_until

# The documented client settings detect a machine without power after this time.
KEEPALIVE_SECONDS = 5
RESTART_PAUSE_SECONDS = 1  # The polling interval of the manual's rolling restart.
RECOVERY_SECONDS = 4  # Measured after each case.


def wait_without_fault(injector: Injector, options: argparse.Namespace) -> None:
    time.sleep(options.seconds)


def kill_leader(injector: Injector, options: argparse.Namespace) -> None:
    with injector.kill_nodes(injector.cluster.wait_for_leader(1)):
        time.sleep(KEEPALIVE_SECONDS)


def cut_leader_power(injector: Injector, options: argparse.Namespace) -> None:
    """The node falls silent, and its connections end only when keepalives would end them."""
    leader = injector.cluster.wait_for_leader(1)
    injector.run_command("pause", leader)
    time.sleep(KEEPALIVE_SECONDS)
    with injector.kill_nodes(leader):
        pass


def restart_all_nodes(injector: Injector, options: argparse.Namespace) -> None:
    """All sites at once. Each restarts its leader first, and each next node when all serve."""
    cluster = injector.cluster

    def restart_site(site: int) -> None:
        for node in cluster.get_nodes(site):
            injector.run_command("restart", node)
            wait_until(lambda: all(entry["is_serving"] for entry in cluster.get_nodes(site)))
            time.sleep(RESTART_PAUSE_SECONDS)

    with ThreadPoolExecutor(cluster.site_count) as executor:
        list(executor.map(restart_site, cluster.sites))


def restart_nodes_in_turn(injector: Injector, options: argparse.Namespace) -> None:
    for node in injector.cluster.get_status()["nodes"]:
        with injector.restart_node(node):
            pass
        time.sleep(RESTART_PAUSE_SECONDS)


def rebuild_node(injector: Injector, options: argparse.Namespace) -> None:
    """Erases a follower's disk, and returns once its mirrors are ready."""
    cluster, node = injector.cluster, injector.get_follower(1)

    def count_ready_mirrors() -> int:
        log = (cluster.directory / f"site1-node{node['node']}.log").read_text()
        return len(re.findall(r"the mirror of site \d+ is ready", log))

    with injector.erase_disk(node):
        expected_count = count_ready_mirrors() + cluster.site_count - 1
    wait_until(lambda: count_ready_mirrors() >= expected_count, workload.MIRROR_TIMEOUT_SECONDS)


CASES: dict[str, Callable[[Injector, argparse.Namespace], None]] = {
    "on_leaders": wait_without_fault,
    "on_all_nodes": wait_without_fault,
    "kill_leader": kill_leader,
    "kill_leader_with_clients": kill_leader,
    "cut_leader_power": cut_leader_power,
    "restart_all_nodes": restart_all_nodes,
    "restart_nodes_in_turn": restart_nodes_in_turn,
    "rebuild_node": rebuild_node,
}
# Every client starts at its site's leader, so the followers' mirrors are on standby.
LEADER_CLIENT_CASES = ("on_leaders", "kill_leader_with_clients")


def compute_latency_ms(bookings: list[Booking], quantile: float) -> int:
    latencies = sorted(booking.commit_time - booking.due_time for booking in bookings)
    return round(latencies[int(quantile * (len(latencies) - 1))] * 1000)


def summarize_bookings(bookings: list[Booking], start_time: float,
                       second_count: int) -> dict[str, Any]:
    """Each list has one element for each second. Only commits are counted by their own time."""
    due_bookings: list[list[Booking]] = [[] for _ in range(second_count)]
    for booking in bookings:
        if 0 <= booking.due_time - start_time < second_count:
            due_bookings[int(booking.due_time - start_time)].append(booking)
    commit_counts = collections.Counter((booking.commit_time - start_time) // 1
                                        for booking in bookings)
    commits = [commit_counts[second] for second in range(second_count)]
    measured = [booking for second in due_bookings for booking in second]
    return {
        "rate_share": round(sum(commits) / len(measured), 3),
        "last_second_below_90_percent": max(
            (second + 1 for second, count in enumerate(commits)
             if count < 0.9 * len(measured) / second_count), default=0),
        **{name: compute_latency_ms(measured, quantile)
           for name, quantile in (("p50_ms", 0.5), ("p99_ms", 0.99), ("max_ms", 1))},
        "commits": commits,
        "p99s_ms": [compute_latency_ms(second, 0.99) for second in due_bookings],
        "retries": [sum(booking.retry_count for booking in second) for second in due_bookings],
        "slow_statements": [sum(booking.slow_statement_count for booking in second)
                            for second in due_bookings],
    }


def measure_case(cluster: LocalCluster, options: argparse.Namespace, name: str) -> dict[str, Any]:
    options.key_offset = int.from_bytes(os.urandom(4), "big")
    initial_booking_count = workload.read_totals(options)[0]
    load = PooledLoad(list_endpoints(cluster), options, is_spread=name not in LEADER_CLIENT_CASES)
    with load.run_clients():
        time.sleep(options.warmup)
        start_time = get_time()
        CASES[name](Injector(cluster), options)
        case_seconds = round(get_time() - start_time, 1)
        time.sleep(RECOVERY_SECONDS)
        second_count = int(get_time() - start_time)
    stored_count, sums_match = workload.check_totals(options, initial_booking_count)
    return {"case": name, "case_seconds": case_seconds,
            **summarize_bookings(load.bookings, start_time, second_count),
            "correct": sums_match and stored_count == len(load.bookings)}
