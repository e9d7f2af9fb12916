"""An administrator can connect to a node whose other clients have reached sql.max_connections."""

import contextlib
import socket

import psycopg
import pytest

from support import fetch_value


def test_administrator_connects_at_the_connection_limit(start_cluster):
    cluster = start_cluster(settings=["sql.max_connections=10"])
    cluster.connect().execute("CREATE USER clerk PASSWORD 'secret'; "
                              "CREATE USER operator SUPERUSER PASSWORD 'secret'")
    for _ in range(9):
        cluster.connect(user="clerk", password="secret")
    with pytest.raises(psycopg.OperationalError, match="too many clients"):
        cluster.connect(user="clerk", password="secret")
    for options in ({}, {"user": "operator", "password": "secret"}, {}):
        assert fetch_value(cluster.connect(**options), "SELECT 1") == 1
    with pytest.raises(psycopg.OperationalError, match="too many clients"):
        cluster.connect()


def test_unauthenticated_sockets_take_no_slot(start_cluster):
    cluster = start_cluster(settings=["sql.max_connections=10"])
    with contextlib.ExitStack() as stack:
        for _ in range(50):
            stack.enter_context(socket.create_connection(
                ("127.0.0.1", cluster.get_sql_port(1, 1)))).sendall(b"\0")
        assert fetch_value(cluster.connect(), "SELECT 1") == 1
