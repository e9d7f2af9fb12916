"""The main job through real clients: workloads, deadlocks, overselling and crashes."""
import itertools
import json
import random
import sys
import threading
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

import workload
from local_cluster import REPOSITORY, wait_until
from support import BY_SITE, RETRYABLE_ERRORS


def commit_with_retries(connection, statements):
    """Sends `statements` as one batch until it commits, and returns its cursors."""
    while True:
        try:
            with connection.pipeline():
                return [connection.execute(statement, prepare=False) for statement in statements]
        except RETRYABLE_ERRORS:
            pass


def read_values(connection, queries):
    """Returns the single value of each query, all read by one transaction."""
    return [cursor.fetchone()[0] for cursor in commit_with_retries(connection, queries)]


@pytest.mark.parametrize("arguments", [
    *workload.WORKLOADS, "service --mirrored", "framework --mirrored --protocol=simple",
    "framework --mirrored --protocol=extended", "wholesale --mirrored", "hot_spot --mirrored"])
def test_reference_workload_is_correct(start_cluster, arguments):
    cluster = start_cluster(3, 3, rtt_ms="4:8")
    result = cluster.run_client(
        sys.executable, REPOSITORY / "tools/workload.py", "--workload", *arguments.split(),
        "--endpoints", ",".join(cluster.get_endpoints()), "--rows-per-site=50000", "--warmup=0",
        "--clients=10", "--seconds=3")
    assert json.loads(result.stdout)["correct"]


def test_search_load_checks_its_results(start_cluster):
    cluster = start_cluster(2, 1, rtt_ms="4:8")

    def run_searches(*arguments):
        return json.loads(cluster.run_client(
            sys.executable, REPOSITORY / "tools/workload.py", *arguments, "--warmup=0",
            "--endpoints", ",".join(cluster.get_endpoints()), "--rows-per-site=2000", "--clients=4",
            "--seconds=2", "--rate=20", "--searches-per-booking=10", "--search-clients=4",
            check=False).stdout)

    result = run_searches("--mirrored")
    assert result["correct"] and result["searches"]["per_second"] > 0
    cluster.execute("UPDATE wagons SET serial_number = 'W0'")
    result = run_searches("--skip-load", "--search-staleness=0")
    assert not result["correct"] and "division by zero" in result["searches"]["errors"][0]


def test_opposite_lock_orders_end_in_a_lock_timeout(cluster, table_name):
    cluster.execute(f"CREATE TABLE {table_name} (site integer PRIMARY KEY, owner integer) "
                    + BY_SITE)
    cluster.execute(f"INSERT INTO {table_name} VALUES (1, 0), (2, 0)")
    barrier = threading.Barrier(2, timeout=60)

    def lock_both_rows(site):
        update = f"UPDATE {table_name} SET owner = {site} WHERE site = %s AND owner >= 0"
        try:
            with cluster.connect(site, autocommit=False) as connection:
                connection.execute(update, [site])
                barrier.wait()
                connection.execute(update, [3 - site])
            return "committed"
        except psycopg.errors.DeadlockDetected as error:
            assert table_name in f"{error.diag.message_primary} {error.diag.message_detail}"
            return error.sqlstate

    # Both waits can expire within one message delay of each other, but not in every round.
    commit_count = 0
    for _ in range(8):
        with ThreadPoolExecutor(2) as executor:
            outcomes = list(executor.map(lock_both_rows, (1, 2)))
        assert "40P01" in outcomes
        if "committed" in outcomes:
            commit_count += 1
            winner = outcomes.index("committed") + 1
            assert cluster.execute(f"SELECT owner FROM {table_name}") == [(winner,), (winner,)]
    assert commit_count > 0


