"""LISTEN and NOTIFY. test_generated_writes.py combines them with triggers and savepoints."""
import contextlib
import itertools
import threading

import psycopg
import pytest

from forced_recovery import create_wagons, force_recovery_after
from listener import Listener
from local_cluster import wait_until
from log_readers import follow_changes
from region_cluster import run_region_cluster
from regions import destroy_region, wait_for_takeover
from support import (BY_SITE, RETRYABLE_ABORTS, SUCCESS, assert_script_results, fetch_value,
                     start_call, try_statement)

SCRIPT = """
NOTIFY a, 'before LISTEN'
LISTEN a
LISTEN a
NOTIFY a
NOTIFY "A", 'another channel'
SELECT pg_notify('a', NULL), pg_notify('a', 'it''s \\ ü'), pg_notify('a', '')
SELECT pg_notify('a', (n % 3)::text) FROM generate_series(5, 1, -1) n
SELECT pg_notify(NULL, 'x')
SELECT pg_notify(repeat('c', 64), 'x')
SELECT pg_notify('a', repeat('p', 8000))
SELECT pg_notify('a', repeat('p', 7999))
NOTIFY a, 'failed batch'; SELECT 1 / 0
SELECT 1 / 0; NOTIFY a, 'skipped'
BEGIN
LISTEN b
NOTIFY b, 'same transaction'
SAVEPOINT step
UNLISTEN a
LISTEN c
NOTIFY a, 'rolled back'
NOTIFY b, 'same transaction'
ROLLBACK TO step
NOTIFY a, 'after savepoint'
NOTIFY c
COMMIT
BEGIN; UNLISTEN *; NOTIFY a, 'aborted'; ROLLBACK
NOTIFY b, 'still listening'
BEGIN; NOTIFY b, 'unheard'; UNLISTEN b; UNLISTEN a; LISTEN a; NOTIFY a, 'heard'; COMMIT
DO $$ BEGIN NOTIFY a; BEGIN NOTIFY a, 'lost'; RAISE 'x'; EXCEPTION WHEN OTHERS THEN END; END $$
CREATE FUNCTION announce(text) RETURNS void LANGUAGE sql AS 'NOTIFY a; SELECT pg_notify(''a'', $1)'
SELECT announce('routine'); DROP FUNCTION announce
EXPLAIN (COSTS OFF) NOTIFY a
DISCARD ALL
NOTIFY a, 'after DISCARD'
"""


def test_session_gets_its_own_notifications_as_in_postgresql(connections):
    transcripts = []
    for connection in connections:
        listener = Listener(connection)
        process_id = fetch_value(connection, "SELECT pg_backend_pid()")
        transcripts.append([])
        for statement in SCRIPT.strip().splitlines():
            result = connection.pgconn.exec_(statement.encode())
            listener.read_until(lambda: True)
            transcripts[-1].append(
                (statement, result.command_status, result.nfields,
                 result.error_field(psycopg.pq.DiagnosticField.SQLSTATE),
                 [(*text, sender == process_id) for *text, sender in listener.received]))
            listener.received.clear()
    assert transcripts[0] == transcripts[1]


def test_listeners_of_every_site_get_committed_notifications(cluster, table_name):
    sender = cluster.connect(2)
    sender.execute(f"CREATE TABLE {table_name} (site integer, id integer) {BY_SITE}")
    sender.execute("NOTIFY events, 'early'")
    listeners = [Listener(cluster.connect(site, node), "events")
                 for site, node in ((1, 1), (2, 2), (3, 3), (3, 3))]
    listeners[0].connection.execute("BEGIN")
    sender.execute(f"BEGIN; INSERT INTO {table_name} VALUES (3, 1); NOTIFY events, 'first'")
    # Another sender neither waits for the open transaction, nor is overtaken by it.
    cluster.connect(2).execute("NOTIFY events, 'second'")
    sender.execute("COMMIT")
    listeners[1].read_until(lambda: len(listeners[1].received) == 2)
    assert fetch_value(listeners[1].connection, f"SELECT count(*) FROM {table_name}") == 1
    listeners[0].connection.execute("SELECT 1")
    assert listeners[0].received == []
    listeners[0].connection.execute("COMMIT")
    for listener in listeners:
        assert listener.take_payloads(sender) == ["second", "first"]
        listener.connection.close()


