"""The messages that answer a batch must agree with its outcome."""

import os
import signal
import time

import pytest

from support import BY_SITE, CONNECTION_FAILURE, fetch_value, try_statement
from wire_client import FLUSH, SYNC, WireClient, encode_query, encode_statement

BOOKING = [encode_statement(sql)
           for sql in ("BEGIN", "INSERT INTO bookings VALUES (2, 1) RETURNING id", "COMMIT")]


def start_booking_cluster(start_cluster):
    cluster = start_cluster(2, rtt_ms="400:400")
    cluster.connect().execute(
        f"CREATE TABLE bookings (site integer, id integer, PRIMARY KEY (site, id)) {BY_SITE}")
    return cluster


def send_and_stop_node(cluster, client, *messages):
    """Sends SIGTERM while the round of `messages` is in progress."""
    client.exchange(encode_query("SELECT * FROM bookings"))
    client.send(*messages)
    time.sleep(0.15)
    os.kill(cluster.pids[1, 1], signal.SIGTERM)


@pytest.mark.parametrize("fetches_before_sync", [True, False], ids=["trigger", "control"])
def test_committed_batch_does_not_get_57p01(start_cluster, fetches_before_sync):
    cluster = start_booking_cluster(start_cluster)
    with WireClient(cluster) as client:
        send_and_stop_node(cluster, client, *BOOKING, FLUSH if fetches_before_sync else SYNC)
        client.receive_until("D")
        if fetches_before_sync:
            client.send(SYNC)
        last_message = client.receive_until()[-1]
    row_count = fetch_value(cluster.connect(2), "SELECT count(*) FROM bookings WHERE site = 2")
    assert (last_message, row_count) in [(("Z", b"I"), 1), (("E", "57P01"), 0)]


@pytest.mark.parametrize("suffix", [FLUSH, b""], ids=["trigger", "control"])
def test_flush_after_sync_is_not_answered_with_57p01(start_cluster, suffix):
    """A stopping node reserves 57P01 for the next batch, until its idle timeout."""
    cluster = start_booking_cluster(start_cluster)
    with WireClient(cluster) as client:
        send_and_stop_node(cluster, client, *BOOKING, SYNC, suffix)
        assert client.receive_until()[-1] == ("Z", b"I")
        start_time = time.monotonic()
        assert client.receive_until() == [("E", "57P01")]
        assert time.monotonic() - start_time > 0.05


@pytest.mark.parametrize("timing", ["DEFERRED", "IMMEDIATE"], ids=["trigger", "control"])
def test_failed_implicit_commit_has_no_command_tag(start_cluster, timing):
    cluster = start_cluster()
    cluster.connect().execute("CREATE TABLE wagons (id integer PRIMARY KEY, next integer "
                              f"REFERENCES wagons DEFERRABLE INITIALLY {timing})")
    with WireClient(cluster) as client:
        messages = client.exchange(encode_query("INSERT INTO wagons VALUES (1, 2)"))
    assert messages == [("E", "23503"), ("Z", b"I")]


def test_termination_does_not_deny_commit_of_open_batch(start_cluster):
    cluster = start_cluster()
    operator = cluster.connect()
    operator.execute("CREATE TABLE bookings (site integer, id integer)")
    with WireClient(cluster) as client:
        client.exchange(*BOOKING, encode_statement(""), FLUSH, until="I")
        operator.execute(f"SELECT pg_terminate_backend({client.connection.info.backend_pid})")
        assert client.receive_until() == [("E", "40003")]


def test_read_on_isolated_node_is_not_reported_as_canceled(start_cluster):
    cluster = start_cluster(2, 3)
    follower = cluster.find_node("follower")
    connection = cluster.connect(1, follower)
    connection.execute("CREATE TABLE bookings (id integer)")
    cluster.run_command("partition", site=1, node=follower)
    assert try_statement(connection, "TABLE bookings") in ("40001", "57P01", CONNECTION_FAILURE)
