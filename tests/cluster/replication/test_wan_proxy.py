"""`interlock proxy` in front of an echo server."""
import contextlib
import random
import socket
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from local_cluster import EXECUTABLE, wait_until
from port_reservation import reserve_ports

RTT_SECONDS = 0.05


def try_connect(port):
    with contextlib.suppress(ConnectionRefusedError):
        return socket.create_connection(("127.0.0.1", port), timeout=60)


def receive_all(connection):
    return b"".join(iter(lambda: connection.recv(1 << 20), b""))


@pytest.fixture
def connection_pair():
    """A client connected to the proxy, and the server's end of that connection."""
    with reserve_ports(2) as port, socket.create_server(("127.0.0.1", port + 1)) as listener:
        route = f"127.0.0.1:{port},127.0.0.1:{port + 1},{RTT_SECONDS * 1000}"
        with subprocess.Popen([EXECUTABLE, "proxy", route]) as proxy:
            try:
                client = wait_until(lambda: try_connect(port))
                with client, listener.accept()[0] as server:
                    yield client, server
            finally:
                proxy.kill()


def test_each_direction_takes_half_of_the_round_trip(connection_pair):
    for sender, receiver in (connection_pair, connection_pair[::-1]):
        start_time = time.monotonic()
        sender.sendall(b"x")
        assert receiver.recv(1) == b"x"
        assert time.monotonic() - start_time > RTT_SECONDS / 2 - 0.001


def test_forwards_a_stream_larger_than_its_buffer_and_then_the_half_close(connection_pair):
    client, server = connection_pair
    data = random.Random(1).randbytes(50 << 20)
    with ThreadPoolExecutor() as executor:
        received = executor.submit(receive_all, server)
        client.sendall(data)
        client.shutdown(socket.SHUT_WR)
        assert received.result() == data
    server.sendall(b"reply")
    server.close()
    assert receive_all(client) == b"reply"


def test_blocks_the_sender_when_the_receiver_does_not_read(connection_pair):
    client, _ = connection_pair
    client.settimeout(2)
    with pytest.raises(TimeoutError):
        client.sendall(bytes(200 << 20))


@pytest.mark.parametrize("route", ["127.0.0.1:1", "127.0.0.1:1,127.0.0.1:99999,5",
                                   "127.0.0.1:1,127.0.0.1:2,slow"])
def test_rejects_an_invalid_route(route):
    result = subprocess.run([EXECUTABLE, "proxy", route], capture_output=True, text=True)
    assert result.returncode == 1 and "invalid" in result.stderr
