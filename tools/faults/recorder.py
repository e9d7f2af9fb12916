"""Runs many clients in several processes, and then records the cluster's final state."""
import collections
import contextlib
import multiprocessing
import os
import time
import uuid
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from multiprocessing.synchronize import Event
from pathlib import Path

from faults.client import GROUP_COUNT, Client, Target, parse_elements
from faults.connection import Connection
from faults.history import (FinalState, StatusAnswer, Transaction, append_records, get_capacity,
                            get_time, read_records, select_records)

# No transaction lives longer, so a lock that is still held afterwards has leaked.
LEFTOVER_TIMEOUT_SECONDS = 30
# Under survival `standby`, each status takes a round trip. A batch must end within its deadline.
STATUS_BATCH_SIZE = 25


def create_tables(target: Target, sites: range) -> None:
    is_moving = sites[0] not in target.sites
    storage = (f"site_column = '{'host' if is_moving else 'site'}'"
               + (", mirrored = true" if "mirrors" in target.features else ""))
    host = "host integer NOT NULL DEFAULT interlock_home_site(), " if is_moving else ""
    lists, stocks = (target.get_table_name(kind, sites[0]) for kind in ("lists", "stocks"))
    stock_rows = ", ".join(f"({site}, {group}, {get_capacity(site, group)})"
                           for site in sites for group in range(GROUP_COUNT))
    with contextlib.closing(target.connect(1)) as connection:
        for statement in (
                f"CREATE TABLE {lists} (site integer, group_id integer, id integer, "
                f"indexed_group_id integer, elements text, {host}PRIMARY KEY (site, group_id, id)) "
                f"WITH ({storage})",
                f"CREATE INDEX IF NOT EXISTS {lists}_index ON {lists} (indexed_group_id)",
                f"CREATE TABLE {stocks} (site integer, group_id integer, available integer "
                f"CHECK (available >= 0), {host}PRIMARY KEY (site, group_id)) WITH ({storage})",
                f"INSERT INTO {stocks} VALUES {stock_rows}"):
            connection.fetch_rows(statement)


def create_target(endpoints: list[list[str]], features: tuple[str, ...],
                  has_moving_rows: bool = False) -> Target:
    """Creates the tables for one run."""
    target = Target(endpoints, f"history_{uuid.uuid4().hex[:8]}", get_time(), features,
                    has_moving_rows)
    create_tables(target, target.sites)
    if has_moving_rows:
        create_tables(target, target.row_sites[-1:])
    return target


def run_client_process(target: Target, indexes: range, stop_event: Event, path: Path) -> None:
    recent_ids: collections.deque[int] = collections.deque(maxlen=len(indexes))
    with ThreadPoolExecutor(len(indexes)) as executor:
        for records in executor.map(
                lambda index: Client(target, index, recent_ids).run_until(stop_event.is_set),
                indexes):
            append_records(path, records)
    # After a fork from a thread that `threading` did not start, such as that of a pytest-xdist
    # worker, Python 3.11's exit handlers fail with status 1.
    os._exit(0)


@contextlib.contextmanager
def run_clients(target: Target, clients_per_node: int, process_count: int,
                directory: Path) -> Iterator[None]:
    """Runs the clients during the block. Enter it before starting any thread: it forks."""
    client_count = clients_per_node * sum(map(len, target.endpoints))
    context = multiprocessing.get_context("fork")
    stop_event = context.Event()
    # Consecutive indexes have different home sites, so ids are looked up across sites.
    process_size = -(-client_count // process_count)
    processes = [
        context.Process(target=run_client_process, daemon=True, args=(
            target, range(client_count)[first:first + process_size], stop_event,
            directory / f"clients-{first}.jsonl"))
        for first in range(0, client_count, process_size)]
    for process in processes:
        process.start()
    try:
        yield
    finally:
        stop_event.set()
        for process in processes:
            process.join()
    if any(exit_codes := [process.exitcode for process in processes]):
        raise RuntimeError(f"the history is incomplete: the clients have exit_codes={exit_codes}")


def find_leftovers(connection: Connection, sites: range) -> list[str]:
    counts = {int(str(site)): values for site, *values in connection.fetch_rows(
        "SELECT site, locks, prepared_transactions, active_transactions FROM interlock_sites")}
    return [f"site {site} has [locks, prepared, active transactions] = {counts.get(site)}"
            for site in sites if counts.get(site) != ["0", "0", "0"]]


def wait_for_quiescence(connection: Connection, sites: range) -> list[str]:
    """Returns the leftovers that remain after LEFTOVER_TIMEOUT_SECONDS."""
    deadline = get_time() + LEFTOVER_TIMEOUT_SECONDS
    while (leftovers := find_leftovers(connection, sites)) and get_time() < deadline:
        time.sleep(0.2)
    return leftovers


def read_final_state(target: Target) -> FinalState:
    """Requires that all clients have stopped and that every site serves."""
    with contextlib.closing(target.connect(1)) as connection:
        leftovers = wait_for_quiescence(connection, target.sites)
        lists, stocks = (
            [row for table in {target.get_table_name(kind, site) for site in target.row_sites}
             for row in connection.fetch_rows(f"SELECT site, group_id, {columns} FROM {table}")]
            for kind, columns in (("lists", "id, elements"), ("stocks", "available")))
    return FinalState(
        get_time(),
        [(int(str(site)), int(str(group)), int(str(row)), parse_elements(text))
         for site, group, row, text in lists],
        [(int(str(site)), int(str(group)), int(str(stock))) for site, group, stock in stocks],
        leftovers, initial_stock_count=len(target.row_sites) * GROUP_COUNT)


def ask_final_statuses(target: Target, clients_per_node: int,
                       directory: Path) -> list[StatusAnswer]:
    """Asks for the status of every recorded id, from the site of the client that read it."""
    transactions = select_records(read_records(directory), Transaction)

    def ask_node(site: int, node_index: int, server_ids: list[int]) -> list[StatusAnswer]:
        # A standby refuses the connection, and the site's next node answers.
        with contextlib.closing(target.connect(site, node_index)) as connection:
            start_time, rows = get_time(), []
            for first in range(0, len(server_ids), STATUS_BATCH_SIZE):
                rows += connection.fetch_rows(*(
                    f"SELECT pg_xact_status({server_id})"
                    for server_id in server_ids[first:first + STATUS_BATCH_SIZE]))
        return [StatusAnswer(server_id, start_time, status)
                for server_id, (status,) in zip(server_ids, rows, strict=True)]

    with ThreadPoolExecutor(clients_per_node * sum(map(len, target.endpoints))) as pool:
        futures = []
        for site, endpoints in enumerate(target.endpoints, 1):
            for node_index, endpoint in enumerate(endpoints):
                server_ids = [item.server_id for item in transactions
                              if item.endpoint == endpoint and item.server_id is not None]
                futures += [pool.submit(ask_node, site, node_index,
                                        server_ids[first::clients_per_node])
                            for first in range(clients_per_node)]
        return [answer for future in futures for answer in future.result()]
