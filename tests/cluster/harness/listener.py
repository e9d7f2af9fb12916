"""Receives the notifications of a connection."""
import select
import time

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

    def take_payloads(self, sender, channel="events"):
        """Returns the payloads through all that the site of `sender` has committed."""
        sender.execute(f"NOTIFY {channel}, 'end'")
        self.read_until(lambda: self.list_payloads()[-1:] == ["end"])
        payloads = self.list_payloads()[:-1]
        self.received.clear()
        return payloads