@pytest.mark.parametrize("guard", ["", "AND available >= {amount}"], ids=["check", "where"])
def test_racing_clients_sell_exactly_the_last_units(cluster, table_name, guard):
    capacity, client_count = 200, 24
    stock, sales = f"{table_name}_stock", f"{table_name}_sales"
    cluster.execute(f"CREATE TABLE {stock} (site integer PRIMARY KEY, "
                    f"available integer CHECK (available >= 0)) {BY_SITE}")
    cluster.execute(f"CREATE TABLE {sales} (site integer, id integer, amount integer, "
                    f"PRIMARY KEY (site, id)) {BY_SITE}")
    cluster.execute(f"INSERT INTO {stock} VALUES (2, {capacity})")
    sale_ids = itertools.count()
    queries = [f"SELECT available FROM {stock} WHERE site = 2",
               f"SELECT coalesce(sum(amount), 0) FROM {sales}"]

    def try_sale(connection, site, amount, is_rolled_back):
        """Returns False if the sale is refused as sold out."""
        update = (f"UPDATE {stock} SET available = available - {amount} WHERE site = 2 "
                  + guard.format(amount=amount))
        while True:
            try:
                with connection.transaction(force_rollback=is_rolled_back):
                    if connection.execute(update).rowcount == 0:
                        return False
                    connection.execute(
                        f"INSERT INTO {sales} VALUES ({site}, {next(sale_ids)}, {amount})")
                return True
            except psycopg.errors.CheckViolation:
                return False
            except RETRYABLE_ERRORS:
                pass

    def buy_until_sold_out(index):
        site, amount, sold_count = index % 3 + 1, index % 4 + 1, 0
        generator = random.Random(index)
        with cluster.connect(site) as connection:
            # Sales that roll back hold units for a while without consuming them.
            while try_sale(connection, site, amount, is_rolled_back := generator.random() < 0.3):
                sold_count += 0 if is_rolled_back else amount
            # Stock never grows, so a justified refusal is still justified now.
            assert read_values(connection, queries[:1])[0] < amount
        return sold_count

    with ThreadPoolExecutor(client_count) as executor, cluster.connect(3) as reader:
        buyers = [executor.submit(buy_until_sold_out, index) for index in range(client_count)]
        while not all(buyer.done() for buyer in buyers):
            assert sum(read_values(reader, queries)) == capacity
        assert sum(buyer.result() for buyer in buyers) == capacity
        assert read_values(reader, queries) == [0, capacity]


def test_acknowledged_bookings_survive_killing_every_node(start_cluster):
    cluster = start_cluster(3, 3, rtt_ms="4:8", uses_driver_defaults=True)
    cluster.execute("CREATE TABLE legs (site integer, booking_id integer, "
                    f"PRIMARY KEY (site, booking_id)) {BY_SITE}")
    cluster.execute("CREATE TABLE slots (site integer PRIMARY KEY, "
                    f"available integer CHECK (available >= 0)) {BY_SITE}")
    cluster.execute("INSERT INTO slots VALUES (1, 1000000), (2, 1000000), (3, 1000000)")
    booking_ids, acknowledged_ids = itertools.count(), set()

    def book_until_disconnected(connection):
        with connection, pytest.raises(psycopg.DatabaseError) as failure:
            for booking_id in booking_ids:
                commit_with_retries(connection, [
                    f"INSERT INTO legs VALUES (1, {booking_id}), (2, {booking_id}), "
                    f"(3, {booking_id})",
                    "UPDATE slots SET available = available - 1 "
                    f"WHERE site = {booking_id % 3 + 1}"])
                acknowledged_ids.add(booking_id)
        assert failure.value.sqlstate in (None, "40003")  # None is a closed connection.

    for _ in range(2):
        connections = [cluster.connect(site, node) for site in cluster.sites for node in (1, 2, 3)]
        expected_count = len(acknowledged_ids) + 300
        with ThreadPoolExecutor(len(connections)) as executor:
            clients = executor.map(book_until_disconnected, connections)
            try:
                wait_until(lambda: len(acknowledged_ids) >= expected_count)
            finally:
                cluster.kill_all_nodes()
            list(clients)
        cluster.start()

        with cluster.connect() as connection:
            *leg_cursors, slot_cursor = commit_with_retries(connection, [
                *(f"SELECT booking_id FROM legs WHERE site = {site}" for site in cluster.sites),
                "SELECT sum(1000000 - available) FROM slots"])
            stored_ids = [{row[0] for row in cursor} for cursor in leg_cursors]
            assert stored_ids[0] == stored_ids[1] == stored_ids[2] >= acknowledged_ids
            assert slot_cursor.fetchone() == (len(stored_ids[0]),)
