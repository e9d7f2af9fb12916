"""LOCK TABLE in a mode below SHARE must keep the table's definition from changing."""

import concurrent.futures
import subprocess
import time

import psycopg
import pytest

from local_cluster import poll_until, wait_until
from support import SUCCESS, fetch_value, start_call, try_statement

LOCK_NOTES = "LOCK TABLE notes IN ACCESS SHARE MODE"
LOCK_TIMEOUT = "40P01"


@pytest.mark.parametrize(("has_earlier_write", "has_mirror"),
                         [(True, False), (False, False), (True, True)],
                         ids=["control", "first_statement", "speculated"])
def test_row_exclusive_lock_blocks_drop_table(start_cluster, has_earlier_write, has_mirror):
    cluster = start_cluster(2)
    holder, other = cluster.connect(1), cluster.connect(2)
    holder.execute("CREATE TABLE jobs (id integer PRIMARY KEY);"
                   "CREATE TABLE events (id integer PRIMARY KEY)")
    if has_mirror:
        holder.execute("CREATE TABLE unrelated (site integer PRIMARY KEY) "
                       "WITH (site_column = 'site', mirrored = true)")
        wait_until(
            lambda: fetch_value(holder, "SELECT bool_and(is_ready) FROM interlock_mirrors"), 30)
        time.sleep(1)
    other.execute("SET lock_timeout = 300")
    holder.execute("BEGIN")
    if has_earlier_write:
        holder.execute("INSERT INTO events VALUES (1)")
    holder.execute("LOCK TABLE jobs IN ROW EXCLUSIVE MODE")
    is_dropped = try_statement(other, "DROP TABLE jobs") == SUCCESS
    assert (is_dropped, try_statement(holder, "INSERT INTO jobs VALUES (1)")) == (False, SUCCESS)


@pytest.mark.parametrize("event", ["none", "stale_read", "deadline", "failover"])
def test_lock_of_read_only_transaction_lasts_until_it_ends(start_cluster, event):
    cluster = start_cluster(2, 3 if event == "failover" else 1)
    holder = cluster.connect(1, cluster.find_node("follower") if event == "failover" else 1)
    other = cluster.connect(2, 1)
    holder.execute("CREATE TABLE notes (id integer PRIMARY KEY)")
    if event == "stale_read":
        holder.execute("SET interlock.max_staleness = '1min'")
    holder.execute("BEGIN READ ONLY DEFERRABLE")
    holder.execute(LOCK_NOTES)
    if event == "deadline":
        time.sleep(26)  # The locks of the lock table end after 25 s.
    if event == "failover":
        cluster.run_command("kill", site=1, node=cluster.find_node("leader"))
        wait_until(lambda: try_statement(other, "DELETE FROM notes") == SUCCESS, 30)
    other.execute("SET lock_timeout = '100ms'")
    for change in ("ALTER TABLE notes ADD body text", "TRUNCATE notes", "DROP TABLE notes",
                   "CREATE INDEX ON notes (id)"):
        assert try_statement(other, change) == LOCK_TIMEOUT, change
    holder.execute("COMMIT")
    other.execute("RESET lock_timeout; DROP TABLE notes")


def test_lock_of_read_only_transaction_ends_with_savepoint_and_connection(start_cluster):
    cluster = start_cluster()
    holder, other = cluster.connect(), cluster.connect()
    holder.execute("CREATE TABLE notes (id integer PRIMARY KEY)")
    process_id = fetch_value(holder, "SELECT pg_backend_pid()")
    holder.execute(f"BEGIN READ ONLY; SAVEPOINT unlocked; {LOCK_NOTES}; ROLLBACK TO unlocked")
    other.execute("TRUNCATE notes")
    holder.execute(f"ROLLBACK; BEGIN READ ONLY; {LOCK_NOTES}; {LOCK_NOTES}")
    with pytest.raises(psycopg.errors.DeadlockDetected, match=f"in process {process_id}"):
        other.execute("SET LOCAL lock_timeout = '50ms'; DROP TABLE notes")
    holder.close()
    other.execute("DROP TABLE notes")


