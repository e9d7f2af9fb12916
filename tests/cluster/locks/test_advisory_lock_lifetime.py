"""An advisory lock is granted in the order of its requests, and ends when PostgreSQL's does."""

import signal

from local_cluster import wait_until
from support import SUCCESS, fetch_value, start_call, try_statement

KEYS = range(1, 7)  # They select both sites.


def is_free(connection, key, suffix=""):
    return fetch_value(connection, f"SELECT pg_try_advisory_xact_lock{suffix}({key})")


def test_subtransaction_releases_only_its_transaction_locks(start_cluster):
    cluster = start_cluster(2)
    holder, other = cluster.connect(1), cluster.connect(2)
    holder.execute("BEGIN; SELECT pg_advisory_xact_lock(1); SAVEPOINT first")
    holder.execute("SELECT pg_advisory_xact_lock(1), pg_advisory_xact_lock(2), pg_advisory_lock(3)")
    holder.execute("ROLLBACK TO first")
    assert [is_free(other, key) for key in (1, 2, 3)] == [False, True, False]

    holder.execute("SELECT pg_advisory_xact_lock(2); SAVEPOINT second")
    assert try_statement(holder, "SELECT pg_advisory_xact_lock(4); SELECT 1 / 0") == "22012"
    wait_until(lambda: is_free(other, 4), 5)
    assert not is_free(other, 2)

    holder.execute("ROLLBACK TO second")
    holder.execute("DO $$ BEGIN PERFORM pg_advisory_xact_lock(5); "
                   "BEGIN PERFORM pg_advisory_xact_lock(6); RAISE 'failure'; "
                   "EXCEPTION WHEN raise_exception THEN NULL; END; END $$")
    wait_until(lambda: is_free(other, 6), 5)
    assert not is_free(other, 5)


def test_waiter_precedes_later_requests_until_it_is_canceled(start_cluster):
    cluster = start_cluster(2)
    holder, waiter, other = cluster.connect(1), cluster.connect(2), cluster.connect(1)
    for key in KEYS:
        holder.execute(f"SELECT pg_advisory_lock_shared({key})")
        wait = start_call(try_statement, waiter, f"SELECT pg_advisory_lock({key})")
        wait_until(lambda: not is_free(other, key, "_shared"), 10)
        assert is_free(holder, key, "_shared")
        waiter.cancel()
        assert wait.result() == "57014"
        wait_until(lambda: is_free(other, key, "_shared"), 5)


def test_contended_lock_has_one_holder(start_cluster):
    cluster = start_cluster(2)
    holders = []

    def repeat_critical_section(connection):
        for key in KEYS:
            connection.execute(f"SELECT pg_advisory_lock({key})")
            holders.append(key)
            connection.execute("SELECT pg_sleep(0.01)")
            assert holders.count(key) == 1
            holders.remove(key)
            connection.execute(f"SELECT pg_advisory_unlock({key})")

    connections = [cluster.connect(1 + index % 2) for index in range(12)]
    for client in [start_call(repeat_critical_section, connection) for connection in connections]:
        client.result()


def test_commit_fails_after_deadline_has_released_lock(start_cluster):
    cluster = start_cluster()
    holder, other = cluster.connect(), cluster.connect()
    holder.execute("SET transaction_timeout = '3s'")
    holder.execute("BEGIN; SELECT pg_advisory_xact_lock(1), pg_advisory_lock(2)")
    wait_until(lambda: is_free(other, 1), 15)
    assert try_statement(holder, "COMMIT") == "40001"
    assert not is_free(other, 2)
    assert try_statement(holder, "SELECT pg_advisory_xact_lock(1)") == SUCCESS


def test_only_leases_of_failed_node_expire(start_cluster):
    cluster = start_cluster(2, is_manual=True)
    assert cluster.poll_query("CREATE TABLE items (id integer PRIMARY KEY)")
    survivor, failed, other = cluster.connect(1), cluster.connect(2), cluster.connect(1)
    for key in KEYS:
        survivor.execute(f"SELECT pg_advisory_lock({-key})")
        failed.execute(f"SELECT pg_advisory_lock({key})")
    cluster.stop_node(2, signal_number=signal.SIGKILL)
    cluster.start_node(2)
    assert cluster.poll_query("DROP TABLE items", timeout_s=30)

    assert not any(is_free(other, key) for key in KEYS)
    wait_until(lambda: all(is_free(other, key) for key in KEYS), 90)
    assert not any(is_free(other, -key) for key in KEYS)
