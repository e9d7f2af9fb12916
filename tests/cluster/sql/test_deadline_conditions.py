"""A condition on clock_timestamp() uses a time from after its statement's lock wait."""

import subprocess
import time
from contextlib import suppress

import psycopg
import pytest

from local_cluster import poll_until
from shifted_clock import CLOCK_SOURCE
from support import BY_SITE, fetch_value, insert_series, start_call

IS_VALID = "expires_at > clock_timestamp()"
LATER = "clock_timestamp() + interval '1 hour'"
RENEW = f"UPDATE leases SET expires_at = {LATER}"
UPSERT = ("INSERT INTO leases VALUES (2, {}, 'a', now()) ON CONFLICT ({}) "
          "DO UPDATE SET expires_at = now() + interval '1 hour' WHERE leases." + IS_VALID)
KEY = "site = 2 AND id = 1"
# Each statement has its row count after the revocation.
STATEMENTS = [
    (f"{RENEW} WHERE {KEY} AND {IS_VALID}", 0),
    (f"{RENEW} WHERE owner = 'a' AND {IS_VALID}", 0),
    (f"{RENEW} WHERE {IS_VALID} RETURNING id", 0),
    (f"UPDATE leases SET use_count = use_count + 1 WHERE {KEY} AND {IS_VALID}", 0),
    (f"DELETE FROM leases WHERE NOT {IS_VALID}", 1),
    (f"SELECT FROM leases WHERE {KEY} AND {IS_VALID} FOR UPDATE", 0),
    (f"SELECT FROM leases WHERE {IS_VALID} ORDER BY site, id LIMIT 1 FOR SHARE", 0),
    (f"SELECT FROM generate_series(1, 3) n, LATERAL (SELECT FROM leases WHERE site = 2 AND id = n "
     f"AND {IS_VALID} LIMIT 1 FOR UPDATE) valid", 0),
    (UPSERT.format(1, "site, id"), 0),
    (UPSERT.format(2, "site, owner"), 0)]
MIRRORED = "WITH (site_column = 'site', mirrored = true)"


def create_leases(connection, options):
    connection.execute(
        "CREATE TABLE leases (site integer, id integer, owner text, expires_at timestamptz, "
        f"use_count integer DEFAULT 0, PRIMARY KEY (site, id)) {options};"
        "CREATE UNIQUE INDEX ON leases (site, owner)")


def run_beside_revocation(revoker, waiter, observer, statement,
                          wait_query="SELECT FROM interlock_lock_waits", first_statement=""):
    """Returns the row count of `statement`, which waits while `revoker` ends the lease."""
    revoker.execute("SET lock_timeout = '20s'; DELETE FROM leases; "
                    "INSERT INTO leases VALUES (2, 1, 'a', now() + interval '1 hour')")
    revoker.execute("BEGIN; UPDATE leases SET expires_at = expires_at + interval '1 s' "
                    f"WHERE {KEY}")
    waiter.execute(f"BEGIN; SET LOCAL lock_timeout = '20s'; {first_statement}")
    future = start_call(waiter.execute, statement)
    assert poll_until(lambda: future.done() or observer.execute(wait_query).rowcount, 20)
    revoker.execute(f"UPDATE leases SET expires_at = clock_timestamp() WHERE {KEY}; COMMIT")
    row_count = future.result().rowcount
    waiter.execute("COMMIT")
    return row_count


@pytest.mark.parametrize("options", [BY_SITE, MIRRORED, "WITH (replicated = true)"])
def test_deadline_test_follows_lock_wait(start_cluster, options):
    cluster = start_cluster(2)
    revoker, waiter, observer = cluster.connect(2), cluster.connect(1), cluster.connect(2)
    create_leases(revoker, options)
    revoker.execute("SET interlock.speculation = off")  # So that it holds its lock before COMMIT.
    row_counts = [
        (statement, run_beside_revocation(revoker, waiter, observer, statement))
        for statement, _ in STATEMENTS]
    assert row_counts == STATEMENTS


