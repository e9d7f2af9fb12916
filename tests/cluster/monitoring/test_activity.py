"""Finding and ending sessions at any site, session timeouts, statement statistics and sizes."""
import contextlib
import json
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from psycopg import errors

from local_cluster import wait_until
from support import BY_SITE


@pytest.fixture
def table(cluster, table_name):
    cluster.execute(f"CREATE TABLE {table_name} (site integer PRIMARY KEY, amount integer) "
                    f"{BY_SITE}; INSERT INTO {table_name} VALUES (1, 0), (2, 0), (3, 0); "
                    f"GRANT ALL ON {table_name} TO PUBLIC")
    return table_name


@pytest.fixture
def connect_as(cluster, table_name):
    """A function that connects to a follower as the user NAME_TABLE, whom it creates first."""
    def connect(name, site, attributes="", **options):
        user = f"{name}_{table_name}"
        with contextlib.suppress(errors.DuplicateObject):
            cluster.execute(f"CREATE USER {user} PASSWORD 'secret' {attributes}")
        return stack.enter_context(contextlib.closing(cluster.connect(
            site, cluster.get_nodes(site)[1]["node"], user=user, password="secret", **options)))

    with contextlib.ExitStack() as stack:
        yield connect


def read_activity(observer, columns, connection):
    return observer.execute(f"SELECT {columns} FROM pg_stat_activity WHERE pid = %s",
                            [connection.info.backend_pid]).fetchone()


def test_blocker_at_another_site_is_shown_and_terminated(cluster, table, connect_as):
    holder = connect_as("holder", 2, application_name="billing")
    waiter = connect_as("waiter", 3, options="-c lock_timeout=20s")
    operator = connect_as("operator", 1, "IN ROLE pg_monitor, pg_signal_backend")
    holder_id, waiter_id = holder.info.backend_pid, waiter.info.backend_pid
    update = f"UPDATE {table} SET amount = 5 WHERE site = 1"
    holder.execute("BEGIN")
    holder.execute(update)
    with ThreadPoolExecutor() as executor:
        result = executor.submit(waiter.execute, f"DELETE FROM {table} WHERE site = 1 RETURNING *")
        wait_until(lambda: read_activity(operator, "state, wait_event_type, pg_blocking_pids(pid)",
                                         waiter) == ("active", "Lock", [holder_id]))
        assert read_activity(
            operator, "site, usename, application_name, client_addr::text LIKE '127.%%', "
            "client_port > 0, state, query, xact_start BETWEEN backend_start AND query_start",
            holder) == (2, f"holder_{table}", "billing", True, True, "idle in transaction", update,
                        True)
        assert operator.execute(
            "SELECT pid, granted, site, key FROM pg_locks JOIN pg_class ON oid = relation "
            "WHERE relname = %s AND locktype = 'tuple' ORDER BY granted", [table]).fetchall() == [
                (waiter_id, False, 1, "(1)"), (holder_id, True, 1, "(1)")]
        assert operator.execute("SELECT pg_terminate_backend(%s, 20000)", [holder_id]).fetchone()[0]
        assert result.result().fetchall() == [(1, 0)]
    assert read_activity(operator, "pid", holder) is None
    with pytest.raises(psycopg.OperationalError, match="due to administrator command"):
        holder.execute("COMMIT")
    assert cluster.execute("SELECT lock_waits, lock_wait_time > 0 FROM pg_stat_statements "
                           "WHERE usename = %s", [f"waiter_{table}"]) == [(1, True)]


@pytest.mark.parametrize("function, expected_error", [
    ("pg_cancel_backend", "due to user request"),
    ("pg_terminate_backend", "due to administrator command")])
def test_user_ends_a_running_statement_of_its_own(connect_as, function, expected_error):
    sleeper, other = connect_as("clerk", 2), connect_as("clerk", 3)
    with ThreadPoolExecutor() as executor:
        result = executor.submit(sleeper.execute, "SELECT pg_sleep(24)")
        wait_until(lambda: other.execute(
            f"SELECT {function}(pid) FROM pg_stat_activity WHERE usename = current_user "
            "AND state = 'active' AND pid <> pg_backend_pid()").fetchall() == [(True,)])
        with pytest.raises(psycopg.OperationalError, match=expected_error):
            result.result()


