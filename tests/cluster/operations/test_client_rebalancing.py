"""With sql.rebalance_clients, clients return to a node that was down."""

import psycopg

from local_cluster import wait_until
from support import fetch_value


def displace_clients(cluster):
    """Restarts node 3. Returns the connections to node 1 that must stay, and the displaced ones."""
    cluster.poll_query("SELECT 1", timeout_s=60)
    residents = [cluster.connect(node=1) for _ in range(5)]
    displaced = [cluster.connect(node=3) for _ in range(60)]
    # The other nodes learn of these clients from node 3's next report.
    displaced[0].execute("SELECT pg_sleep(3)")
    cluster.stop_node(1, 3)
    cluster.poll_query("SELECT count(*) FROM pg_class", node=1, timeout_s=60)
    lock_holder = cluster.connect(node=1)
    wait_until(lambda: try_lock(lock_holder))
    displaced = [cluster.connect(node=1) for _ in displaced]
    cluster.start_node(1, 3)
    return [lock_holder, *residents], displaced


def test_no_connection_is_closed_by_default(start_cluster):
    cluster = start_cluster(1, 3, is_manual=True)
    _, displaced = displace_clients(cluster)
    cluster.poll_query("SELECT pg_sleep(10)", node=3, timeout_s=60)  # A release begins after 5 s.
    for connection in displaced:
        assert fetch_value(connection, "SHOW TimeZone")


def test_only_displaced_clients_without_locks_return(start_cluster):
    cluster = start_cluster(1, 3, is_manual=True, settings=["sql.rebalance_clients=true"])
    residents, displaced = displace_clients(cluster)
    moved = set()

    def move_released_clients():
        for index, connection in enumerate(displaced):
            try:
                connection.execute("SHOW TimeZone")
            except psycopg.OperationalError:
                assert connection.closed and index not in moved
                displaced[index] = cluster.connect(node=2 + len(moved) % 2)
                moved.add(index)
        return len(moved) >= 32

    wait_until(move_released_clients, 90)
    for connection in residents:
        assert fetch_value(connection, "SHOW TimeZone")


def try_lock(connection):
    try:
        return fetch_value(connection, "SELECT pg_try_advisory_lock(1)")
    except psycopg.errors.SerializationFailure:
        return False