def test_notification_adds_no_round_trip_and_no_change(start_cluster):
    cluster = start_cluster(2, rtt_ms="20:20", uses_driver_defaults=True)
    connection = cluster.connect()
    connection.execute(f"CREATE TABLE jobs (site integer, id integer) {BY_SITE}")
    listener = Listener(cluster.connect(2), "events")
    with follow_changes(cluster) as feed:
        connection.execute("NOTIFY events, 'alone'")
        connection.execute("INSERT INTO jobs VALUES (2, 1); NOTIFY events, 'batch'")
        assert len(feed.read_changes()) == 1
    assert fetch_value(connection, "SELECT sum(round_trips) FROM pg_stat_statements "
                                   "WHERE query ~ '^(INSERT|NOTIFY)'") == 1
    assert listener.take_payloads(connection) == ["alone", "batch"]


def test_repeated_statement_notifies_once(start_cluster):
    cluster = start_cluster(2, uses_driver_defaults=True)
    cluster.execute("CREATE TABLE counters (site integer PRIMARY KEY, amount integer) "
                    "WITH (site_column = site, mirrored = true); "
                    "INSERT INTO counters VALUES (2, 0)")
    listener = Listener(cluster.connect(), "events")

    def increment(site):
        connection = cluster.connect(site)
        for _ in range(25):
            wait_until(lambda: try_statement(
                connection, "UPDATE counters SET amount = amount + 1 WHERE site = 2 "
                            "RETURNING pg_notify('events', amount::text)") == SUCCESS)

    for client in [start_call(increment, site) for site in (1, 1, 2, 2)]:
        client.result()
    listener.read_until(lambda: len(listener.received) >= 100)
    assert sorted(map(int, listener.take_payloads(cluster.connect(2)))) == list(range(1, 101))


@pytest.mark.parametrize("survival", [None, "standby"])
def test_failover_loses_and_repeats_nothing(start_cluster, survival):
    cluster = start_cluster(3 if survival else 2, 3, survival=survival)
    cluster.execute(f"CREATE TABLE jobs (site integer, id bigint) {BY_SITE}")
    leader = cluster.find_node("leader", 2)
    follower = cluster.find_node("follower", 2)
    listeners = [Listener(cluster.connect(1), "events"),
                 Listener(cluster.connect(2, follower), "events")]
    outcomes = [[], []]  # Of each client: the SQLSTATE of each transaction.
    is_done = threading.Event()

    def run_client(number, node):
        with contextlib.suppress(psycopg.OperationalError), cluster.connect(2, node) as connection:
            while not is_done.is_set() and not connection.closed:
                job_id = number << 32 | len(outcomes[number])
                outcomes[number].append(try_statement(
                    connection, f"INSERT INTO jobs VALUES ({job_id % 2 + 1}, {job_id}); "
                                f"NOTIFY events, '{job_id}'"))

    def wait_for_commits(codes):
        first = len(codes)
        wait_until(lambda: codes[first:].count(SUCCESS) > 20)

    clients = [start_call(run_client, *arguments) for arguments in enumerate((follower, leader))]
    try:
        wait_for_commits(outcomes[1])
        cluster.run_command("kill", site=2, node=leader)
        wait_for_commits(outcomes[0])
    finally:
        is_done.set()
    for client in clients:
        client.result()
    stored = sorted(job_id for job_id, in cluster.poll_query("SELECT id FROM jobs", timeout_s=60))
    for number, codes in enumerate(outcomes):
        for index, code in enumerate(codes):
            if code in (SUCCESS, *RETRYABLE_ABORTS):
                assert (number << 32 | index in stored) == (code == SUCCESS)
    for listener in listeners:
        received = map(int, listener.take_payloads(cluster.connect(2, follower)))
        assert sorted(received, key=lambda job_id: job_id >> 32) == stored