@pytest.mark.parametrize("modes", ["READ ONLY", "READ ONLY DEFERRABLE"])
def test_schema_change_behind_a_dump_blocks_nobody(start_cluster, modes):
    cluster = start_cluster(2)
    dump, client = cluster.connect(), cluster.connect(2)
    dump.execute("CREATE TABLE notes (id integer PRIMARY KEY)")
    dump.execute(f"BEGIN {modes}")
    dump.execute(LOCK_NOTES)
    change = start_call(try_statement, cluster.connect(2),
                        "SET lock_timeout = '20s'; ALTER TABLE notes ADD body text")
    activity = "SELECT FROM pg_stat_activity WHERE state = 'active' AND query LIKE '%ADD' || ' %'"
    assert poll_until(lambda: client.execute(activity).rowcount, 15), change.result()
    for number in range(5):
        client.execute(f"INSERT INTO notes VALUES ({number})")
        client.execute(f"CREATE TABLE slots_{number} (id integer)")
    client.execute("GRANT SELECT ON notes TO PUBLIC")
    assert not change.done()
    dump.execute("COMMIT")
    assert change.result() == SUCCESS


@pytest.mark.parametrize("modes", ["READ WRITE", "READ ONLY"])
def test_weak_lock_behind_open_schema_change(start_cluster, modes):
    cluster = start_cluster(2)
    holder, other = cluster.connect(1), cluster.connect(2)
    other.execute("CREATE TABLE notes (id integer PRIMARY KEY); CREATE TABLE slots (id integer)")
    other.execute("BEGIN; DROP TABLE notes")
    for statement, expected_sqlstate in (
            ("LOCK TABLE slots IN ACCESS SHARE MODE NOWAIT", SUCCESS),
            (f"{LOCK_NOTES} NOWAIT", "55P03"),
            ("LOCK TABLE slots, notes IN ROW SHARE MODE NOWAIT", "55P03"),
            (f"SET LOCAL lock_timeout = '50ms'; {LOCK_NOTES}", LOCK_TIMEOUT)):
        assert try_statement(holder, f"BEGIN {modes}; {statement}") == expected_sqlstate, statement
        holder.execute("ROLLBACK")
    lock = start_call(try_statement, holder,
                      f"BEGIN {modes}; SET LOCAL lock_timeout = '20s'; {LOCK_NOTES}")
    wait_until(lambda: cluster.connect().execute(
        "SELECT FROM pg_locks WHERE NOT granted").rowcount, 15)
    other.execute("COMMIT")
    assert lock.result() in ("42P01", "40001")


def test_overlapping_readers_do_not_starve_a_schema_change(start_cluster):
    """Each reader commits only once the other has locked the table, or seems to be waiting."""
    cluster = start_cluster()
    connection, *readers = (cluster.connect() for _ in range(3))
    connection.execute("CREATE TABLE notes (id integer PRIMARY KEY)")
    readers[0].execute(f"BEGIN READ ONLY; {LOCK_NOTES}")
    change = start_call(try_statement, connection, "ALTER TABLE notes ADD body text")
    while not change.done():
        lock = start_call(try_statement, readers[1], f"BEGIN READ ONLY; {LOCK_NOTES}")
        concurrent.futures.wait([lock], timeout=1)
        readers[0].execute("COMMIT")
        lock.result()
        readers.reverse()
        time.sleep(0.1)
    assert change.result() == SUCCESS


def test_nowait_passes_a_waiting_schema_change(start_cluster):
    """The workers of pg_dump --jobs lock again what their leader holds."""
    cluster = start_cluster()
    connection, leader, worker = (cluster.connect() for _ in range(3))
    connection.execute("CREATE TABLE notes (id integer PRIMARY KEY); SET lock_timeout = '20s'")
    leader.execute(f"BEGIN READ ONLY; {LOCK_NOTES}")
    change = start_call(try_statement, connection, "ALTER TABLE notes ADD body text")
    time.sleep(0.5)
    worker.execute(f"BEGIN READ ONLY; {LOCK_NOTES} NOWAIT; COMMIT")
    leader.execute("COMMIT")
    assert change.result() == SUCCESS


