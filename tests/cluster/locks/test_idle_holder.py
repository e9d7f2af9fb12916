"""The waiters behind an idle holder give up their other locks."""
import threading
import time

import pytest

from support import start_call, try_transaction

BOOKING_COUNT = 20
WARM_UP_SECONDS = 6
SAMPLE_SECONDS = 8


def book_until_stopped(connection, wagon_id, is_stopped):
    while not is_stopped.is_set() and not try_transaction(
            connection, "BEGIN",
            f"UPDATE wagons SET trip_count = trip_count * 1 WHERE site = 1 AND id = {wagon_id}",
            "UPDATE slots SET available = available - 1 WHERE site = 2 AND id = 1", "COMMIT"):
        pass


@pytest.mark.xfail(strict=False, reason="STR-7: only the first waiter gives up its other locks")
def test_wagons_of_blocked_bookings_become_free(start_cluster):
    """Each booking locks its own wagon, and then waits for a slot that an idle client holds."""
    cluster = start_cluster(2, 1, rtt_ms="100:100")
    holder, observer = cluster.connect(2), cluster.connect(1)
    for table, column in (("wagons", "trip_count"), ("slots", "available")):
        observer.execute(f"CREATE TABLE {table} (site integer, id integer, {column} integer, "
                         "PRIMARY KEY (site, id)) WITH (site_column = 'site')")
    observer.execute(f"INSERT INTO wagons SELECT 1, generate_series(1, {BOOKING_COUNT}), 0")
    observer.execute("INSERT INTO slots VALUES (2, 1, 1000)")
    connections = [cluster.connect(1) for _ in range(BOOKING_COUNT)]
    holder.execute("BEGIN")
    holder.execute("SELECT * FROM slots WHERE site = 2 AND id = 1 FOR UPDATE")

    is_stopped = threading.Event()
    bookings = [start_call(book_until_stopped, connection, wagon_id, is_stopped)
                for wagon_id, connection in enumerate(connections, 1)]
    time.sleep(WARM_UP_SECONDS)
    free_shares, end_time = [], time.monotonic() + SAMPLE_SECONDS
    while time.monotonic() < end_time:
        locked_count = observer.execute(
            "SELECT count(DISTINCT key) FROM pg_locks "
            "WHERE granted AND locktype = 'tuple' AND table_name LIKE '%wagons'").fetchone()[0]
        free_shares.append(1 - locked_count / BOOKING_COUNT)
    is_stopped.set()
    holder.execute("ROLLBACK")
    for booking in bookings:
        booking.result(60)
    free_share = sum(free_shares) / len(free_shares)
    assert free_share > 0.5
