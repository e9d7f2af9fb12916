"""Concurrent work that passes through every kind of thread. `make sanitize` runs it too, on builds
that are many times slower, so it retries every abort and sets no time limit."""
import contextlib
import threading
from concurrent.futures import ThreadPoolExecutor

import psycopg

from fault_support import count_speculative_transactions, execute_with_retries
from faults.injector import FAULTS, Injector
from local_cluster import wait_until
from support import BY_SITE, RETRYABLE_ERRORS

SETTINGS = ["raft.checkpoint_entries=100", "raft.retained_log_mib=1"]  # 100 is the minimum.
ACCOUNT_COUNT = 20
BULK_ROW_COUNT = 6000


def execute_until_committed(connection, sql):
    while True:
        try:
            cursor = connection.execute(sql)
            return cursor.fetchall() if cursor.description else None
        except RETRYABLE_ERRORS:
            connection.rollback()


def run_transfers(connection, first_id):
    for account_id in range(first_id, first_id + 30):
        execute_until_committed(connection, ";".join(
            f"UPDATE accounts SET balance = balance + {change} "
            f"WHERE site = {site} AND id = {account_id % ACCOUNT_COUNT}"
            for site, change in ((1, -1), (2, 1))))


def run_bulk_writes(connection, site):
    insert = (f"INSERT INTO items SELECT {site}, n, repeat('x', 300) "
              f"FROM generate_series(1, {BULK_ROW_COUNT}) n")
    execute_until_committed(connection, f"BEGIN; {insert}; ROLLBACK")
    execute_until_committed(connection, insert)
    execute_until_committed(connection, f"UPDATE items SET body = body || 'y' WHERE site = {site}")
    rows = execute_until_committed(connection, f"SELECT body FROM items WHERE site = {site}")
    assert rows == [("x" * 300 + "y",)] * BULK_ROW_COUNT


def run_scans(connection):
    for _ in range(10):
        assert execute_until_committed(connection, "SELECT sum(balance) FROM accounts") == [(0,)]


def test_transfers_scans_and_bulk_writes_survive_a_restart(start_cluster):
    cluster = start_cluster(2, 3, rtt_ms="4:8", settings=SETTINGS, uses_driver_defaults=True)
    connections = [cluster.connect(site, node) for site in (1, 2) for node in (1, 2, 3)]
    for table, columns in (("accounts", "balance bigint"), ("items", "body text")):
        execute_until_committed(connections[0], f"CREATE TABLE {table} (site integer, id integer, "
                                f"{columns}, PRIMARY KEY (site, id)) {BY_SITE}")
    execute_until_committed(connections[0], "INSERT INTO accounts SELECT site, id, 0 FROM "
                            f"generate_series(1, 2) site, generate_series(0, {ACCOUNT_COUNT}) id")
    with ThreadPoolExecutor(len(connections)) as executor:
        for future in [executor.submit(run_transfers, connections[0], 0),
                       executor.submit(run_bulk_writes, connections[1], 1),
                       executor.submit(run_bulk_writes, connections[2], 2),
                       executor.submit(run_transfers, connections[3], 0),
                       executor.submit(run_transfers, connections[4], 7),
                       executor.submit(run_scans, connections[5])]:
            future.result()
    for connection in connections:
        connection.close()

    cluster.run_command("restart", site=2, node=cluster.wait_for_leader(2)["node"])
    with cluster.connect(1) as connection:
        assert execute_until_committed(
            connection, "SELECT sum(balance) FROM accounts WHERE site = 2") == [(90,)]
        assert execute_until_committed(
            connection, "SELECT count(*) FROM items") == [(2 * BULK_ROW_COUNT,)]


def transfer_by_statements(connection, account_id):
    with connection.transaction():
        connection.execute("UPDATE stocks SET sold = sold + 1 WHERE site = 2 AND id = 1")
        for site, change in ((1, -1), (2, 1)):
            row = f"site = {site} AND id = {account_id % ACCOUNT_COUNT}"
            (balance,), = connection.execute(f"SELECT balance FROM accounts WHERE {row}")
            connection.execute(f"UPDATE accounts SET balance = {balance + change} WHERE {row}")


def check_stale_total(connection):
    with connection.transaction():
        connection.execute("SET LOCAL interlock.max_staleness = '5s'")
        assert connection.execute("SELECT sum(balance) FROM accounts").fetchone()[0] in (0, None)


def test_statements_on_mirrors_survive_faults(start_cluster):
    cluster = start_cluster(2, 3, rtt_ms="4:8", settings=SETTINGS)
    for table, column in (("accounts", "balance"), ("stocks", "sold")):
        execute_with_retries(cluster, f"""
            CREATE TABLE {table} (site integer, id integer, {column} bigint, PRIMARY KEY (site, id))
                WITH (site_column = 'site', mirrored = true)""")
    execute_with_retries(cluster, "INSERT INTO accounts SELECT site, id, 0 FROM "
                         f"generate_series(1, 2) site, generate_series(0, {ACCOUNT_COUNT}) id")
    execute_with_retries(cluster, "INSERT INTO stocks VALUES (2, 1, 0)")
    stopped, commits = threading.Event(), []

    def run_client(parameters):
        while not stopped.is_set():
            with (contextlib.suppress(psycopg.OperationalError),
                  psycopg.connect(**parameters, autocommit=True) as connection):
                while not stopped.is_set():
                    with contextlib.suppress(*RETRYABLE_ERRORS):
                        transfer_by_statements(connection, parameters["port"] + len(commits))
                        commits.append(parameters["port"])
                        check_stale_total(connection)
            stopped.wait(0.1)

    def wait_for_transfers():
        expected_count = len(commits) + 30
        wait_until(lambda: len(commits) >= expected_count, timeout_seconds=300)

    injector = Injector(cluster)
    with ThreadPoolExecutor(6) as executor:
        clients = [executor.submit(run_client, cluster.get_connection_parameters(site, node))
                   for site in (1, 2) for node in (1, 2, 3)]
        try:
            wait_until(lambda: count_speculative_transactions(cluster), timeout_seconds=300)
            for name, site in (("kill_leader", 1), ("partition_site", 2), ("restart_leader", 2),
                               ("pause_leader", 1), ("empty_disk", 1)):
                wait_for_transfers()
                with FAULTS[name](injector, site):
                    stopped.wait(2.5)
            wait_for_transfers()
        finally:
            stopped.set()
        for client in clients:
            client.result()
    [[total, moved, sold]] = execute_with_retries(cluster, """
        SELECT sum(balance), sum(balance) FILTER (WHERE site = 2), (SELECT sold FROM stocks)
        FROM accounts""")
    assert total == "0" and moved == sold and int(sold) >= len(commits)
