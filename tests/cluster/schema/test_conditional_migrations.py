"""A conditional migration runs once, and commits beside other schema changes."""

import contextlib
import threading
import time

import psycopg
import pytest

from local_cluster import wait_until
from support import fetch_value, start_call, try_transaction

MIGRATION = ("CREATE TABLE IF NOT EXISTS fares (price integer)", "INSERT INTO fares VALUES (7)")


def migrate_once(connection, statements):
    """Returns False after a retryable abort."""
    connection.execute("SELECT pg_advisory_xact_lock(1)")
    has_table = fetch_value(connection, "SELECT to_regclass('fares') IS NOT NULL")
    return try_transaction(connection, *([] if has_table else statements), "COMMIT")


@pytest.mark.parametrize("statements", [MIGRATION, MIGRATION[1:]], ids=["change", "write"])
def test_migration_with_long_timeout_runs_once(start_cluster, statements):
    cluster = start_cluster()
    first, second = cluster.connect(), cluster.connect()
    first.execute("CREATE TABLE settings (name text)")
    second.execute("SET transaction_timeout = '10min'")
    second.execute("BEGIN")
    second.execute("TABLE settings")
    time.sleep(0.3)  # Its snapshot's timestamp is then fixed.
    first.execute("BEGIN")
    assert migrate_once(first, MIGRATION)
    if not migrate_once(second, statements):
        second.execute("BEGIN")
        assert migrate_once(second, statements)
    assert fetch_value(first, "SELECT count(*) FROM fares") == 1


def test_block_with_a_write_commits_beside_repeated_changes(start_cluster):
    cluster = start_cluster(2, rtt_ms="40:40")
    other, migrator = cluster.connect(), cluster.connect(2)
    other.execute("CREATE TABLE log (id integer); CREATE TABLE other ()")
    has_changed, is_stopped = threading.Event(), threading.Event()

    def repeat_changes():
        while not is_stopped.is_set():
            try_transaction(other, "ALTER TABLE other DROP IF EXISTS c, ADD c integer")
            has_changed.set()

    changes = start_call(repeat_changes)
    has_changed.wait()
    block = "DO $$BEGIN INSERT INTO log VALUES (1); CREATE TABLE fares (); END$$"
    try:
        wait_until(lambda: try_transaction(
            migrator, "BEGIN", "SELECT count(*) FROM log", block, "COMMIT"), 90)
    finally:
        is_stopped.set()
        changes.result()
    assert fetch_value(other, "SELECT count(*) FROM log") == 1


@pytest.mark.parametrize("change, is_in_block", [
    ("TRUNCATE log", False), ("ALTER TABLE log DROP IF EXISTS c, ADD c integer", True)])
def test_slow_copy_commits_beside_repeated_changes(start_cluster, change, is_in_block):
    cluster = start_cluster()
    migrator, loader = cluster.connect(), cluster.connect()
    migrator.execute("CREATE TABLE log (id integer)")

    def try_copy():
        """Each attempt's data outlasts a whole attempt of `change`."""
        try:
            with loader.transaction() if is_in_block else contextlib.nullcontext():
                with loader.cursor().copy("COPY log (id) FROM STDIN") as copy:
                    copy.write_row([1])
                    try_transaction(migrator, change)
                    copy.write_row([2])
        except (psycopg.errors.SerializationFailure, psycopg.errors.DeadlockDetected):
            return False
        return True

    wait_until(try_copy, 90)
    assert fetch_value(migrator, "SELECT array_agg(id ORDER BY id) FROM log") == [1, 2]