@pytest.mark.parametrize("options", [BY_SITE, "WITH (replicated = true)"])
def test_clock_of_routine_follows_lock_wait(start_cluster, options):
    cluster = start_cluster(2)
    revoker, waiter, observer = cluster.connect(2), cluster.connect(1), cluster.connect(2)
    create_leases(revoker, options)
    revoker.execute("CREATE FUNCTION get_time() RETURNS timestamptz LANGUAGE plpgsql "
                    "AS 'BEGIN RETURN clock_timestamp(); END'")
    for lock, clock_read in [
            (f"PERFORM FROM leases WHERE {KEY} FOR UPDATE", "checked_at := clock_timestamp()"),
            (f"UPDATE leases SET expires_at = expires_at WHERE {KEY}", "checked_at := get_time()"),
            ("INSERT INTO leases VALUES (2, 1, 'a', now()) ON CONFLICT (site, id) "
             "DO UPDATE SET expires_at = leases.expires_at",
             "SELECT clock_timestamp() INTO checked_at")]:
        revoker.execute(f"""
            CREATE OR REPLACE FUNCTION list_valid_leases() RETURNS SETOF integer LANGUAGE plpgsql
            AS $$ DECLARE checked_at timestamptz; BEGIN {lock}; {clock_read};
                RETURN QUERY SELECT id FROM leases WHERE {KEY} AND expires_at > checked_at; END $$
            """)
        statement = "SELECT list_valid_leases()"
        assert run_beside_revocation(revoker, waiter, observer, statement) == 0, lock


@pytest.mark.parametrize("options", [BY_SITE, MIRRORED])
def test_saved_clock_follows_lock_wait_of_earlier_statement(start_cluster, options):
    cluster = start_cluster(2)
    revoker, waiter, observer = cluster.connect(2), cluster.connect(1), cluster.connect(2)
    create_leases(revoker, options)
    lock = f"SELECT id FROM leases WHERE {KEY} FOR UPDATE"
    use = f"UPDATE leases SET use_count = 1 WHERE {KEY} AND expires_at > checked_at"
    revoker.execute(f"""
        CREATE FUNCTION use_lease() RETURNS void LANGUAGE plpgsql AS $$
        DECLARE checked_at timestamptz := clock_timestamp(); BEGIN {use}; END $$;
        CREATE FUNCTION use_lease_at(checked_at timestamptz) RETURNS void LANGUAGE sql
        AS '{use}';
        CREATE FUNCTION get_locked_time() RETURNS timestamptz LANGUAGE sql
        AS 'UPDATE leases SET expires_at = expires_at WHERE {KEY}; SELECT clock_timestamp()';
        CREATE FUNCTION get_protected_time() RETURNS timestamptz LANGUAGE plpgsql AS $$
        BEGIN RETURN clock_timestamp(); EXCEPTION WHEN OTHERS THEN RETURN NULL; END $$""")
    revoker.execute("SET interlock.speculation = off")

    def make_block(steps):
        return f"DO $$ DECLARE checked_at timestamptz; BEGIN {steps}; {use}; END $$"

    for statement in [
            f"{lock}; SELECT use_lease()",
            f"{lock}; SELECT use_lease_at(clock_timestamp())",
            f"{lock}; SELECT use_lease_at(get_protected_time())",
            "SELECT use_lease_at(get_locked_time())",
            make_block(f"PERFORM FROM leases WHERE {KEY} FOR UPDATE; "
                       "checked_at := clock_timestamp()"),
            make_block("SELECT clock_timestamp() INTO checked_at "
                       f"FROM leases WHERE {KEY} FOR UPDATE"),
            make_block(f"UPDATE leases SET expires_at = expires_at WHERE {KEY} "
                       "RETURNING clock_timestamp() INTO checked_at")]:
        try:
            run_beside_revocation(revoker, waiter, observer, statement)
        except psycopg.errors.SerializationFailure:
            assert options == MIRRORED  # A mirror that lacked the revocation answered the UPDATE.
            waiter.rollback()
        assert fetch_value(observer, "SELECT use_count FROM leases") == 0, statement


def test_only_an_observed_clock_locks_speculated_writes(start_cluster):
    cluster = start_cluster(2)
    connection, observer = cluster.connect(1), cluster.connect(2)
    create_leases(observer, MIRRORED)
    observer.execute("""
        CREATE FUNCTION stamp_lease() RETURNS trigger LANGUAGE plpgsql
        AS 'BEGIN NEW.expires_at := clock_timestamp(); RETURN NEW; END';
        CREATE TRIGGER stamp BEFORE UPDATE ON leases FOR EACH ROW EXECUTE FUNCTION stamp_lease();
        INSERT INTO leases VALUES (2, 1, 'a', now())""")

    def is_row_locked():
        return not observer.execute(
            f"SELECT FROM leases WHERE {KEY} FOR UPDATE SKIP LOCKED").rowcount

    def run_unlocked_writes():
        connection.rollback()
        connection.execute(f"BEGIN; UPDATE leases SET use_count = 1 WHERE {KEY}")
        connection.execute("INSERT INTO leases VALUES (2, 2, 'b', clock_timestamp())")
        return not is_row_locked()

    assert poll_until(run_unlocked_writes, 20)  # Once the mirror is ready.
    connection.execute("SELECT clock_timestamp()")
    assert is_row_locked()


