"""Concurrent work that passes through every kind of thread. `make sanitize` runs it too, on builds
that are many times slower, so it retries every abort and sets no time limit."""
from concurrent.futures import ThreadPoolExecutor

from servers import PLACEMENT, RETRYABLE_ERRORS

SETTINGS = ["raft.checkpoint_entries=100", "raft.retained_log_mib=1"]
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


def test_transfers_scans_and_bulk_writes_survive_a_restart(create_cluster):
    cluster = create_cluster(site_count=2, settings=SETTINGS)
    connections = [cluster.connect(site, node) for site in (1, 2) for node in (1, 2, 3)]
    for table, columns in (("accounts", "balance bigint"), ("items", "body text")):
        execute_until_committed(connections[0], f"CREATE TABLE {table} (site integer, id integer, "
                                f"{columns}, PRIMARY KEY (site, id)) {PLACEMENT}")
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
