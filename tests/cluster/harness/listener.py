"""Receives the notifications of a connection."""
import select
import time
import uuid

import psycopg


class Listener:
    """`received` has the (channel, payload, sender's process id) of each notification so far."""

    def __init__(self, connection, *channels):
        self.connection = connection
        self.received = []
        connection.add_notify_handler(lambda notification: self.received.append(
            (notification.channel, notification.payload, notification.pid)))
        for channel in channels:
            connection.execute(f"LISTEN {channel}")

    def read_until(self, is_complete, timeout_s=60):
        """Sends nothing. Raises psycopg.OperationalError if the connection ends."""
        deadline = time.monotonic() + timeout_s
        connection = self.connection.pgconn
        while True:
            while notification := connection.notifies():
                self.received.append((notification.relname.decode(), notification.extra.decode(),
                                      notification.be_pid))
            if is_complete():
                return
            assert time.monotonic() < deadline, f"the last notifications are {self.received[-5:]}"
            if connection.status != psycopg.pq.ConnStatus.OK:
                raise psycopg.OperationalError("the connection has ended")
            if select.select([connection.socket], [], [], 0.05)[0]:
                connection.consume_input()

    def list_payloads(self):
        return [payload for _, payload, _ in self.received]

    def take_payloads(self, sender):
        """Returns the payloads through all that the site of `sender` has committed on `events`."""
        marker = f"marker {uuid.uuid4()}"
        sender.execute(f"NOTIFY events, '{marker}'")
        self.read_until(lambda: marker in self.list_payloads())
        payloads = [text for text in self.list_payloads() if not text.startswith("marker ")]
        self.received.clear()
        return payloads