@pytest.mark.parametrize("options", [BY_SITE, MIRRORED, "WITH (replicated = true)"])
@pytest.mark.parametrize("columns", ["expires_at", "site, expires_at", "owner, expires_at"])
def test_index_bound_follows_lock_wait(start_cluster, options, columns):
    cluster = start_cluster(2)
    revoker, waiter, observer = cluster.connect(2), cluster.connect(1), cluster.connect(2)
    create_leases(revoker, options)
    revoker.execute(f"DROP INDEX leases_site_owner_idx; CREATE INDEX ON leases ({columns})")
    revoker.execute("SET interlock.speculation = off")
    condition = f"site = 2 AND owner = 'a' AND {IS_VALID}"
    for statement in [f"{RENEW} WHERE {condition}",
                      f"UPDATE leases SET use_count = use_count + 1 WHERE {condition}",
                      f"DELETE FROM leases WHERE {condition}",
                      f"SELECT FROM leases WHERE {condition} FOR UPDATE"]:
        assert run_beside_revocation(revoker, waiter, observer, statement) == 0, statement


@pytest.mark.parametrize("options", [BY_SITE, MIRRORED, "WITH (replicated = true)"])
def test_deadline_test_in_assignment_follows_lock_wait(start_cluster, options):
    cluster = start_cluster(2)
    revoker, waiter, observer = cluster.connect(2), cluster.connect(1), cluster.connect(2)
    create_leases(revoker, options)
    revoker.execute(f"CREATE TABLE users (site integer PRIMARY KEY) {options}")
    revoker.execute("SET interlock.speculation = off; INSERT INTO users VALUES (2)")
    renewal = f"expires_at = CASE WHEN leases.{IS_VALID} THEN {LATER} ELSE leases.expires_at END"
    for statement in [
            f"UPDATE leases SET {renewal} WHERE {KEY}",
            f"UPDATE leases SET {renewal}",
            f"UPDATE leases SET {renewal} FROM users WHERE users.site = 2 AND leases.site = 2",
            "UPDATE leases SET use_count = (greatest(expires_at, clock_timestamp()) = "
            f"expires_at)::integer WHERE {KEY}",
            "UPDATE leases SET use_count = greatest(0, ceil(extract(epoch FROM "
            f"expires_at - clock_timestamp()))) WHERE {KEY}",
            "INSERT INTO leases VALUES (2, 1, 'a', now()) "
            f"ON CONFLICT (site, id) DO UPDATE SET {renewal}"]:
        try:
            assert run_beside_revocation(revoker, waiter, observer, statement) == 1
        except psycopg.errors.SerializationFailure:
            # A mirror can answer the read of a join, which COMMIT then validates.
            assert options == MIRRORED and "FROM users" in statement
            waiter.rollback()
        assert fetch_value(
            revoker, "SELECT expires_at <= now() AND use_count = 0 FROM leases"), statement


def test_only_comparison_in_assignment_prevents_speculation(start_cluster):
    connection = start_cluster(2).connect(1)
    create_leases(connection, MIRRORED)
    for value, expected in [("clock_timestamp()", False),
                            ("coalesce(expires_at, clock_timestamp())", False),
                            ("clock_timestamp() + use_count * interval '1 s'", False),
                            ("CASE WHEN use_count > 0 THEN clock_timestamp() END", False),
                            ("greatest(expires_at, clock_timestamp())", True)]:
        # COMMIT cannot join the round of a write whose rows the gateway still uses.
        plan = connection.execute(
            f"EXPLAIN WITH renewed AS (UPDATE leases SET expires_at = {value} WHERE {KEY} "
            "RETURNING id) SELECT id + 1 FROM renewed")
        lines = [line for line, in plan]
        assert (lines[0] == "Round 1 (WAN)") == expected, lines


