"""Changes the topology of a local cluster in a thread, while the caller injects faults."""
import contextlib
import itertools
import sys
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor, wait

import psycopg

from faults.client import Target
from faults.history import Fault, get_time
from faults.injector import Injector
from local_cluster import get_endpoint
from port_reservation import reserve_ports

RETRY_TIMEOUT_SECONDS = 120
ADDED_SITE_NODE_COUNT = 3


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


class TopologyChanger:
    """One cycle adds a site and moves rows to it, grows a founding site by two nodes and shrinks
    it, moves the added site to new nodes, and empties and retires it. The founding sites stay,
    because they have the booking tables' rows."""

    def __init__(self, injector: Injector, target: Target) -> None:
        self._injector = injector
        self._cluster = injector.cluster
        self._target = target

    @contextlib.contextmanager
    def run_cycles(self) -> Iterator[None]:
        """Starts cycles during the block, and finishes the last one after it."""
        stop_event = threading.Event()

        def run_until_stopped() -> None:
            for site in itertools.cycle(self._target.sites):
                self._run_cycle(site)
                if stop_event.is_set():
                    return

        with ThreadPoolExecutor(1) as executor:
            future = executor.submit(run_until_stopped)
            try:
                yield
            finally:
                stop_event.set()
            future.result()

    def _run_cycle(self, founding_site: int) -> None:
        self._change_topology("add-site", added_node_count=ADDED_SITE_NODE_COUNT)
        added_site = max(self._cluster.sites)
        run_with_retries(lambda: self._move_rows(f"site = {founding_site}", added_site))
        self._change_topology("add-node", founding_site, added_node_count=2)
        self._change_topology("remove-node", founding_site, removed_node_count=2)
        self._change_topology("add-node", added_site, added_node_count=ADDED_SITE_NODE_COUNT,
                              removed_node_count=ADDED_SITE_NODE_COUNT)
        self._injector.retiring_site = added_site
        self._change_topology("remove-site", added_site)

    def _change_topology(self, command: str, site: int | None = None, added_node_count: int = 0,
                         removed_node_count: int = 0) -> None:
        """Runs `interlock local COMMAND`, which removes the site's oldest nodes."""
        cluster, retires_site = self._cluster, command == "remove-site"
        removed_nodes = cluster.members[site][:removed_node_count] if site else []
        arguments = [f"--{'replace' if added_node_count else 'node'}={node}"
                     for node in removed_nodes]
        if added_node_count:  # With the same ports, a repeated command resumes the first.
            base_port = cluster.port_reservations.enter_context(reserve_ports(3 * added_node_count))
            arguments += [f"--nodes={added_node_count}", f"--base-port={base_port}"]
        closing_endpoints = [
            get_endpoint(node) for node in cluster.get_status()["nodes"]
            if node["site"] == site and (retires_site or node["node"] in removed_nodes)]

        def run_command() -> None:
            if retires_site:  # If a client inserts another row there, the command is refused.
                self._move_rows(f"host = {site}", 1)
            cluster.run_command(command, *arguments, site=site)

        print(f"{command} {' '.join(arguments)} at site {site or 'new'}", file=sys.stderr)
        start_time = get_time()
        with ThreadPoolExecutor(1) as executor:
            future = executor.submit(run_with_retries, run_command)
            while not wait([future], timeout=0.5).done:
                self._publish_endpoints(excluded_site=site if retires_site else None)
            future.result()
        cluster.load_members()
        self._publish_endpoints()
        self._injector.faults.append(
            Fault(command, start_time, get_time(), closing_endpoints, may_stall=False))

    def _move_rows(self, condition: str, host: int) -> None:
        with contextlib.closing(self._target.connect(1)) as connection:
            for table in ("lists", "stocks"):
                connection.fetch_rows(f"UPDATE {self._target.table_prefix}_{table} "
                                      f"SET host = {host} WHERE {condition}")

    def _publish_endpoints(self, excluded_site: int | None = None) -> None:
        nodes = sorted(self._cluster.get_status()["nodes"], key=lambda node: int(node["node"]))
        self._target.save_endpoints({
            site: [get_endpoint(node) for node in nodes if node["site"] == site]
            for site in self._cluster.sites if site != excluded_site})