def test_user_neither_reads_nor_ends_the_sessions_of_others(cluster, table_name, connect_as):
    clerk, other = connect_as("clerk", 1), connect_as("other", 2)
    other.execute("SELECT 'private'")
    assert read_activity(clerk, "usename, query, client_addr, state", other) == (
        f"other_{table_name}", "<insufficient privilege>", None, None)
    assert clerk.execute("SELECT query, queryid FROM pg_stat_statements WHERE usename = %s",
                         [f"other_{table_name}"]).fetchall() == [("<insufficient privilege>", None)]
    operator = connect_as("operator", 3, "IN ROLE pg_signal_backend")
    with cluster.connect(2) as administrator:
        for sender, target in ((clerk, other), (operator, administrator)):
            for function in ("pg_cancel_backend", "pg_terminate_backend"):
                with pytest.raises(errors.InsufficientPrivilege):
                    sender.execute(f"SELECT {function}(%s)", [target.info.backend_pid])
        for process_id in (0, -1, 7, 21_000_000, 2**31 - 1):
            assert administrator.execute("SELECT pg_terminate_backend(%s), pg_blocking_pids(%s)",
                                         2 * [process_id]).fetchone() == (False, [])
        other.execute("ALTER USER current_user PASSWORD 'hunter2'")
        assert read_activity(administrator, "query", other) == (
            "ALTER USER current_user PASSWORD '********'",)
        assert "hunter2" not in str(cluster.execute("SELECT query FROM pg_stat_statements"))
    with pytest.raises(errors.InsufficientPrivilege):
        clerk.execute("SELECT pg_stat_statements_reset()")


def test_dead_node_is_skipped_with_a_warning(start_cluster):
    cluster = start_cluster(2, rtt_ms="4:8", uses_driver_defaults=True)
    cluster.execute("SELECT 1 AS marker", site=2)
    query = "SELECT count(*) FROM pg_stat_statements WHERE query LIKE '%marker'"
    assert cluster.execute(query) == [(1,)]
    cluster.execute("SELECT pg_stat_statements_reset()")
    assert cluster.execute(query) == [(0,)]
    cluster.run_command("kill", site=2)
    with cluster.connect() as connection:
        warnings = []
        connection.add_notice_handler(lambda notice: warnings.append(notice.message_primary))
        assert connection.execute("SELECT site FROM pg_stat_activity "
                                  "WHERE pid = pg_backend_pid()").fetchall() == [(1,)]
        assert "the sessions of site 2 node 1 were skipped: no answer" in warnings


@pytest.mark.parametrize("setting, expected_error", [
    ("idle_in_transaction_session_timeout", "idle-in-transaction timeout"),
    ("transaction_timeout", "deadline of 1000 ms")])
def test_timeout_frees_the_locks_of_an_idle_client(cluster, table, setting, expected_error):
    update = f"UPDATE {table} SET amount = amount * 2 + 1 WHERE site = 1 RETURNING amount"
    with (contextlib.closing(cluster.connect(2, options=f"-c {setting}=1s")) as holder,
          cluster.connect(2, options=f"-c {setting}=1s") as idle,
          cluster.connect(3, options="-c lock_timeout=12s") as waiter):
        holder.execute("BEGIN; " + update)
        assert waiter.execute(update).fetchone() == (1,)
        with pytest.raises(psycopg.DatabaseError, match=expected_error):
            holder.execute("COMMIT")
        assert idle.execute("SELECT 1").fetchone() == (1,)


def test_statistics_add_up_over_sites_and_protocols(cluster, table):
    update = f"UPDATE {table} SET amount = 1 WHERE site = "
    for site in cluster.sites:
        with cluster.connect(site) as connection:
            connection.execute(f"SELECT FROM {table}")  # It loads the catalog.
            connection.execute(update + "1 -- a comment")
            connection.execute(update + "%s", [1])
    with cluster.connect() as holder, cluster.connect(options="-c lock_timeout=10") as waiter:
        holder.execute(f"BEGIN; DELETE FROM {table}")
        with pytest.raises(errors.DeadlockDetected):
            waiter.execute(update + "1")
        assert read_activity(holder, "retries", waiter) == (1,)
    assert cluster.execute(
        "SELECT calls, rows, aborts, lock_timeouts, other_errors, "
        "min_exec_time < mean_exec_time AND mean_exec_time < max_exec_time "
        "FROM pg_stat_statements WHERE query LIKE %s", [f"UPDATE {table} SET amount = $_ %"]
    ) == [(7, 6, 1, 1, 0, True)]


def test_statistics_give_round_trips_and_their_causes(cluster, table, connect_as):
    connection = connect_as("clerk", 1)
    for _ in range(2):
        with connection.transaction():
            connection.execute(f"UPDATE {table} SET amount = 1 WHERE site = 1")
            connection.execute(f"UPDATE {table} AS remote SET amount = 1 WHERE site = 2")
    assert cluster.execute(
        "SELECT query, calls, round_trips, round_trip_causes FROM pg_stat_statements "
        "WHERE usename = %s ORDER BY query", [f"clerk_{table}"]) == [
            ("BEGIN", 2, 0, {}), ("COMMIT", 2, 2, {"commit": 2}),
            (f"UPDATE {table} AS remote SET amount = $1 WHERE site = $2", 2, 2,
             {"not_mirrored": 2}),
            (f"UPDATE {table} SET amount = $1 WHERE site = $2", 2, 0, {})]