@pytest.mark.parametrize("clause", ["NOWAIT", "SKIP LOCKED"])
def test_deadline_test_without_lock_wait_follows_network_delay(start_cluster, clause):
    cluster = start_cluster(2, rtt_ms="200:200")
    revoker, reader = cluster.connect(2), cluster.connect(1)
    create_leases(revoker, BY_SITE)
    revoker.execute("SET lock_timeout = '20s'; "
                    "INSERT INTO leases VALUES (2, 1, 'a', now() + interval '1 hour')")
    statement = f"SELECT use_count FROM leases WHERE {IS_VALID} FOR UPDATE {clause}"
    assert reader.execute(statement).fetchall() == [(0,)]
    revoker.execute("SELECT FROM leases FOR UPDATE")  # It waits for the reader's locks to end.
    future = start_call(reader.execute, statement)
    time.sleep(0.04)  # The request is probably in flight. Every order must pass.
    revoker.execute(f"UPDATE leases SET expires_at = clock_timestamp(), use_count = 1 WHERE {KEY}")
    with suppress(psycopg.errors.LockNotAvailable):
        assert future.result().fetchall() != [(1,)]


def test_skip_locked_with_deadline_test_locks_only_its_result(start_cluster):
    cluster = start_cluster(2)
    first, second = cluster.connect(1), cluster.connect(2)
    create_leases(first, BY_SITE)
    first.execute("CREATE INDEX ON leases (site, expires_at)")
    insert_series(first, "leases", "2, n, n, now() + (n - 2.5) * interval '1 hour'", 5)
    # It waits for the locks of the INSERT to end.
    second.execute("SET lock_timeout = '20s'; SELECT FROM leases FOR UPDATE")
    first.execute("BEGIN")
    second.execute("BEGIN")
    for condition, expected in [(IS_VALID, [3, 4]), ("expires_at <= clock_timestamp()", [1, 2])]:
        claim = (f"SELECT id FROM leases WHERE site = 2 AND {condition} "
                 "ORDER BY expires_at LIMIT 1 FOR UPDATE SKIP LOCKED")
        assert [fetch_value(first, claim), fetch_value(second, claim)] == expected


def test_skip_locked_evaluates_a_deadline_test_once(start_cluster):
    connection = start_cluster(2).connect(2)
    create_leases(connection, BY_SITE)
    insert_series(connection, "leases", "2, n, n, now() + interval '1 hour'", 2000)
    connection.execute("SET lock_timeout = '20s'; SELECT FROM leases FOR UPDATE")
    # The standard deviation is 22 rows. Two evaluations would return 500.
    assert 800 < connection.execute(f"SELECT FROM leases WHERE {IS_VALID} + random() * interval "
                                    "'2 hours' FOR UPDATE SKIP LOCKED").rowcount < 1200


@pytest.mark.parametrize("query", [
    "SELECT ({}) FROM generate_series(1, 2) sites (site)",
    "SELECT first.id FROM generate_series(1, 2) sites (site), LATERAL ({}) first"])
def test_correlated_subquery_with_an_index_bound_ends(start_cluster, query):
    connection = start_cluster(2).connect()
    create_leases(connection, BY_SITE)
    connection.execute("CREATE INDEX ON leases (site, expires_at)")
    insert_series(connection, "leases", "n % 2 + 1, n, n, now() + (n - 2.5) * interval '1 hour'", 6)
    assert sorted(connection.execute(query.format(
        f"SELECT id FROM leases WHERE site = sites.site AND {IS_VALID} ORDER BY expires_at LIMIT 1"
    ))) == [(3,), (4,)]


def test_correlated_claim_with_gateway_condition_ends(start_cluster):
    cluster = start_cluster()
    connection, other = cluster.connect(), cluster.connect()
    connection.execute("""
        CREATE TABLE queues AS SELECT generate_series(1, 2) AS id;
        CREATE TABLE jobs (id integer PRIMARY KEY, queue_id integer);
        INSERT INTO jobs SELECT n, 1 + n % 2 FROM generate_series(1, 8) n""")
    other.execute("SET lock_timeout = '20s'; SELECT FROM jobs FOR UPDATE")
    claim = ("SELECT id FROM jobs WHERE queue_id = queues.id AND "
             "clock_timestamp()::text <> id::text ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED")
    for client, query, expected in [
            (connection, f"SELECT job.id FROM queues, LATERAL ({claim}) job", [(1,), (2,)]),
            (other, f"SELECT ({claim}) FROM queues", [(3,), (4,)])]:
        client.execute("BEGIN; SET statement_timeout = '20s'")
        assert sorted(client.execute(query).fetchall()) == expected


