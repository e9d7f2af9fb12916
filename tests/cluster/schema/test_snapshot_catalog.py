"""The definitions that a transaction plans with match the rows that it reads."""

import contextlib
import threading
import time

import psycopg
import pytest

from local_cluster import poll_until
from support import BY_SITE, SUCCESS, fetch_value, start_call, try_statement, try_transaction

MIGRATION = "CREATE TABLE fares AS SELECT 7 AS price; UPDATE versions SET version = 2"
VERSION = "SELECT min(version) FROM versions"
RELOAD = ("BEGIN", "TRUNCATE trains", "INSERT INTO trains VALUES (2), (3)", "COMMIT")
TRAIN_COUNT = "SELECT count(*) FROM trains"


def create_tables(cluster, site_count=1):
    connection = cluster.connect()
    connection.execute(
        f"CREATE TABLE versions (site integer PRIMARY KEY, version integer) {BY_SITE};"
        f"INSERT INTO versions SELECT generate_series(1, {site_count}), 1;"
        "CREATE TABLE trains (id integer PRIMARY KEY); INSERT INTO trains VALUES (1)")
    return connection


def begin_snapshot(connection, begin):
    """A block that has read switches to a snapshot at a read after 1 s, if not before."""
    for statement in (begin, TRAIN_COUNT, "SELECT pg_sleep(1.1)", TRAIN_COUNT):
        connection.execute(statement)


def read_during_migration(migrator, readers, read, version):
    """Returns the results of read(), which `readers` start before, during and after a commit."""
    is_committed = threading.Event()

    def read_later(connection, delay_s):
        time.sleep(delay_s)
        return read(connection, f"fares{version}", is_committed)

    migrator.execute(
        f"BEGIN; CREATE TABLE fares{version} (); UPDATE versions SET version = {version}")
    reads = [start_call(read_later, reader, 0.8 * index / len(readers))
             for index, reader in enumerate(readers)]
    time.sleep(0.3)
    try:
        migrator.execute("COMMIT")
    finally:
        is_committed.set()
    return {future.result() for future in reads}


def read_in_long_transaction(connection, table, is_committed):
    connection.execute("BEGIN READ ONLY DEFERRABLE")
    version = fetch_value(connection, VERSION)
    is_committed.wait()
    is_found = fetch_value(connection, f"SELECT to_regclass('{table}') IS NOT NULL")
    assert try_statement(connection, f"TABLE {table}") == (SUCCESS if is_found else "42P01")
    connection.execute("ROLLBACK")
    return version, is_found


def read_in_one_query(connection, table, _):
    return connection.execute(
        f"SELECT min(version), to_regclass('{table}') IS NOT NULL FROM versions").fetchone()


@pytest.mark.parametrize("read, migration_count",
                         [(read_in_long_transaction, 1), (read_in_one_query, 6)])
def test_read_sees_all_of_a_migration_or_none(start_cluster, read, migration_count):
    cluster = start_cluster(2, rtt_ms="200:200")
    migrator = create_tables(cluster, 2)
    readers = [cluster.connect(site) for site in (1, 2) * 30]
    for version in range(2, 2 + migration_count):
        assert read_during_migration(migrator, readers, read, version) <= {
            (version - 1, False), (version, True)}


def start_waiting_query(cluster, has_written, query):
    """Returns a block, and its `query`, which has waited for a migration that is now committed."""
    migrator, connection, observer = create_tables(cluster), cluster.connect(), cluster.connect()
    migrator.execute(f"BEGIN; {MIGRATION}")
    connection.execute("BEGIN; SET LOCAL lock_timeout = '20s'")
    if has_written:
        connection.execute("INSERT INTO trains VALUES (2)")
    future = start_call(connection.execute, query)
    # A reload of the catalog may wait for the migration too.
    assert poll_until(lambda: any(
        "versions" in row for row in observer.execute("TABLE interlock_lock_waits")), 15)
    migrator.execute("COMMIT")
    return connection, future


@pytest.mark.parametrize("has_written", [False, True], ids=["control", "writer"])
@pytest.mark.parametrize("query", [
    "SELECT version, to_regclass('fares') IS NOT NULL FROM versions FOR UPDATE",
    "SELECT version, to_regclass('fares' || left('', version)) IS NOT NULL FROM versions FOR SHARE",
    "UPDATE versions SET version = version RETURNING version, to_regclass('fares') IS NOT NULL"],
    ids=["constant", "column", "update"])