@pytest.mark.parametrize("mode", ["", "IN SHARE MODE", "IN EXCLUSIVE MODE"])
@pytest.mark.parametrize("begin", ["BEGIN READ ONLY", "BEGIN READ ONLY DEFERRABLE"])
def test_read_only_transaction_takes_a_strong_lock(start_cluster, begin, mode):
    cluster = start_cluster(2)
    holder, other = cluster.connect(), cluster.connect(2)
    holder.execute("CREATE TABLE notes (id integer PRIMARY KEY); CREATE TABLE tags (id integer)")
    other.execute("SET lock_timeout = 300")
    for statement in (begin, f"LOCK TABLE notes {mode}", "TABLE notes", f"LOCK TABLE tags {mode}"):
        holder.execute(statement)
    assert try_statement(other, "INSERT INTO notes VALUES (1)") == LOCK_TIMEOUT
    assert fetch_value(holder, "SELECT count(*) FROM notes") == 0
    assert try_statement(holder, "INSERT INTO notes VALUES (2)") == "25006"
    holder.rollback()
    wait_until(lambda: try_statement(other, "INSERT INTO notes VALUES (1)") == SUCCESS, 30)


@pytest.mark.xfail(strict=True, raises=psycopg.errors.ReadOnlySqlTransaction,
                   reason="BUG-291: a read-only transaction cannot validate its earlier reads")
def test_read_only_transaction_takes_a_strong_lock_after_a_read(start_cluster):
    connection = start_cluster().connect()
    connection.execute("CREATE TABLE notes (id integer PRIMARY KEY)")
    for statement in ("BEGIN READ ONLY", "TABLE notes", "LOCK TABLE notes"):
        connection.execute(statement)


def test_read_only_lock_waits_at_the_site_for_its_lock_timeout(start_cluster):
    cluster = start_cluster()
    connection, reader, observer = (cluster.connect() for _ in range(3))
    connection.execute("CREATE TABLE notes (id integer PRIMARY KEY)")
    connection.execute("BEGIN; ALTER TABLE notes ADD body text")
    lock = start_call(try_statement, reader,
                      f"BEGIN READ ONLY; SET LOCAL lock_timeout = '20s'; {LOCK_NOTES}")
    wait_until(lambda: observer.execute(
        "SELECT FROM interlock_lock_waits WHERE timeout_ms >= 20000").rowcount, 10)
    connection.execute("ROLLBACK")
    assert lock.result() == SUCCESS


@pytest.mark.parametrize("statement", [
    "ALTER TABLE notes ADD body text", "ALTER TABLE notes ALTER id TYPE text", "TRUNCATE notes",
    "DROP TABLE notes"])
def test_dump_succeeds_behind_a_waiting_schema_change(start_cluster, statement):
    cluster = start_cluster(2)
    connection, holder, observer = cluster.connect(), cluster.connect(2), cluster.connect(2)
    connection.execute("CREATE TABLE notes AS SELECT 4711 AS id; SET lock_timeout = '20s'")
    holder.execute(f"BEGIN READ ONLY; {LOCK_NOTES}")
    change = start_call(try_statement, connection, statement)
    dump = start_call(lambda: subprocess.run(["pg_dump", cluster.get_url(2)], capture_output=True,
                                             text=True))
    wait_until(lambda: dump.done() or observer.execute(
        "SELECT FROM pg_stat_activity WHERE state = 'active' AND query LIKE 'LOCK%'").rowcount, 15)
    holder.execute("COMMIT")
    assert change.result() == SUCCESS
    assert dump.result().returncode == 0, dump.result().stderr
    assert "    id integer\n);" in dump.result().stdout and "\n4711\n" in dump.result().stdout


def test_read_only_transaction_keeps_the_catalog_that_it_has_listed(start_cluster):
    cluster = start_cluster(2)
    connection, reader = cluster.connect(1), cluster.connect(2)
    connection.execute("CREATE TABLE notes AS SELECT 1 AS id")
    reader.execute("BEGIN READ ONLY; SELECT count(*) FROM pg_class")
    connection.execute("ALTER TABLE notes ADD body text; INSERT INTO notes VALUES (2, 'later')")
    reader.execute(LOCK_NOTES)
    assert reader.execute("TABLE notes").fetchall() == [(1,)]
    reader.execute("COMMIT")
    assert reader.execute("TABLE notes").rowcount == 2
