"""`statements` or `booking` at an offered rate, sent through connection pools that reconnect.

pgbench cannot reconnect one client, and a new pgbench forgets the bookings that were due meanwhile.
Here a booking stays due until it commits, so its latency includes every outage.
"""
import argparse
import asyncio
import contextlib
import math
import multiprocessing
import os
import random
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, field

import psycopg

import workload
from faults.connection import RETRYABLE_CODES, Connection, PreparedCall
from faults.history import get_time

MAX_POOL_RATE = 200  # Bookings a second that one Python process sends without delaying them.
RECONNECT_SECONDS = 0.05
UNIQUE_VIOLATION = "23505"
STATEMENTS = {
    "begin": "BEGIN",
    "customers": "UPDATE customers SET credit = credit - $3 WHERE site = $1 AND id = $2",
    "slots": "UPDATE slots SET available = available - $3 WHERE site = $1 AND id = $2",
    "wagons": "UPDATE wagons SET trip_count = trip_count + 1, last_booking_id = $3 "
              f"WHERE site = $1 AND id = $2{workload.EXCLUSIVE_GUARD}",
    "bookings": "INSERT INTO bookings (site, id, customer_site, customer_id, leg_count, price) "
                "VALUES ($1, $2, $3, $4, $5, $6)",
    "commit": "COMMIT",
    "rollback": "ROLLBACK",
}


@dataclass
class Booking:
    site: int
    due_time: float
    commit_time: float = math.inf
    retry_count: int = 0


def initialize_pool_process() -> None:
    def exit_with_parent() -> None:
        if parent := multiprocessing.parent_process():
            parent.join()
            os._exit(1)

    random.seed()
    os.setsid()  # As each node does. The kernel divides the CPU time among sessions.
    threading.Thread(target=exit_with_parent, daemon=True).start()


def connect_to_hosts(hosts: list[str]) -> Connection:
    while True:
        with contextlib.suppress(psycopg.OperationalError):
            return Connection(hosts)
        time.sleep(RECONNECT_SECONDS)


async def run_attempt(connection: Connection, batches: list[list[PreparedCall]]) -> str:
    """Returns the SQLSTATE of the first error, or an empty string."""
    for batch in batches:
        if code := await connection.execute_prepared(STATEMENTS, batch):
            if connection.is_in_transaction():
                await connection.execute_prepared(STATEMENTS, [("rollback", ())])
            return code
    return ""


@dataclass
class Pool:
    """Runs in a process of its own. Each client connects to the first of its hosts that accepts."""
    site: int
    client_hosts: list[list[str]]
    rate: float
    options: argparse.Namespace

    def run_bookings(self, connected: threading.Semaphore,
                     stop_event: threading.Event) -> list[Booking]:
        connections = list(map(connect_to_hosts, self.client_hosts))
        connected.release()
        return asyncio.run(self._offer_bookings(connections, stop_event))

    async def _offer_bookings(self, connections: list[Connection],
                              stop_event: threading.Event) -> list[Booking]:
        bookings: list[Booking] = []
        due_bookings: asyncio.Queue[Booking | None] = asyncio.Queue()
        stopped = asyncio.create_task(asyncio.to_thread(stop_event.wait))
        clients = [asyncio.create_task(self._run_client(*client, due_bookings))
                   for client in zip(connections, self.client_hosts)]
        due_time = get_time()
        while not stopped.done():
            due_time += random.expovariate(self.rate)
            if due_time > get_time():
                await asyncio.sleep(due_time - get_time())
            bookings.append(Booking(self.site, due_time))
            due_bookings.put_nowait(bookings[-1])
        for _ in clients:
            due_bookings.put_nowait(None)
        await asyncio.wait_for(asyncio.gather(*clients), workload.SHUTDOWN_TIMEOUT_SECONDS)
        return bookings

    async def _run_client(self, connection: Connection, hosts: list[str],
                          due_bookings: asyncio.Queue[Booking | None]) -> None:
        while booking := await due_bookings.get():
            calls = self._draw_statements()
            batches = [calls] if self.options.workload == "booking" else [[call] for call in calls]
            # A duplicate id shows that an attempt with an unknown outcome has committed.
            while (code := await run_attempt(connection, batches)) not in ("", UNIQUE_VIOLATION):
                booking.retry_count += 1
                if not connection.is_open():
                    connection = await asyncio.to_thread(connect_to_hosts, hosts)
                elif code not in (*RETRYABLE_CODES, "40003", "57P01"):
                    raise RuntimeError(f"a booking failed with SQLSTATE {code}")
            booking.commit_time = get_time()
        connection.close()

    def _draw_row(self, table: str) -> tuple[int, int]:
        options = self.options
        site_count = len(options.endpoints)
        site = self.site
        if random.random() < options.remote_share * 8 / 7:
            site = (site + random.randrange(site_count - 1)) % site_count + 1
        row_count = workload.compute_row_count(table, options.rows_per_site)
        if table in workload.WAGON_POOL:
            rank = random.randrange(int(workload.WAGON_POOL[table] * options.pool_scale))
        else:
            rank = int(random.random() ** options.skew * row_count)
        return site, (rank * 2654435761 + options.key_offset) % row_count + 1

    def _draw_statements(self) -> list[PreparedCall]:
        booking_id, price = random.getrandbits(62) + 1, random.randint(100, 5000)
        leg_count, customer = random.randint(2, workload.MAX_LEG_COUNT), self._draw_row("customers")
        statements: list[PreparedCall] = [("begin", ()), ("customers", (*customer, price))]
        for _ in range(leg_count):
            statements += [("slots", (*self._draw_row("slots"), 1)),
                           ("wagons", (*self._draw_row("wagons"), booking_id))]
        return [*statements, ("bookings", (self.site, booking_id, *customer, leg_count, price)),
                ("commit", ())]


@dataclass
class PooledLoad:
    endpoints: list[list[str]]  # By site. Each client lists them in a random order.
    options: argparse.Namespace  # Those of tools/workload.py.
    bookings: list[Booking] = field(default_factory=list)

    def _create_pools(self) -> Iterator[Pool]:
        site_rate = self.options.rate / len(self.endpoints)
        pool_count = math.ceil(site_rate / MAX_POOL_RATE)
        for site, hosts in enumerate(self.endpoints * pool_count):
            client_hosts = [random.sample(hosts, len(hosts))
                            for _ in range(self.options.clients[0] // pool_count)]
            yield Pool(site % len(self.endpoints) + 1, client_hosts, site_rate / pool_count,
                       self.options)

    @contextlib.contextmanager
    def run_clients(self) -> Iterator[None]:
        """Runs the load during the block. `bookings` is complete after it."""
        pools = list(self._create_pools())
        with (multiprocessing.Manager() as manager,
              ProcessPoolExecutor(len(pools), initializer=initialize_pool_process) as executor):
            connected, stop_event = manager.Semaphore(0), manager.Event()
            futures = [executor.submit(pool.run_bookings, connected, stop_event) for pool in pools]
            try:
                for _ in pools:
                    connected.acquire()
                yield
            finally:
                stop_event.set()
            self.bookings = [booking for future in futures for booking in future.result()]
