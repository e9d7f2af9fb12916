"""A condition on clock_timestamp() uses a time from after its statement's lock wait."""

import pytest

from support import BY_SITE, fetch_value, insert_series, start_call, wait_until

IS_VALID = "expires_at > clock_timestamp()"
RENEW = "UPDATE leases SET expires_at = clock_timestamp() + interval '1 hour'"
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
    (UPSERT.format(1, "site, id"), 0)]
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
    assert wait_until(lambda: future.done() or observer.execute(wait_query).rowcount, 20)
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


def test_deadline_test_of_plain_read_follows_lock_wait(start_cluster):
    cluster = start_cluster(2)
    revoker, waiter, observer = cluster.connect(2), cluster.connect(1), cluster.connect(2)
    create_leases(revoker, BY_SITE)
    # A transaction that has written reads under locks.
    waiter.execute("CREATE TABLE uses (id integer)")
    assert run_beside_revocation(revoker, waiter, observer, f"SELECT FROM leases WHERE {IS_VALID}",
                                 first_statement="INSERT INTO uses VALUES (1)") == 0


@pytest.mark.xfail(strict=False, raises=AssertionError,
                   reason="BUG-359: the preliminary round locks only the declared keys")
def test_deadline_test_of_upsert_by_secondary_key_follows_lock_wait(start_cluster):
    cluster = start_cluster(2)
    revoker, waiter, observer = cluster.connect(2), cluster.connect(1), cluster.connect(2)
    create_leases(revoker, BY_SITE)
    assert run_beside_revocation(revoker, waiter, observer, UPSERT.format(2, "site, owner")) == 0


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
