"""Every acknowledged write survives the replacement of one node at a time, under load.

The nodes start with INTERLOCK_PREVIOUS_EXECUTABLE, a build of the previous release. Without it they
start with this build, and the test is a rolling restart."""
import collections
import dataclasses
import itertools
import os
import random
import threading
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from faults.injector import Injector
from local_cluster import EXECUTABLE, wait_until
from stored_releases import PREVIOUS_EXECUTABLE, wait_for_latest_version
from support import BY_SITE, RETRYABLE_ERRORS

ACCOUNT_COUNT = 60
BULK_ROW_COUNT = 1200  # Enough for an insert to lock a range of hidden keys.
COMMITS_PER_STEP = 5  # Of each client, between two restarts.
SCHEMA = [
    f"""CREATE TABLE accounts (site integer, id integer, balance bigint CHECK (balance > -1000000),
        updated_at timestamptz, PRIMARY KEY (site, id)) {BY_SITE}""",
    f"""CREATE TABLE transfers (site integer, id bigserial, token integer, state integer,
        PRIMARY KEY (site, id), UNIQUE (site, token)) {BY_SITE}""",
    "CREATE INDEX ON transfers (state)",
    "CREATE TABLE events (site integer, token integer, number integer)",
    "CREATE INDEX ON events (token)",
    f"""CREATE TABLE totals (site integer, id integer, amount bigint, PRIMARY KEY (site, id))
        {BY_SITE}""",
    f"""INSERT INTO accounts SELECT 1 + n % 3, n, 0, now()
        FROM generate_series(0, {ACCOUNT_COUNT - 1}) n""",
    """CREATE FUNCTION add_amount(account integer, amount integer) RETURNS void LANGUAGE plpgsql
       AS $$ BEGIN
         UPDATE accounts SET balance = balance + amount, updated_at = now()
           WHERE site = 1 + account % 3 AND id = account;
         IF NOT FOUND THEN RAISE 'no account %', account; END IF;
       END $$""",
]


@dataclasses.dataclass(frozen=True)
class Transfer:
    token: int
    source: int
    target: int
    event_count: int

    def list_statements(self):
        site, other_site = 1 + self.source % 3, 1 + self.target % 3
        return [
            f"""UPDATE accounts SET balance = balance - 1, updated_at = clock_timestamp()
                WHERE site = {site} AND id = {self.source}""",
            f"SELECT add_amount({self.target}, 1)",
            f"INSERT INTO transfers (site, token, state) VALUES ({site}, {self.token}, 0)",
            f"INSERT INTO events VALUES ({site}, {self.token}, 0), ({site}, {self.token}, -1)",
            f"""INSERT INTO events SELECT {other_site}, {self.token}, n
                FROM generate_series(1, {self.event_count}) n""",
            f"DELETE FROM events WHERE site = {site} AND token = {self.token} AND number = -1",
            f"UPDATE transfers SET state = 1 WHERE site = {site} AND token = {self.token}",
            f"""INSERT INTO totals VALUES ({other_site}, {self.target}, 1)
                ON CONFLICT (site, id) DO UPDATE SET amount = totals.amount + 1"""]


class Load:
    """One client for each node."""

    def __init__(self):
        self.tokens = itertools.count()
        self.acknowledged, self.unknown = [], []
        self.commit_counts = collections.Counter()  # By port.
        self.is_stopped = threading.Event()

    def run_client(self, parameters):
        generator = random.Random(parameters["port"] % 100)
        while not self.is_stopped.wait(0.05):
            try:
                connection = psycopg.connect(**parameters, autocommit=True)
            except psycopg.OperationalError:
                continue
            with connection:
                while not connection.closed and not self.is_stopped.is_set():
                    self.run_transfer(connection, generator)

    def run_transfer(self, connection, generator):
        transfer = Transfer(next(self.tokens), *generator.sample(range(ACCOUNT_COUNT), 2),
                            BULK_ROW_COUNT if generator.random() < 0.05 else 2)
        statements = transfer.list_statements()
        is_batch = generator.random() < 0.5
        port = connection.info.port
        try:
            for text in [";".join(statements)] if is_batch else ["BEGIN", *statements, "COMMIT"]:
                connection.execute(text)
        except psycopg.OperationalError as error:
            if error.sqlstate in (None, "40003", "57P01"):
                self.unknown.append(transfer)
            elif not isinstance(error, RETRYABLE_ERRORS):
                raise
            connection.close()
        else:
            self.acknowledged.append(transfer)
            self.commit_counts[port] += 1

    def wait_for_commits(self, clients):
        start_counts = self.commit_counts.copy()

        def has_progress():
            for client in clients.values():
                assert not client.done(), client.exception()
            return all(self.commit_counts[port] >= start_counts[port] + COMMITS_PER_STEP
                       for port in clients)
        wait_until(has_progress)


