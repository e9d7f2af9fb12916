"""Idle, slow and disconnected clients cannot hold locks past the deadline."""
import contextlib
import os
import socket
import time

import wire_client
from fault_support import connect_to_site, execute_with_retries
from faults.recorder import wait_for_quiescence

CLIENT_KINDS = ["idle", "trickling", "not reading", "sleeping", "copying", "closed"]


def build_messages(kind):
    """Returns what a client sends once it holds its lock, before it stalls."""
    return {
        "trickling": wire_client.encode_query(f"SELECT '{'x' * 10000}'")[:100],
        "not reading": wire_client.encode_query("SELECT repeat('x', 1000000)") * 200,
        "sleeping": wire_client.encode_query("SELECT pg_sleep(300)"),
        "copying": (wire_client.encode_query("COPY items FROM STDIN")
                    + wire_client.encode_copy_data(b"1\t99")),
    }.get(kind, b"")


def test_stalled_clients_lose_their_locks_by_the_deadline(start_cluster):
    cluster = start_cluster(2, rtt_ms="4:8", uses_driver_defaults=True)
    execute_with_retries(cluster, "CREATE TABLE items (site integer, id integer, holder text, "
                         "PRIMARY KEY (site, id)) WITH (site_column = 'site')")
    with contextlib.ExitStack() as stack:
        connections, sockets = {}, {}
        for index, kind in enumerate(CLIENT_KINDS):
            connection = connections[kind] = cluster.connect(sslmode="disable")
            stack.callback(connection.close)
            connection.execute(
                f"BEGIN; INSERT INTO items VALUES (1, {index}, '{kind}'), (2, {index}, '{kind}')")
            sockets[kind] = stack.enter_context(socket.socket(fileno=os.dup(connection.fileno())))
            sockets[kind].sendall(build_messages(kind))
        start_time = time.monotonic()
        sockets["closed"].shutdown(socket.SHUT_RDWR)

        observer = stack.enter_context(connect_to_site(cluster, 2))
        observer.fetch_rows("SET lock_timeout = '500ms'")
        closed_query = f"SELECT holder FROM items WHERE id = {CLIENT_KINDS.index('closed')} AND "
        assert observer.fetch_rows(closed_query + "site IN (1, 2) FOR UPDATE") == []
        locking_query = "SELECT holder FROM items FOR UPDATE"
        assert observer.execute_batch([locking_query]).error_code == "40P01"
        while observer.execute_batch([locking_query]).error_code:
            assert time.monotonic() - start_time < 30
            sockets["trickling"].send(b"x")
        assert wait_for_quiescence(observer, cluster.sites) == []

        result = connections["idle"].pgconn.exec_(b"COMMIT")
        assert result.error_field(ord("C")) == b"40001"
        assert observer.fetch_rows("SELECT holder FROM items") == []
