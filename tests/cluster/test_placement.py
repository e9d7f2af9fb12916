"""ALTER TABLE changes the placement of a table that has rows, indexes and foreign keys."""
import itertools
import random
import runpy
import threading
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from fault_support import execute_with_retries
from local_cluster import REPOSITORY
from log_readers import follow_changes
from servers import RETRYABLE_ERRORS

Replica = runpy.run_path(REPOSITORY / "examples" / "replicate.py")["Replica"]

TIMEOUT_SECONDS = 120
SCHEMA = """
    CREATE TABLE regions (id integer PRIMARY KEY);
    CREATE TABLE customers (id serial PRIMARY KEY, site integer NOT NULL, depot integer NOT NULL,
                            code text UNIQUE, region integer REFERENCES regions, spent bigint);
    CREATE INDEX ON customers (spent);
    CREATE TABLE bookings (id bigint PRIMARY KEY, customer integer REFERENCES customers, price int);
    INSERT INTO regions VALUES (1);
    INSERT INTO customers (site, depot, code, region, spent)
        SELECT n % 3 + 1, n % 2 + 1, 'c' || n, 1, 0 FROM generate_series(1, 12) n"""
# The clauses of ALTER TABLE, and the row of interlock_tables after site 2 has run them.
PLACEMENTS = {
    "one_site": ("RESET (site_column, mirrored, replicated)", (None, 2, False, False)),
    "site": ("RESET (mirrored, replicated), SET (site_column = site)",
             ("site", None, False, False)),
    "mirrored": ("SET (site_column = depot, mirrored, replicated = off)",
                 ("depot", None, True, False)),
    "replicated": ("SET (replicated), RESET (site_column, mirrored)", (None, None, False, True)),
}
# Each placement follows each other one.
PLACEMENT_ORDER = list(itertools.chain(*itertools.permutations(PLACEMENTS, 2)))
CUSTOMER_QUERY = "SELECT id, site, depot, code, spent FROM customers ORDER BY id"


@pytest.fixture
def cluster(create_cluster):
    cluster = create_cluster(nodes_per_site=1)
    cluster.execute(SCHEMA, site=2)
    return cluster


def set_placement(cluster, name):
    execute_with_retries(cluster, f"ALTER TABLE customers {PLACEMENTS[name][0]}", site=2)


def test_rows_indexes_and_constraints_survive_each_change(cluster):
    cluster.execute("INSERT INTO bookings VALUES (1, 7, 0)")
    expected = cluster.execute(CUSTOMER_QUERY)
    connections = itertools.cycle([cluster.connect(site) for site in cluster.sites])
    for name, connection in zip(PLACEMENT_ORDER, connections):
        set_placement(cluster, name)
        assert connection.execute(
            "SELECT site_column, site, is_mirrored, is_replicated FROM interlock_tables "
            "WHERE table_name = 'customers'").fetchall() == [PLACEMENTS[name][1]]
        assert connection.execute(CUSTOMER_QUERY).fetchall() == expected
        for condition in ("id = 7", "code = 'c7'", "spent = 0 AND id % 100 = 7"):
            assert connection.execute(
                f"SELECT code FROM customers WHERE {condition}").fetchall() == [("c7",)]
        for sql, sqlstate in [("INSERT INTO customers VALUES (7, 1, 1)", "23505"),
                              ("INSERT INTO customers VALUES (0, 1, 1, 'c7')", "23505"),
                              ("INSERT INTO customers VALUES (0, 1, 1, 'c0', 2)", "23503"),
                              ("INSERT INTO bookings VALUES (2, 0)", "23503"),
                              ("DELETE FROM customers WHERE id = 7", "23503"),
                              ("DELETE FROM regions", "23503")]:
            with pytest.raises(psycopg.errors.lookup(sqlstate)):
                connection.execute(sql)
        expected = sorted(expected + connection.execute(
            "INSERT INTO customers (site, depot) VALUES (3, 1) "
            "RETURNING id, site, depot, code, spent").fetchall())


def test_concurrent_writers_lose_no_write(cluster):
    is_finished = threading.Event()
    commits = threading.Semaphore(0)

    def book_until_finished(site):
        generator = random.Random(site)
        total_price = 0
        with cluster.connect(site) as connection:
            while not is_finished.is_set():
                customer, price = generator.randint(1, 12), generator.randint(1, 9)
                try:
                    with connection.transaction():
                        connection.execute("UPDATE customers SET spent = spent + %s WHERE id = %s",
                                           [price, customer])
                        connection.execute("INSERT INTO bookings VALUES (%s, %s, %s)",
                                           [generator.getrandbits(60), customer, price])
                except RETRYABLE_ERRORS:
                    continue
                total_price += price
                commits.release()
        return total_price

    with ThreadPoolExecutor(cluster.site_count) as executor:
        writers = [executor.submit(book_until_finished, site) for site in cluster.sites]
        try:
            for name in PLACEMENT_ORDER:
                set_placement(cluster, name)
                while commits.acquire(blocking=False):
                    pass
                assert all(commits.acquire(timeout=TIMEOUT_SECONDS) for _ in range(4))
        finally:
            is_finished.set()
    expected = cluster.execute(
        "SELECT customer, sum(price) FROM bookings GROUP BY customer ORDER BY customer")
    assert sum(price for _, price in expected) == sum(writer.result() for writer in writers)
    for site in cluster.sites:
        assert cluster.execute("SELECT id, spent FROM customers WHERE spent > 0 ORDER BY id",
                               site=site) == expected


def test_failed_or_rolled_back_change_leaves_the_table(cluster):
    cluster.execute("UPDATE customers SET depot = 9 WHERE id = 1")
    expected = cluster.execute(CUSTOMER_QUERY)
    with pytest.raises(psycopg.errors.CheckViolation, match="is 9"):
        cluster.execute("ALTER TABLE customers SET (site_column = depot)")
    cluster.execute("BEGIN; ALTER TABLE customers SET (replicated); ROLLBACK")
    assert cluster.execute("SELECT site FROM interlock_tables WHERE table_name = 'customers'") == [
        (2,)]
    set_placement(cluster, "site")
    with pytest.raises(psycopg.errors.InvalidTableDefinition, match="site_column"):
        cluster.execute("ALTER TABLE customers SET (replicated)")
    assert cluster.execute(CUSTOMER_QUERY) == expected


def test_change_feed_follows_each_change(cluster, postgresql, table_name):
    postgresql.execute(f"CREATE SCHEMA {table_name}")
    with (postgresql.connect(autocommit=False, options=f"-c search_path={table_name}") as copy,
          follow_changes(cluster, "--initial-scan") as feed):
        replica = Replica(copy)
        while not replica.cursor:
            replica.apply_line(feed.read_line())
        for name in ("replicated", "site", "replicated", "one_site"):
            for sql in (f"ALTER TABLE customers {PLACEMENTS[name][0]}",
                        "UPDATE customers SET spent = spent + id"):
                cluster.execute(sql, site=2)
                replica.apply_line(feed.read_transaction())
                assert (copy.execute(CUSTOMER_QUERY, prepare=False).fetchall()
                        == cluster.execute(CUSTOMER_QUERY))