@pytest.mark.parametrize("condition", ["expires_at >= clock_timestamp()::date", IS_VALID])
def test_correlated_subquery_with_a_clock_bound_shares_its_rounds(start_cluster, condition):
    """A round for each outer row takes longer than the deadline."""
    connection = start_cluster(2, rtt_ms="80:80").connect()
    create_leases(connection, BY_SITE)
    connection.execute("CREATE INDEX ON leases (site, use_count, expires_at)")
    insert_series(connection, "leases", "2, n, n, now() + interval '2 days', n", 400)
    assert fetch_value(connection, f"""
        SELECT count(*) FROM generate_series(1, 400) counts (use_count), LATERAL (
          SELECT id FROM leases WHERE site = 2 AND use_count = counts.use_count
          AND {condition} ORDER BY expires_at LIMIT 1) first""") == 400


@pytest.mark.parametrize("options", [BY_SITE, MIRRORED])
def test_deadline_test_of_plain_read_follows_lock_wait(start_cluster, options):
    cluster = start_cluster(2)
    revoker, waiter, observer = cluster.connect(2), cluster.connect(1), cluster.connect(2)
    create_leases(revoker, options)
    revoker.execute("SET interlock.speculation = off")
    # A transaction that has written reads under locks.
    waiter.execute("CREATE TABLE uses (id integer)")
    assert run_beside_revocation(revoker, waiter, observer, f"SELECT FROM leases WHERE {IS_VALID}",
                                 first_statement="INSERT INTO uses VALUES (1)") == 0


def test_deadline_test_of_row_by_row_upsert_follows_lock_wait(start_cluster):
    cluster = start_cluster(2)
    revoker, waiter, observer = cluster.connect(2), cluster.connect(1), cluster.connect(2)
    create_leases(revoker, BY_SITE)
    revoker.execute("CREATE FUNCTION count_other_leases() RETURNS integer LANGUAGE sql "
                    "AS 'SELECT count(*)::integer FROM leases WHERE site = 1'")
    upsert = UPSERT.format(1, "site, id").replace(
        "VALUES (2, 1, 'a', now())",
        "SELECT 2, n, 'a', now(), count_other_leases() FROM generate_series(1, 1) n")
    assert run_beside_revocation(revoker, waiter, observer, upsert) == 0


@pytest.mark.parametrize("statement", ["DELETE FROM leases WHERE {}",
                                       "SELECT FROM leases WHERE {} FOR UPDATE"])
def test_upper_index_bound_follows_long_lock_wait(start_cluster, statement):
    """The revoked lease is beyond the keys that the gateway has computed."""
    cluster = start_cluster(2)
    revoker, waiter, observer = cluster.connect(2), cluster.connect(1), cluster.connect(2)
    create_leases(revoker, BY_SITE)
    revoker.execute("CREATE INDEX ON leases (site, expires_at)")
    insert_series(revoker, "leases", "2, n, n, now() + (1.5 - n) * interval '1 hour'", 2)
    revoker.execute("BEGIN; SET LOCAL lock_timeout = '20s'; "
                    "SELECT FROM leases WHERE site = 2 AND id = 2 FOR UPDATE")
    waiter.execute("SET lock_timeout = '20s'")
    future = start_call(waiter.execute,
                        statement.format("site = 2 AND expires_at <= clock_timestamp()"))
    assert poll_until(lambda: observer.execute("SELECT FROM interlock_lock_waits").rowcount, 20)
    time.sleep(0.6)  # The waiter's range ends 0.5 s after its start.
    revoker.execute(f"UPDATE leases SET expires_at = clock_timestamp() WHERE {KEY}; COMMIT")
    assert future.result().rowcount == 2


def test_lease_that_expires_during_a_lock_wait_is_not_renewed(start_cluster):
    """The holder sees that it has expired, and changes nothing."""
    cluster = start_cluster(2)
    holder, waiter, observer = cluster.connect(2), cluster.connect(1), cluster.connect(2)
    create_leases(holder, BY_SITE)
    holder.execute("INSERT INTO leases VALUES (2, 1, 'a', now() + interval '1 s')")
    holder.execute("BEGIN; SET LOCAL lock_timeout = '20s'; "
                   f"SELECT FROM leases WHERE {KEY} FOR UPDATE")
    waiter.execute("SET lock_timeout = '20s'")
    future = start_call(waiter.execute, f"{RENEW} WHERE site = 2 AND owner = 'a' AND {IS_VALID}")
    assert poll_until(lambda: observer.execute("SELECT FROM interlock_lock_waits").rowcount, 20)
    assert poll_until(lambda: fetch_value(holder, f"SELECT NOT {IS_VALID} FROM leases "
                                                  f"WHERE {KEY}"), 20)
    holder.execute("COMMIT")
    assert future.result().rowcount == 0