def check_tables(connection, load):
    def read_rows(query):
        return sorted(connection.execute(query).fetchall())

    stored_tokens = {token for token, in read_rows("SELECT token FROM transfers")}
    transfers = load.acknowledged + [
        transfer for transfer in load.unknown if transfer.token in stored_tokens]
    transfers.sort(key=lambda transfer: transfer.token)
    assert read_rows("SELECT token FROM transfers WHERE state = 1") == [
        (transfer.token,) for transfer in transfers]
    assert read_rows("SELECT count(*), count(DISTINCT id) FROM transfers") == [
        (len(transfers),) * 2]
    for condition in ("true", "token >= 0"):  # The latter reads the index.
        assert read_rows("SELECT token, count(*), count(DISTINCT number), min(number) FROM events "
                         f"WHERE {condition} GROUP BY token") == [
            (transfer.token, transfer.event_count + 1, transfer.event_count + 1, 0)
            for transfer in transfers]
    credits = collections.Counter(transfer.target for transfer in transfers)
    debits = collections.Counter(transfer.source for transfer in transfers)
    assert read_rows("SELECT id, amount FROM totals") == sorted(credits.items())
    assert read_rows("SELECT id, balance, updated_at <= now() FROM accounts") == [
        (account, credits[account] - debits[account], True) for account in range(ACCOUNT_COUNT)]


@pytest.mark.parametrize("is_mirrored", [False, True], ids=["locks", "mirrors"])
def test_acknowledged_writes_survive(start_cluster, is_mirrored):
    cluster = start_cluster(3, 3, rtt_ms="4:8", is_started=False, uses_driver_defaults=True)
    cluster.executable = PREVIOUS_EXECUTABLE
    cluster.start()
    for statement in SCHEMA:
        cluster.execute(statement)
    for table in ("accounts", "transfers", "events", "totals") if is_mirrored else ():
        cluster.execute(f"ALTER TABLE {table} SET (mirrored = true)")
    nodes = cluster.get_status()["nodes"]
    random.Random(int(os.environ.get("INTERLOCK_GENERATOR_SEED", 1))).shuffle(nodes)
    injector, load = Injector(cluster), Load()
    with ThreadPoolExecutor(len(nodes)) as executor:
        try:
            clients = {node["sql_port"]: executor.submit(
                load.run_client, cluster.get_connection_parameters(node["site"], node["node"]))
                for node in nodes}
            for node in nodes:
                load.wait_for_commits(clients)
                injector.upgrade_node(node)
            cluster.executable = EXECUTABLE
            for _ in range(3):
                load.wait_for_commits(clients)
        finally:
            load.is_stopped.set()
    for client in clients.values():
        client.result()
    print(f"{len(load.acknowledged)} acknowledged, {len(load.unknown)} unknown")
    wait_for_latest_version(cluster)
    cluster.execute("CREATE TYPE upgraded AS ENUM ()")
    for site in cluster.sites:
        with cluster.connect(site) as connection:
            check_tables(connection, load)
    cluster.kill_all_nodes()
    cluster.start()
    with cluster.connect() as connection:
        check_tables(connection, load)


def test_sequences_repeat_no_value_while_both_releases_move_them(start_cluster):
    cluster = start_cluster(2, is_started=False)
    cluster.executable = PREVIOUS_EXECUTABLE
    cluster.start()
    cluster.execute(f"CREATE SEQUENCE blocked; CREATE SEQUENCE single MAXVALUE 999999; "
                    f"CREATE TABLE tickets (site integer, id bigserial) {BY_SITE}")
    values = {name: [] for name in ("blocked", "single", "tickets_id_seq")}

    def execute_until_success(sql, site):
        def try_query():
            try:
                return cluster.execute(sql, site=site)
            except RETRYABLE_ERRORS:
                return None

        return [row[0] for row in wait_until(try_query)]

    def take_values(name):
        for site in cluster.sites:
            values[name] += execute_until_success(
                f"SELECT nextval('{name}') FROM generate_series(1, {20 * site})", site)

    def move_sequences(upgraded_sites):
        for name, site in itertools.product(values, cluster.sites):
            take_values(name)
            if site in upgraded_sites:
                [last] = execute_until_success(
                    f"SELECT setval('{name}', nextval('{name}') + 9)", site)
                values[name] += range(last - 9, last + 1)
                take_values(name)
            execute_until_success(f"SELECT setval('{name}', {max(values[name])})", site)

    move_sequences([])
    for node in sorted(cluster.get_nodes(), key=lambda each: each["site"]):
        Injector(cluster).upgrade_node(node)
        move_sequences(range(1, node["site"] + 1))
    cluster.executable = EXECUTABLE
    wait_for_latest_version(cluster)
    move_sequences(cluster.sites)
    for name, taken in values.items():
        assert len(set(taken)) == len(taken), name