def test_listener_outlasts_a_partition(start_cluster):
    cluster = start_cluster(2)
    listener = Listener(cluster.connect(1), "events")
    sender = cluster.connect(2)
    cluster.run_command("partition", site=2)
    sender.execute("NOTIFY events, 'delayed'")
    late_listener = Listener(cluster.connect(1), "events")
    cluster.run_command("heal")
    assert listener.take_payloads(sender) == ["delayed"]
    assert late_listener.take_payloads(sender) in ([], ["delayed"])


def assert_connection_ends(listener, code):
    codes = []
    listener.connection.add_notice_handler(lambda notice: codes.append(notice.sqlstate))
    with pytest.raises(psycopg.OperationalError):
        listener.read_until(lambda: False)
    assert codes == [code]


def test_lost_log_ends_the_connections_of_listeners(start_cluster):
    cluster, connection = create_wagons(start_cluster)
    listener = Listener(cluster.connect(1), "events")
    with force_recovery_after(cluster, is_lost=True) as leader:
        assert listener.take_payloads(cluster.connect(2, leader)) == []
    assert_connection_ends(listener, "08006")
    assert Listener(connection, "events").take_payloads(cluster.connect(2)) == []


def test_takeover_loses_and_repeats_nothing(start_cluster):
    cluster = start_cluster(3, 1, rtt_ms="40:60", survival="standby")
    cluster.execute(f"CREATE TABLE jobs (site integer, id bigint) {BY_SITE}")
    cluster.wait_until_protected()
    remote, local = (Listener(cluster.connect(site), "events") for site in (1, 2))

    def run_client(number):
        with contextlib.suppress(psycopg.OperationalError), cluster.connect(2) as connection:
            job_ids = itertools.count(number << 32)
            while not connection.closed:
                job_id = next(job_ids)
                try_statement(connection,
                              f"INSERT INTO jobs VALUES (2, {job_id}); NOTIFY events, '{job_id}'")

    clients = [start_call(run_client, number) for number in range(8)]
    try:
        remote.read_until(lambda: len(remote.received) > 50)
        cluster.run_command("partition", "--region=2")
        leader = wait_for_takeover(cluster, 2, 2)
    finally:
        destroy_region(cluster, 2)
    for client in clients:
        client.result()
    stored = [str(job_id) for job_id, in cluster.poll_query("SELECT id FROM jobs", timeout_s=60)]
    assert sorted(remote.take_payloads(cluster.connect(2, leader["node"]))) == sorted(stored)
    with pytest.raises(psycopg.OperationalError):
        local.read_until(lambda: False)
    assert len(set(local.list_payloads()) & set(stored)) == len(local.received)


def test_listener_outlasts_a_failback_to_a_rebuilt_node():
    """The new leader has installed a snapshot that is newer than the listener's position."""
    with run_region_cluster([[1, 2], [2, 3], [3, 1]]) as cluster:
        listener = Listener(cluster.connect(3), "events")
        for number in range(2):
            cluster.kill_nodes([(1, 1)])
            cluster.insert_items(number, site=2)
            cluster.start_node(1, 1)
            cluster.run_topology("move-site", "--site=1", "--region=1")
            cluster.wait_until_protected()
            assert listener.take_payloads(cluster.connect(1)) == []


def test_limits(start_cluster):
    cluster = start_cluster(2)
    sender = cluster.connect(2)
    assert_script_results(sender, """
SELECT count(pg_notify('events', lpad(n::text, 7000))) FROM generate_series(1, 2000) n
-- expected: ERROR 54000
BEGIN READ ONLY; NOTIFY events
-- expected: ERROR 25006
ROLLBACK
""")
    reader, blocked, distant = (Listener(cluster.connect(site), "events") for site in (2, 2, 1))
    blocked.connection.execute("BEGIN")
    cluster.run_command("partition", site=1)
    for count in range(1000, 6001, 1000):
        sender.execute("SELECT pg_notify('events', lpad(n::text, 7000)) "
                       "FROM generate_series(1, 1000) n")
        reader.read_until(lambda: len(reader.received) == count)
    cluster.run_command("heal")
    assert_connection_ends(distant, "08006")
    blocked.connection.pgconn.send_query(b"ROLLBACK")
    blocked.connection.pgconn.get_result()
    blocked.connection.pgconn.get_result()
    assert_connection_ends(blocked, "54000")
    assert len(blocked.received) > 4000