def test_block_sees_all_of_a_migration_that_it_waits_for(start_cluster, has_written, query):
    connection, future = start_waiting_query(start_cluster(), has_written, query)
    with contextlib.suppress(psycopg.errors.SerializationFailure):
        assert future.result().fetchone() == (2, True)
        connection.execute("COMMIT")


@pytest.mark.parametrize("prefix", ["", "SAVEPOINT s;"], ids=["plain", "savepoint"])
def test_outdated_lookup_fails_before_the_commit_of_its_batch(start_cluster, prefix):
    connection, future = start_waiting_query(
        start_cluster(), True, f"{prefix} DELETE FROM versions WHERE to_regclass('fares') IS NULL;"
        "COMMIT")
    with pytest.raises(psycopg.errors.SerializationFailure):
        future.result()
    if prefix:
        assert not try_transaction(connection, "ROLLBACK TO s", "COMMIT")
    connection.rollback()
    assert fetch_value(connection, VERSION) == 2
    assert fetch_value(connection, TRAIN_COUNT) == 1


def test_lookup_sees_migration_that_an_earlier_statement_of_its_batch_waits_for(start_cluster):
    connection, future = start_waiting_query(
        start_cluster(), True,
        "DELETE FROM versions; SELECT to_regclass('fares') IS NOT NULL")
    cursor = future.result()
    assert cursor.nextset() and cursor.fetchone() == (True,)
    connection.execute("COMMIT")


def test_lookups_of_other_names_succeed_beside_a_migration(start_cluster):
    connection, future = start_waiting_query(
        start_cluster(), True, "SELECT version, to_regclass('trains')::text, to_regclass('absent') "
        "FROM versions FOR UPDATE")
    assert future.result().fetchone() == (2, "trains", None)
    connection.execute("COMMIT")


def test_block_sees_no_rows_of_a_migration_that_it_has_missed(start_cluster):
    cluster = start_cluster()
    migrator, connection = create_tables(cluster), cluster.connect()
    connection.execute("BEGIN; INSERT INTO trains VALUES (2)")
    is_found = fetch_value(connection, "SELECT to_regclass('fares') IS NOT NULL")
    migrator.execute(MIGRATION)
    with contextlib.suppress(psycopg.errors.SerializationFailure):
        version = fetch_value(connection, VERSION)
        connection.execute("COMMIT")
        assert (version, is_found) == (1, False)


@pytest.mark.parametrize("lookup", [
    "SELECT to_regclass('fares')", "SELECT to_regtype('fare_kind')",
    "SELECT obj_description('versions'::regclass, 'pg_class')",
    "DECLARE c CURSOR FOR SELECT to_regclass('fares')",
    "SAVEPOINT s; TABLE fares", "SAVEPOINT s; SELECT 'fares'::regclass",
    "SAVEPOINT s; DROP TABLE fares", "DROP TYPE IF EXISTS fare_kind",
    "DROP INDEX IF EXISTS train_ids", "DROP ROLE IF EXISTS \"Fare Clerk\""])
def test_write_commits_only_while_its_lookup_holds(start_cluster, lookup):
    cluster = start_cluster()
    migrator, connection = create_tables(cluster), cluster.connect()
    migration = ("CREATE TABLE fares (); CREATE TYPE fare_kind AS ENUM ('full');"
                 "COMMENT ON TABLE versions IS 'old'; CREATE ROLE \"Fare Clerk\";"
                 "CREATE INDEX train_ids ON versions (version)")
    for change, expected_sqlstate in [("CREATE TABLE other ()", SUCCESS), (migration, "40001")]:
        connection.execute("BEGIN; UPDATE trains SET id = id + 1")
        if try_statement(connection, lookup) != SUCCESS:
            connection.execute("ROLLBACK TO s")
        if lookup.startswith("DECLARE"):
            connection.execute("FETCH c")
        migrator.execute(change)
        assert try_statement(connection, "COMMIT") == expected_sqlstate
    assert fetch_value(migrator, "TABLE trains") == 2


def test_block_on_a_snapshot_finds_no_table_of_a_later_migration(start_cluster):
    cluster = start_cluster()
    migrator, connection = create_tables(cluster), cluster.connect()
    begin_snapshot(connection, "BEGIN")
    migrator.execute(MIGRATION)
    assert fetch_value(connection, "SELECT to_regclass('fares')") is None
    assert fetch_value(connection, VERSION) == 1
    connection.execute("COMMIT")


@pytest.mark.parametrize("begin", ["BEGIN DEFERRABLE",
                                   "BEGIN; SET LOCAL transaction_timeout = '10min'"])