def test_slow_statement_is_logged_without_its_values(cluster, table_name, connect_as):
    with pytest.raises(errors.InsufficientPrivilege):
        connect_as("clerk", 2).execute("SET log_min_duration_statement = 0")
    cluster.execute(f"ALTER USER clerk_{table_name} SET log_min_duration_statement = '50ms'")
    connection = connect_as("clerk", 2)
    connection.execute("SELECT pg_sleep(0.06),\n'private' AS \"name\"")
    node, = read_activity(connection, "node", connection)
    lines = (cluster.directory / f"site2-node{node}.log").read_text().splitlines()
    message, = [json.loads(line)["message"] for line in lines
                if table_name in line and "pg_sleep" in line]
    assert message.startswith("slow statement: duration_ms=")
    assert message.endswith('query=SELECT pg_sleep($1),\n$2 AS "name"')


def test_sizes_cover_every_site(cluster, table_name):
    cluster.execute(f"CREATE TABLE {table_name} (site integer, id integer, note text, "
                    f"PRIMARY KEY (site, id)) {BY_SITE}; CREATE INDEX ON {table_name} (id); "
                    f"INSERT INTO {table_name} SELECT 2 + n % 2, n, repeat('x', 1000) "
                    "FROM generate_series(1, 600) AS n")
    (table_bytes, index_bytes, total_bytes), = cluster.execute(
        "SELECT pg_table_size(relname::text), pg_indexes_size(oid), pg_total_relation_size(oid) "
        "FROM pg_class WHERE relname = %s", [table_name])
    assert 600_000 < table_bytes < 660_000 and 6_000 < index_bytes < 60_000
    assert total_bytes == table_bytes + index_bytes
    assert cluster.execute("SELECT site, row_count FROM interlock_table_sizes WHERE table_name = "
                           "%s ORDER BY site", [table_name]) == [(1, 0), (2, 300), (3, 300)]


def test_sizes_are_formatted_as_in_postgresql(cluster, postgresql):
    query = ("SELECT pg_size_pretty(bytes), pg_size_pretty(-bytes::numeric) FROM (SELECT "
             "(factor::bigint << shift) + step FROM unnest(ARRAY[10, 21, 20479]) AS factor, "
             "generate_series(0, 47) AS shift, generate_series(-1, 0) AS step) AS sizes (bytes) "
             "ORDER BY bytes")
    assert cluster.execute(query) == postgresql.execute(query)


@pytest.fixture
def aborted_client(cluster, table):
    """Yields (observer, client, abort). abort() makes the client's next attempt time out."""
    with (cluster.connect() as observer, contextlib.closing(cluster.connect()) as holder,
          contextlib.closing(cluster.connect(options="-c lock_timeout=10")) as client):
        def abort():
            holder.execute(f"BEGIN; SELECT FROM {table} WHERE site = 1 FOR UPDATE")
            client.execute("BEGIN")
            client.execute(f"SELECT FROM {table} WHERE site = 2")
            with pytest.raises(errors.DeadlockDetected):
                client.execute(f"DELETE FROM {table} WHERE site = 1")
            client.execute("ROLLBACK")
            holder.execute("ROLLBACK")

        abort()
        yield observer, client, abort


def test_retries_continue_after_a_long_backoff(aborted_client):
    observer, client, abort = aborted_client
    time.sleep(3.2)
    assert read_activity(observer, "retries", client) == (1,)
    abort()
    assert read_activity(observer, "retries", client) == (2,)


@pytest.mark.parametrize("script, expected_count", [
    ("BEGIN; SET LOCAL application_name = 'retry'; SELECT FROM {table} WHERE site = 3", 1),
    ("BEGIN; SELECT count(*) FROM {table}", 0),
    ("BEGIN; SELECT FROM {table} WHERE site = 2; ROLLBACK", 0),
    ("BEGIN; SELECT FROM {table} WHERE site = 2; SELECT 1 / 0", 0),
], ids=["retry", "other_statement", "rollback", "other_error"])
def test_retries_end_when_the_client_gives_up(aborted_client, table, script, expected_count):
    observer, client, _ = aborted_client
    with contextlib.suppress(errors.DivisionByZero):
        for statement in script.format(table=table).split("; "):
            client.execute(statement)
    assert read_activity(observer, "retries", client) == (expected_count,)


def test_writer_past_its_deadline_is_shown_as_aborted(cluster, table):
    with (cluster.connect() as observer,
          contextlib.closing(cluster.connect(options="-c transaction_timeout=3s")) as writer):
        def start_write():
            with contextlib.suppress(errors.SerializationFailure):
                return writer.execute(f"ROLLBACK; BEGIN; DELETE FROM {table} WHERE site = 1")

        wait_until(start_write)
        wait_until(lambda: read_activity(observer, "state", writer) ==
                   ("idle in transaction (aborted)",))
        with pytest.raises(errors.SerializationFailure):
            writer.execute("COMMIT")
