"""Many retrying clients on one thread, and a client that measures its own latency."""
import base64
import collections
import contextlib
import hashlib
import hmac
import selectors
import threading
import time

import psycopg
from psycopg import pq

RETRYABLE_SQLSTATES = (b"40001", b"40P01")
USER_NAME = PASSWORD = "group_client"


def create_group_user(connection):
    """The verifier has one SCRAM iteration, so that thousands of logins take little time."""
    salt = b"0123456789abcdef"
    salted_password = hashlib.pbkdf2_hmac("sha256", PASSWORD.encode(), salt, 1)
    stored_key = hashlib.sha256(hmac.digest(salted_password, b"Client Key", "sha256")).digest()
    server_key = hmac.digest(salted_password, b"Server Key", "sha256")
    texts = [base64.b64encode(value).decode() for value in (salt, stored_key, server_key)]
    connection.execute(f"CREATE ROLE {USER_NAME} LOGIN "
                       f"PASSWORD 'SCRAM-SHA-256$1:{texts[0]}${texts[1]}:{texts[2]}'")
    connection.execute(f"GRANT ALL ON ALL TABLES IN SCHEMA public TO {USER_NAME}")


class ClientGroup:
    """`client_count` connections, spread over the nodes of `sites`.

    Open psycopg connections first: psycopg's select() fails for a descriptor above 1023.
    """

    def __init__(self, cluster, client_count, sites=(1,)):
        ports = [cluster.get_sql_port(site, node) for site in sites
                 for node in range(1, cluster.nodes_per_site + 1)]
        self.connections = [
            pq.PGconn.connect(f"host=127.0.0.1 port={ports[index % len(ports)]} dbname=interlock "
                              f"user={USER_NAME} password={PASSWORD} sslmode=disable "
                              "gssencmode=disable".encode())
            for index in range(client_count)]
        assert all(connection.status == pq.ConnStatus.OK for connection in self.connections)
        self.commit_times = []  # Seconds since the start of run_statement().
        self.error_counts = collections.Counter()
        self.is_stopped = threading.Event()

    @contextlib.contextmanager
    def run_statement(self, sql):
        """Each client retries `sql` until it commits.

        Leaving the context closes the connections.
        """
        thread = threading.Thread(target=self.run_clients, args=[sql.encode()])
        thread.start()
        try:
            yield self
        finally:
            self.is_stopped.set()
            thread.join()
            for connection in self.connections:
                connection.finish()

    def run_clients(self, sql):
        start_time, selector, sqlstates = time.monotonic(), selectors.EpollSelector(), {}
        for connection in self.connections:
            selector.register(connection.socket, selectors.EVENT_READ, connection)
            connection.send_query(sql)
        while not self.is_stopped.is_set():
            for key, _ in selector.select(0.05):
                connection = key.data
                connection.consume_input()
                while not connection.is_busy():
                    if (result := connection.get_result()) is not None:
                        if sqlstate := result.error_field(pq.DiagnosticField.SQLSTATE):
                            sqlstates[key.fd] = sqlstate
                            message = result.error_field(pq.DiagnosticField.MESSAGE_PRIMARY)
                            self.error_counts[f"{sqlstate.decode()} {message.decode()}"] += 1
                        continue
                    if (sqlstate := sqlstates.pop(key.fd, None)) is None:
                        self.commit_times.append(time.monotonic() - start_time)
                    if sqlstate in RETRYABLE_SQLSTATES:
                        connection.send_query(sql)
                    break


@contextlib.contextmanager
def measure_latencies(connection, sql):
    """Runs `sql` every 20 ms. Yields the list that receives each (seconds, error or None)."""
    samples, is_stopped = [], threading.Event()

    def run_statements():
        while not is_stopped.wait(0.02):
            start_time, error = time.monotonic(), None
            try:
                connection.execute(sql)
            except psycopg.Error as caught_error:
                error = f"{caught_error.sqlstate} {caught_error}"
            samples.append((time.monotonic() - start_time, error))

    thread = threading.Thread(target=run_statements)
    thread.start()
    try:
        yield samples
    finally:
        is_stopped.set()
        thread.join()