def test_writer_with_long_timeout_uses_current_catalog(start_cluster, begin):
    cluster = start_cluster()
    migrator, writer = create_tables(cluster), cluster.connect()
    writer.execute(f"{begin}; INSERT INTO trains VALUES (2)")
    migrator.execute(MIGRATION)
    assert fetch_value(writer, VERSION) == 2
    assert fetch_value(writer, "SELECT to_regclass('fares')::text") == "fares"
    assert fetch_value(writer, "SELECT price FROM fares") == 7
    writer.execute("COMMIT")


@pytest.mark.parametrize("write", ["INSERT INTO fares VALUES (8)", "COPY fares FROM STDIN"])
def test_long_read_can_write_to_a_later_table(start_cluster, write):
    cluster = start_cluster()
    migrator, writer = create_tables(cluster), cluster.connect()
    begin_snapshot(writer, "BEGIN; SET LOCAL transaction_timeout = '10min'")
    migrator.execute(MIGRATION)
    assert fetch_value(writer, TRAIN_COUNT) == 1
    if write.startswith("COPY"):
        with writer.cursor().copy(write) as copy:
            copy.write_row([8])
    else:
        writer.execute(write)
    writer.execute("COMMIT")
    assert fetch_value(migrator, "SELECT sum(price) FROM fares") == 15


def test_read_only_snapshot_keeps_its_definitions(start_cluster):
    cluster = start_cluster(2)
    migrator = create_tables(cluster, 2)
    migrator.execute("CREATE USER app PASSWORD 'secret'; GRANT SELECT ON versions, trains TO app")
    reader, revoked_reader = (cluster.connect(user="app", password="secret") for _ in range(2))
    for connection in (reader, revoked_reader):
        begin_snapshot(connection, "BEGIN READ ONLY")
    assert try_transaction(migrator, *RELOAD)
    migrator.execute(f"{MIGRATION}; GRANT SELECT ON fares TO app; ALTER TABLE versions ADD c text")
    assert fetch_value(reader, TRAIN_COUNT) == 1
    assert reader.execute("TABLE versions ORDER BY site").fetchall() == [(1, 1), (2, 1)]
    assert try_statement(reader, "TABLE fares") == "40001"
    assert fetch_value(revoked_reader, TRAIN_COUNT) == 1
    migrator.execute("REVOKE SELECT ON trains FROM app")
    assert try_statement(revoked_reader, TRAIN_COUNT) == "42501"


@pytest.mark.parametrize("last_statement", [VERSION, "UPDATE versions SET version = 5"])
def test_retry_of_a_block_commits_beside_schema_changes(start_cluster, last_statement):
    cluster = start_cluster(2)
    migrator, connection = create_tables(cluster, 2), cluster.connect()
    migrator.execute("SET lock_timeout = '1s'")
    for attempt in range(8):
        connection.execute("BEGIN")
        if not try_transaction(connection, VERSION):
            continue
        try_statement(migrator, f"ALTER TABLE versions ADD column_{attempt} integer")
        if try_transaction(connection, last_statement, "COMMIT"):
            return
    pytest.fail("a schema change aborted every attempt")


def test_slow_query_completes_beside_schema_changes(start_cluster):
    cluster = start_cluster()
    migrator = create_tables(cluster)
    query = start_call(cluster.connect().execute, f"SELECT pg_sleep(1), ({TRAIN_COUNT})")

    def change_schema():
        try_transaction(migrator, *RELOAD)
        return query.done()

    assert poll_until(change_schema, 120)
    assert query.result().fetchone()[1] in (1, 2)


@pytest.mark.parametrize("has_varying_start", [False, True])
def test_retry_on_new_connections_commits_beside_schema_changes(start_cluster, has_varying_start):
    cluster = start_cluster(2, settings=["node.gateway_threads=1"])
    migrator = create_tables(cluster, 2)
    migrator.execute("SET lock_timeout = '1s'")
    for attempt in range(12):
        connection = cluster.connect()
        first_statement = VERSION + " WHERE true" + " AND site > 0" * attempt * has_varying_start
        if not try_transaction(connection, "BEGIN", first_statement):
            continue
        try_statement(migrator, f"ALTER TABLE versions ADD column_{attempt} integer")
        if try_transaction(connection, "UPDATE versions SET version = 5", "COMMIT"):
            return
        time.sleep(0.7)  # A retry counts as starving after 3 s.
    pytest.fail("a schema change aborted every attempt")
