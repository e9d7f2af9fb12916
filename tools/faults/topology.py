"""Adds and retires sites of a local cluster in a thread, while the caller injects faults."""
import contextlib
import copy
import itertools
import sys
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor

import psycopg

from faults.client import Target
from faults.history import get_time
from local_cluster import LocalCluster
from port_reservation import reserve_ports

RETRY_TIMEOUT_SECONDS = 120
ACTIVE_SECONDS = 3  # Of an added site.


def run_with_retries(action: Callable[[], object]) -> None:
    """Repeats `action`, which a fault may interrupt, for up to RETRY_TIMEOUT_SECONDS."""
    deadline = get_time() + RETRY_TIMEOUT_SECONDS
    while True:
        try:
            action()
            return
        except (RuntimeError, psycopg.OperationalError) as error:
            if get_time() > deadline:
                raise
            print(f"retrying: {str(error).strip()}", file=sys.stderr)
            time.sleep(0.5)


def move_rows(target: Target, host: int) -> None:
    with contextlib.closing(target.connect(1)) as connection:
        for kind in ("lists", "stocks"):
            table = target.get_table_name(kind, target.row_sites[-1])
            connection.fetch_rows(f"UPDATE {table} SET host = {host}")


def run_cycle(cluster: LocalCluster, target: Target, successor: int) -> None:
    """Adds a site, gives it the moving rows, and retires it. The founding sites stay."""
    with reserve_ports(3 * cluster.nodes_per_site) as base_port:
        start_time = get_time()
        run_with_retries(lambda: cluster.add_site(base_port))
        site = cluster.sites[-1]
        print(f"added site {site} in {get_time() - start_time:.1f} s", file=sys.stderr)
        run_with_retries(lambda: move_rows(target, site))
        time.sleep(ACTIVE_SECONDS)
        start_time = get_time()
        run_with_retries(lambda: cluster.remove_site(site, "--move-to", successor))
        print(f"retired site {site} in {get_time() - start_time:.1f} s", file=sys.stderr)


@contextlib.contextmanager
def change_sites(cluster: LocalCluster, target: Target) -> Iterator[None]:
    """Starts cycles during the block, and finishes the last one after it.

    The sites of `cluster` stay the founding ones. No change excuses an error or a stall.
    """
    stop_event = threading.Event()
    changed_cluster = copy.copy(cluster)

    def run_until_stopped() -> None:
        for successor in itertools.cycle(target.sites):
            run_cycle(changed_cluster, target, successor)
            if stop_event.is_set():
                return

    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(run_until_stopped)
        try:
            yield
        finally:
            stop_event.set()
        future.result()