def test_time_does_not_decrease_after_a_site_whose_clock_is_ahead(start_cluster, tmp_path):
    library_path = tmp_path / "clock_offset.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-DCLOCK_OFFSET_S=70", "-x", "c", "-", "-o",
                    library_path], input=CLOCK_SOURCE, text=True, check=True)
    cluster = start_cluster(2, is_manual=True, is_started=False)
    cluster.create_node(1)
    cluster.command_prefix = ["env", f"LD_PRELOAD={library_path}"]
    cluster.create_node(2)
    assert poll_until(cluster.is_healthy, 30)
    assert cluster.poll_query("CREATE TABLE stamps (stamp timestamptz)")
    observer = cluster.connect(1)
    create_leases(observer, BY_SITE)
    observer.execute("INSERT INTO leases VALUES (2, 1, 'a', now() + interval '1 hour')")
    steps = (f"{RENEW} WHERE {KEY} AND {IS_VALID}; "
             "DELETE FROM stamps; INSERT INTO stamps VALUES (clock_timestamp());")
    renewal_time = "(SELECT expires_at - interval '1 hour' FROM leases)"
    for script in (steps, f"DO $$ BEGIN {steps} END $$"):
        with cluster.connect(1) as connection:
            connection.execute(f"SET lock_timeout = '20s'; {script}")
            assert fetch_value(connection, f"SELECT now() >= {renewal_time}"), script
        assert fetch_value(observer, f"SELECT stamp >= {renewal_time} FROM stamps"), script
        assert fetch_value(observer, f"SELECT {renewal_time} > now() + interval '30 s'"), script


def test_deadline_test_after_limit_follows_lock_wait(start_cluster):
    cluster = start_cluster(2)
    waiter, observer = cluster.connect(1), cluster.connect(2)
    revokers = {1: cluster.connect(2), 2: cluster.connect(2)}
    create_leases(observer, BY_SITE)
    insert_series(observer, "leases", "2, n, n, now() + interval '1 hour'", 2)
    for lease_id, revoker in revokers.items():
        revoker.execute(f"BEGIN; SELECT FROM leases WHERE site = 2 AND id = {lease_id} FOR UPDATE")
    waiter.execute("SET lock_timeout = '20s'")
    future = start_call(waiter.execute, f"SELECT FROM leases WHERE site = 2 AND {IS_VALID} "
                                        "ORDER BY id LIMIT 1 FOR UPDATE")
    for lease_id, revoker in revokers.items():
        assert poll_until(lambda: future.done() or observer.execute(
            "SELECT FROM interlock_lock_waits").rowcount, 20)
        revoker.execute("UPDATE leases SET expires_at = clock_timestamp() "
                        f"WHERE site = 2 AND id = {lease_id}; COMMIT")
    assert future.result().rowcount == 0


def test_postgresql_deadline_test_follows_lock_wait(postgresql):
    with (postgresql.connect() as revoker, postgresql.connect() as waiter,
          postgresql.connect() as observer):
        create_leases(revoker, "")
        wait_query = f"SELECT FROM pg_locks WHERE pid = {waiter.info.backend_pid} AND NOT granted"
        try:
            for statement, _ in filter(lambda case: case[1] == 0, STATEMENTS):
                assert run_beside_revocation(revoker, waiter, observer, statement, wait_query) == 0
        finally:
            revoker.execute("DROP TABLE leases")


def test_deadline_test_runs_each_write_once(start_cluster):
    connection = start_cluster(2).connect()
    create_leases(connection, BY_SITE)
    insert_series(connection, "leases", "n % 2 + 1, n, n, now() + interval '1 hour'", 3000)
    use = f"UPDATE leases SET use_count = use_count + 1 WHERE {IS_VALID}"
    assert connection.execute(use).rowcount == 3000
    connection.execute(f"""DO $$ DECLARE used integer; BEGIN
        {use} AND site = 2 AND id = 1 RETURNING id INTO STRICT used;
        {use} AND site = 2 AND id = 3;
        IF NOT FOUND THEN RAISE 'missing'; END IF; END $$""")
    assert fetch_value(connection, f"SELECT sum(use_count) FROM leases WHERE {IS_VALID}") == 3002
    assert connection.execute(f"DELETE FROM leases WHERE {IS_VALID}").rowcount == 3000
