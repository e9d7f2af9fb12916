"""LISTEN and NOTIFY within their limits neither exhaust nor stall a node."""

import contextlib
import struct
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from listener import Listener
from support import start_call
from wire_client import WireClient

SMALL_NODE = ["node.query_memory_mib=64", "storage.memory_mib=64", "node.gateway_threads=1"]


def read_node_rss_mib(cluster):
    return cluster.read_rss_mib(cluster.get_nodes()[0]["pid"])


def read_node_cpu_s(cluster):
    with open(f"/proc/{cluster.get_nodes()[0]['pid']}/stat") as file:
        return sum(map(int, file.read().rpartition(") ")[2].split()[11:13])) / 100


def send_short_notifications(connection, count):
    connection.execute(
        f"SELECT count(pg_notify('events', n::text)) FROM generate_series(1, {count}) n")


def test_many_channels_take_little_memory(start_cluster):
    cluster = start_cluster(settings=SMALL_NODE)
    listeners = [Listener(cluster.connect()) for _ in range(6)]
    initial_mib = read_node_rss_mib(cluster)

    def listen_to_channels(session_index):
        listeners[session_index].connection.execute(";".join(
            f"LISTEN orders_of_customer_{session_index}_{index}" for index in range(1000)))

    with ThreadPoolExecutor(len(listeners)) as executor:
        list(executor.map(listen_to_channels, range(len(listeners))))
    assert max(cluster.peak_rss_mib, read_node_rss_mib(cluster)) < initial_mib + 150
    # Channels of several sessions share each bucket.
    cluster.execute("SELECT count(pg_notify('orders_of_customer_' || n % 6 || '_' || n / 6, "
                    "n::text)) FROM generate_series(0, 5999) n")
    for session_index, listener in enumerate(listeners):
        listener.read_until(lambda: len(listener.received) >= 1000)
        assert listener.list_payloads() == [str(n) for n in range(session_index, 6000, 6)]


def test_new_channels_neither_delay_nor_lose_notifications(start_cluster):
    """At any time, several LISTEN statements of the thread wait for the other site."""
    cluster = start_cluster(2, rtt_ms="80:80", settings=SMALL_NODE)
    listener = Listener(cluster.connect(1), "events")
    is_stopped = threading.Event()

    def change_channels(session_index):
        own, sender = Listener(cluster.connect(1)), cluster.connect(2)
        count = 0
        while not is_stopped.is_set():
            count += 1
            own.connection.execute(f"UNLISTEN *; LISTEN channel_{session_index}_{count}")
            sender.execute(f"NOTIFY channel_{session_index}_{count}")
            own.read_until(lambda: len(own.received) == count)

    calls = [start_call(change_channels, index) for index in range(8)]
    sender = cluster.connect(2)
    for count in range(10):
        sender.execute(f"NOTIFY events, '{count}'")
        assert listener.take_payloads(sender) == [str(count)]
    is_stopped.set()
    for call in calls:
        call.result()


def test_listeners_of_a_channel_share_its_notifications(start_cluster):
    """300 sessions get 100,000 notifications. All but one stay in a transaction."""
    cluster = start_cluster(settings=SMALL_NODE)
    blocked = [Listener(cluster.connect(), "events") for _ in range(299)]
    for listener in blocked:
        listener.connection.execute("BEGIN")
    reader = Listener(cluster.connect(), "events")
    initial_mib, initial_cpu_s = read_node_rss_mib(cluster), read_node_cpu_s(cluster)
    send_short_notifications(cluster.connect(), 100_000)
    reader.read_until(lambda: len(reader.received) == 100_000)
    assert read_node_rss_mib(cluster) < initial_mib + 300
    assert read_node_cpu_s(cluster) < initial_cpu_s + 4


def test_other_sessions_run_between_deliveries(start_cluster):
    cluster = start_cluster(settings=SMALL_NODE)
    listeners = [cluster.connect() for _ in range(200)]
    for connection in listeners:
        connection.execute("LISTEN events")
    observer = cluster.connect()
    sending = start_call(send_short_notifications, cluster.connect(), 50_000)
    max_cpu_s = 0  # Unlike a latency, it does not depend on the machine's load.
    deadline = time.monotonic() + 2
    while not sending.done() or time.monotonic() < deadline:
        initial_cpu_s = read_node_cpu_s(cluster)
        observer.execute("SELECT 1")
        max_cpu_s = max(max_cpu_s, read_node_cpu_s(cluster) - initial_cpu_s)
    sending.result()
    assert max_cpu_s < 1


def test_unread_notifications_arrive_once_the_client_reads(start_cluster):
    cluster = start_cluster(settings=SMALL_NODE)
    listener, sender = Listener(cluster.connect(), "events"), cluster.connect()
    own = Listener(sender, "events")
    for count in range(1, 4):
        sender.execute("SELECT count(pg_notify('events', lpad(n::text, 7000))) "
                       "FROM generate_series(1, 1000) n")
        own.read_until(lambda: len(own.received) == 1000 * count)
    listener.read_until(lambda: len(listener.received) == 3000)
    assert listener.received == own.received


def test_waiting_notifications_count_toward_the_memory_of_connections(start_cluster):
    """Incomplete messages reserve 545 of the 576 MiB that large holders can have."""
    cluster = start_cluster(settings=SMALL_NODE)
    sender = Listener(cluster.connect(), "events")
    blocked = Listener(cluster.connect(), "events", "documents")
    blocked.connection.execute("BEGIN")
    with contextlib.ExitStack() as stack:
        for _ in range(18):
            stack.enter_context(WireClient(cluster)).send(b"Q" + struct.pack("!i", 30 << 20) + b"x")
        for _ in range(15):
            sender.connection.execute("SELECT count(pg_notify('documents', lpad(n::text, 7900))) "
                                      "FROM generate_series(1, 250) n")
            # The gateway keeps up, and a small queue is never refused.
            assert sender.take_payloads(sender.connection) == []
    codes = []
    blocked.connection.add_notice_handler(lambda notice: codes.append(notice.sqlstate))
    with pytest.raises(psycopg.OperationalError):
        blocked.connection.pgconn.exec_(b"ROLLBACK")
        blocked.read_until(lambda: len(blocked.received) == 15 * 251)
    assert codes == ["53200"]
