"""TLS, connection limits, backpressure and the graceful stop."""
import contextlib
import os
import select
import signal
import socket
import struct

import psycopg
import pytest

from http_client import fetch_path, get_authority_path, get_credentials
from local_cluster import wait_until


def try_connecting(cluster):
    with contextlib.suppress(psycopg.OperationalError):
        return cluster.execute("SELECT 1")


def get_resident_mib(node):
    with open(f"/proc/{node['pid']}/statm") as statistics:
        return int(statistics.read().split()[1]) * os.sysconf("SC_PAGE_SIZE") / 2**20


@pytest.mark.parametrize("host", ["127.0.0.1", "localhost"])
def test_client_verifies_the_server_certificate(cluster, host):
    with cluster.connect(host=host, sslmode="verify-full",
                         sslrootcert=str(get_authority_path(cluster))) as connection:
        assert connection.pgconn.ssl_in_use
        text = "x" * 3_000_000
        assert connection.execute("SELECT %s::text", [text]).fetchone() == (text,)


def test_asynchronous_libpq_client_receives_the_end_of_a_large_result_over_tls(cluster):
    for value_size in range(1000, 17000, 200):
        with contextlib.closing(cluster.connect(sslmode="require")) as connection:
            client = connection.pgconn
            client.send_query(b"SELECT repeat('x', %d) FROM generate_series(1, 8)" % value_size)
            row_counts = []
            while True:
                if client.is_busy():
                    assert select.select([client.socket], [], [], 20)[0], f"{value_size=}"
                    client.consume_input()
                elif (result := client.get_result()) is not None:
                    row_counts.append(result.ntuples)
                else:
                    break
            assert row_counts == [8]


def test_plain_text_is_refused_where_tls_is_required(start_cluster):
    cluster = start_cluster(settings=["tls.required_on_loopback=true"], uses_driver_defaults=True)
    with pytest.raises(psycopg.OperationalError, match="TLS|SSL"):
        cluster.connect(sslmode="disable")
    cluster.connect(sslmode="require").close()
    node, credentials = cluster.wait_for_leader(1), get_credentials(cluster)
    assert fetch_path(cluster, node, "/metrics", credentials)[0] == 403
    assert fetch_path(cluster, node, "/metrics", credentials, use_tls=True)[0] == 200


def test_connection_limit(start_cluster):
    cluster = start_cluster(settings=["sql.max_connections=3", "node.gateway_threads=2"],
                            uses_driver_defaults=True)
    with contextlib.ExitStack() as stack:
        connections = [stack.enter_context(cluster.connect()) for _ in range(3)]
        with pytest.raises(psycopg.OperationalError, match="too many"):
            cluster.connect()
        connections[0].close()
        wait_until(lambda: try_connecting(cluster))


def test_idle_sockets_expire_and_do_not_disturb_a_client(start_cluster):
    cluster = start_cluster(settings=["sql.max_connections=50"], uses_driver_defaults=True)
    node = cluster.wait_for_leader(1)
    with cluster.connect() as connection, contextlib.ExitStack() as stack:
        sockets = [stack.enter_context(socket.create_connection((node["host"], port), timeout=60))
                   for port in (node["sql_port"], node["http_port"]) for _ in range(300)]
        assert connection.execute("SELECT 1").fetchone() == (1,)
        assert fetch_path(cluster, node, "/health")[0] == 200
        for client in sockets:
            while client.recv(4096):
                pass
        wait_until(lambda: try_connecting(cluster))


def test_client_that_never_reads_is_held_back(start_cluster):
    cluster = start_cluster(uses_driver_defaults=True)
    node = cluster.wait_for_leader(1)
    query = b"SELECT '" + b"x" * 1000 + b"'\0"
    messages = (b"Q" + struct.pack("!i", 4 + len(query)) + query) * 1000
    with (contextlib.closing(cluster.connect(sslmode="disable")) as connection,
          socket.socket(fileno=os.dup(connection.fileno())) as client):
        client.settimeout(2)
        resident_mib = get_resident_mib(node)
        with pytest.raises(TimeoutError):
            for _ in range(500):
                client.sendall(messages)
        assert get_resident_mib(node) < resident_mib + 200
        assert cluster.execute("SELECT 1") == [(1,)]


def test_stop_signal_lets_an_open_transaction_commit(start_cluster):
    cluster = start_cluster(1, 3, uses_driver_defaults=True)
    cluster.execute("CREATE TABLE items (id integer PRIMARY KEY)")
    leader = cluster.wait_for_leader(1)
    with (contextlib.closing(cluster.connect(node=leader["node"])) as busy,
          contextlib.closing(cluster.connect(node=leader["node"])) as idle):
        busy.execute("BEGIN; INSERT INTO items VALUES (1)")
        os.kill(leader["pid"], signal.SIGTERM)
        wait_until(lambda: fetch_path(cluster, leader, "/health")[0] == 503)
        busy.execute("COMMIT")
        with pytest.raises(psycopg.OperationalError):
            wait_until(lambda: not idle.execute("SELECT 1"))
    assert cluster.wait_for_leader(1)["node"] != leader["node"]
    assert cluster.execute("SELECT id FROM items") == [(1,)]
    log = cluster.directory / f"site1-node{leader['node']}.log"
    wait_until(lambda: '"message":"stopped"' in log.read_text())
