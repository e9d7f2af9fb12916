"""CREATE DATABASE and DROP DATABASE: each database is a separate namespace in every feature."""
import contextlib
import os
import random
import re
import subprocess

import psycopg
import pytest

import schema_generator
from comparison import Comparison
from forced_recovery import create_wagons, force_recovery_after, read_report
from listener import Listener
from local_cluster import EXECUTABLE, wait_until
from log_readers import (create_backup, follow_changes, read_clock, restore_cluster, run_archive,
                         wait_for_archive)
from support import BY_SITE, SUCCESS, fetch_value, insert_series, start_call, try_statement

INITIAL = "interlock"
OBJECTS = """
    CREATE EXTENSION btree_gist; CREATE SCHEMA archive; CREATE TYPE kind AS ENUM ('{0}');
    CREATE TABLE slots (site int NOT NULL, id serial PRIMARY KEY, kind kind DEFAULT '{0}') {1};
    CREATE TABLE archive.notes (id serial PRIMARY KEY, slot_id int REFERENCES slots);
    CREATE FUNCTION get_label() RETURNS text LANGUAGE sql AS $$ SELECT '{0}' $$;
    CREATE VIEW labels AS SELECT DISTINCT kind::text, get_label(), '{0}'::text AS label FROM slots;
    COMMENT ON VIEW labels IS '{0}'; INSERT INTO slots (site) VALUES (1), (2)"""
LABELS = "SELECT *, obj_description('labels'::regclass), current_database() FROM labels"


def create_databases(cluster, *names):
    """Returns a connection to the initial database and to each of `names`, all with OBJECTS."""
    for name in names:
        cluster.execute(f"CREATE DATABASE {name}")
    connections = {name: cluster.connect(dbname=name) for name in (INITIAL, *names)}
    for name, connection in connections.items():
        connection.execute(OBJECTS.format(name, BY_SITE))
    return connections


def assert_own_objects(cluster, *names, site=1):
    for name in names:
        with cluster.connect(site, dbname=name) as connection:
            assert connection.execute(LABELS).fetchall() == [(name,) * 5]


def test_statements_have_the_results_of_postgresql(start_cluster, postgresql):
    cluster = start_cluster(2, rtt_ms="1:2")
    with postgresql.connect() as expected:
        comparison = Comparison(cluster.connect(dbname="postgres"), expected)
        for statement in """
CREATE ROLE maker CREATEDB
CREATE ROLE plain
CREATE DATABASE first
CREATE DATABASE first
CREATE DATABASE postgres
CREATE DATABASE template1
CREATE DATABASE "Second one" OWNER plain ENCODING 'unicode' TEMPLATE template0 LC_COLLATE 'C'
CREATE DATABASE third OWNER nobody
CREATE DATABASE third ENCODING 'UTF8' ENCODING 'UTF8'
CREATE DATABASE third COLOR 'red'
CREATE DATABASE third; SELECT 1
DO $$ BEGIN CREATE DATABASE third; END $$
BEGIN
DROP DATABASE first
ROLLBACK
SET default_transaction_read_only = on
DROP DATABASE first
RESET default_transaction_read_only
REVOKE CONNECT ON DATABASE first FROM PUBLIC
GRANT CREATE ON DATABASE first TO maker
SELECT has_database_privilege('maker', oid, 'CREATE'), has_database_privilege('plain', datname, \
'CONNECT'), datdba = 10 FROM pg_database WHERE datname IN ('first', 'Second one') ORDER BY datname
SELECT has_database_privilege('third', 'CONNECT')
SELECT pg_database_size('third')
ALTER ROLE maker IN DATABASE first SET lock_timeout = '7ms'
ALTER ROLE maker IN DATABASE third SET lock_timeout = '7ms'
SELECT datname, setconfig FROM pg_db_role_setting JOIN pg_database d ON d.oid = setdatabase
DROP ROLE plain
SET ROLE plain
CREATE DATABASE third
DROP DATABASE first
ALTER DATABASE "Second one" OWNER TO maker
DROP DATABASE "Second one"
SET ROLE maker
CREATE DATABASE third OWNER plain
CREATE DATABASE third
RESET ROLE
REASSIGN OWNED BY maker TO plain
SELECT pg_get_userbyid(datdba) FROM pg_database WHERE datname = 'third'
DROP DATABASE third WITH (FORCE)
DROP DATABASE third
DROP DATABASE IF EXISTS third
DROP DATABASE postgres
DROP DATABASE first
SELECT count(*) FROM pg_db_role_setting
DROP ROLE maker, plain""".strip().splitlines():
            comparison.run(statement)
        comparison.assert_no_differences()
    connection = cluster.connect(dbname="postgres")
    for statement in ["CREATE DATABASE copy TEMPLATE interlock", "DROP DATABASE interlock",
                      "CREATE DATABASE latin ENCODING 'LATIN1'",
                      "CREATE DATABASE german LC_COLLATE 'de_DE.UTF-8'"]:
        assert try_statement(connection, statement) == "0A000"


def test_generated_schemas_with_equal_names_have_the_results_of_postgresql(start_cluster,
                                                                           postgresql):
    """For a long run, set INTERLOCK_GENERATOR_COUNT and INTERLOCK_GENERATOR_SEED."""
    count = int(os.environ.get("INTERLOCK_GENERATOR_COUNT", 4))
    seed = int(os.environ.get("INTERLOCK_GENERATOR_SEED", 1))
    cluster, source = start_cluster(3, rtt_ms="1:2"), random.Random(seed)
    servers = (cluster, postgresql)
    postgresql.execute(f"CREATE DATABASE {INITIAL}")

    def open_database(name):
        for server in servers if name != INITIAL else ():
            server.execute(f"DROP DATABASE IF EXISTS {name} WITH (FORCE)")
            server.execute(f"CREATE DATABASE {name}")
        site = source.randint(1, 3)
        connections = [server.connect(site, dbname=name) for server in servers]
        comparison = Comparison(*connections)
        comparison.unordered_error_class = b"23"
        comparison.tolerated_errors = (b"0A000 ON CONFLICT DO UPDATE with a BEFORE UPDATE trigger",)
        generator = schema_generator.SchemaGenerator(source.getrandbits(32))
        for statement in generator.draw_schema():
            comparison.run(statement)
        return comparison, generator, connections

    databases = {name: open_database(name) for name in (INITIAL, "even", "odd")}
    write_count = 0
    for index in range(count):
        for _ in range(60):
            comparison, generator, _ = source.choice(list(databases.values()))
            for statement in (*generator.draw_transaction(), "TABLE children",
                              "SELECT relname FROM pg_class WHERE relname LIKE 'name%'"):
                result = comparison.run(statement, is_simple=index % 2 == 0)
                write_count += len(result) == 3 and bool(re.fullmatch(rb"[IUD].* [1-9]", result[0]))
            comparison.assert_no_differences()
        name = ("even", "odd")[index % 2]
        databases[name] = open_database(name)
    assert write_count > 5 * count


def test_objects_roles_and_dumps_are_separate(start_cluster):
    cluster = start_cluster(2, rtt_ms="1:2")
    connections = create_databases(cluster, "first", "second")
    assert_own_objects(cluster, *connections, site=2)
    initial, first, second = connections.values()
    for connection in connections.values():
        for name in connections:
            for call in (f"nextval('{name}.public.slots_id_seq')",
                         f"to_regclass('{name}.public.slots')"):
                assert try_statement(connection, f"SELECT {call}") == (
                    SUCCESS if connection is connections[name] else "0A000")
    initial.execute("CREATE USER clerk PASSWORD 'secret'")
    first.execute("GRANT SELECT ON labels TO clerk; "
                  "ALTER DEFAULT PRIVILEGES FOR ROLE clerk GRANT SELECT ON TABLES TO PUBLIC")
    second.execute("ALTER ROLE clerk RENAME TO agent; ALTER ROLE agent PASSWORD 'secret'; "
                   "ALTER ROLE agent IN DATABASE first SET lock_timeout = 7")
    assert try_statement(second, "DROP ROLE agent") == "2BP01"
    for name in connections:
        agent = cluster.connect(2, user="agent", password="secret", dbname=name)
        assert (try_statement(agent, LABELS), fetch_value(agent, "SHOW lock_timeout")) == (
            (SUCCESS, "7ms") if name == "first" else ("42501", "0"))
        agent.close()
    initial.execute("REVOKE CONNECT ON DATABASE interlock, second FROM PUBLIC")
    for name in (INITIAL, "postgres", "second"):
        with pytest.raises(psycopg.OperationalError, match="permission denied for database"):
            cluster.connect(user="agent", password="secret", dbname=name)
    cluster.connect(user="agent", password="secret", dbname="first").close()

    dump = cluster.run_client("pg_dump", "--create", "first").stdout
    assert "'first'" in dump and "'second'" not in dump
    first.close()
    initial.execute("DROP DATABASE first")
    initial.execute("DROP ROLE agent; CREATE USER agent")
    with pytest.raises(psycopg.OperationalError, match="does not exist"):
        cluster.connect(2, dbname="first")
    cluster.run_client("psql", "-v", "ON_ERROR_STOP=1", input=dump)
    assert_own_objects(cluster, *connections)


def test_notifications_advisory_locks_and_activity_are_separate(start_cluster):
    cluster = start_cluster(2, rtt_ms="1:2")
    connections = create_databases(cluster, "first")
    listeners = {name: Listener(cluster.connect(2, dbname=name), "events") for name in connections}
    for name, connection in connections.items():
        connection.execute(f"NOTIFY events, '{name}'")
        assert fetch_value(connection, "SELECT pg_try_advisory_lock(1)")
    for name, listener in listeners.items():
        assert listener.take_payloads(connections[name]) == [name]
        assert not fetch_value(listener.connection, "SELECT pg_try_advisory_lock(1)")
    initial, first = connections.values()
    assert fetch_value(first, "SELECT pg_advisory_unlock(1)")
    assert initial.execute("SELECT datname FROM pg_stat_activity WHERE pid = %s",
                           [first.info.backend_pid]).fetchall() == [("first",)]
    assert fetch_value(initial, "SELECT count(DISTINCT dbid) FROM pg_stat_statements "
                                "WHERE query LIKE 'NOTIFY%'") == 2

    initial.execute("CREATE USER clerk PASSWORD 'secret'; GRANT SELECT ON slots TO clerk")
    first.execute("BEGIN; SELECT FROM slots FOR UPDATE")
    clerk = cluster.connect(user="clerk", password="secret")
    assert clerk.execute("""SELECT DISTINCT datname, relation, key FROM pg_locks, pg_database d
        WHERE d.oid = database AND table_name LIKE '%slots'""").fetchall() == [
        ("first", None, None)]


def test_drop_waits_for_sessions_and_force_ends_them(start_cluster):
    cluster = start_cluster(2, rtt_ms="1:2")
    initial, first = create_databases(cluster, "first").values()
    writer = cluster.connect(2, dbname="first")
    writer.execute("BEGIN; UPDATE slots SET kind = NULL")
    assert try_statement(initial, "DROP DATABASE first") == "55006"
    initial.execute("DROP DATABASE first WITH (FORCE)")
    assert try_statement(writer, "COMMIT") != SUCCESS
    initial.execute("CREATE DATABASE first")
    assert cluster.connect(2, dbname="first").execute(
        "SELECT relname FROM pg_class WHERE oid >= 16384").fetchall() == []
    assert_own_objects(cluster, INITIAL)


def test_force_drops_a_database_whose_clients_reconnect(start_cluster):
    cluster = start_cluster(2, rtt_ms="200")
    cluster.execute("CREATE DATABASE first")
    connections = [cluster.connect(2, dbname="first")]
    drop = start_call(try_statement, cluster.connect(), "DROP DATABASE first WITH (FORCE)")
    while not drop.done():
        with contextlib.suppress(psycopg.OperationalError):
            connections.append(cluster.connect(2, dbname="first"))
        if len(connections) > 2:
            connections.pop(0).close()
    assert drop.result() == SUCCESS


def test_feed_shows_one_database_and_a_backup_has_all(start_cluster, tmp_path):
    cluster = start_cluster(2, rtt_ms="1:2")
    connections = create_databases(cluster, "first", "second")
    with run_archive(cluster, tmp_path):
        create_backup(cluster, tmp_path)
        cursors = {}
        for name in connections:
            with follow_changes(cluster, "--database", name) as feed:
                cursors[name] = feed.cursor
        for name, connection in connections.items():
            connection.execute(f"CREATE VIEW of_{name} AS SELECT 1; CREATE SEQUENCE to_{name}; "
                               "INSERT INTO slots (site) VALUES (2)")
        connections.pop("second").close()
        cluster.execute("DROP DATABASE second")
        cluster.execute("CREATE DATABASE third")
        for connection in connections.values():
            connection.execute("TRUNCATE archive.notes")
        end_time = read_clock()
        wait_for_archive(cluster)
    for name in connections:
        with follow_changes(cluster, "--database", name, "--cursor", cursors[name]) as feed:
            line = feed.read_transaction()
            assert sorted(entry["name"] for entry in line["definitions"]) == [
                f"of_{name}", f"to_{name}"]
            assert [change["row"]["kind"] for change in line["changes"]] == [name]
            assert feed.read_changes()[-1]["operation"] == "truncate"
    restored, _ = restore_cluster(start_cluster, tmp_path, end_time.isoformat())
    assert restored.execute("SELECT datname::text FROM pg_database ORDER BY 1") == [
        ("first",), (INITIAL,), ("postgres",), ("third",)]
    assert_own_objects(restored, *connections)


def test_jobs_and_imports_work_in_another_database(start_cluster, tmp_path):
    cluster = start_cluster(2, rtt_ms="1:2")
    initial, first = create_databases(cluster, "first").values()
    first.execute("SET interlock.dml_mode = staged")
    insert_series(first, "slots", "n % 2 + 1, n + 10000", 30_000)
    first.execute("SET interlock.dml_mode = partitioned")
    assert first.execute("DELETE FROM slots WHERE id > 39000").rowcount == 1000
    first.execute("RESET interlock.dml_mode")
    first.execute("CREATE INDEX CONCURRENTLY ON slots (kind)")
    first.execute("ALTER TABLE slots ADD serial_number serial")
    (tmp_path / "notes.csv").write_text("id\n1\n")
    subprocess.run([EXECUTABLE, "import", "--data-dir", cluster.directory, "--database", "first",
                    "--table", "notes", tmp_path / "notes.csv"], check=True,
                   env=os.environ | {"PGOPTIONS": "-c search_path=archive"})
    counts = "SELECT count(*), (SELECT count(*) FROM archive.notes) FROM slots"
    assert [connection.execute(counts).fetchone() for connection in (initial, first)] == [
        (2, 0), (29_002, 1)]
    first.execute("CREATE TABLE holds (expiry timestamptz) WITH (ttl_expression = 'expiry'); "
                  "INSERT INTO holds VALUES ('2000-01-01')")
    wait_until(lambda: fetch_value(first, "SELECT count(*) FROM holds") == 0, 120)


def test_site_changes_move_the_rows_of_every_database(start_cluster):
    cluster = start_cluster(2, rtt_ms="1:2")
    connections = create_databases(cluster, "first")
    with cluster.connect(2, dbname="first") as remote:
        remote.execute("CREATE TABLE fixed (id serial); INSERT INTO fixed DEFAULT VALUES; "
                       "CREATE TABLE fares WITH (replicated = true) AS SELECT 7 AS price")
    cluster.add_site()
    with pytest.raises((RuntimeError, subprocess.CalledProcessError, AssertionError)):
        cluster.run_command("remove-site", site=2)
    cluster.remove_site(2, "--move-to", 3)
    first = cluster.connect(3, dbname="first")
    first.execute("INSERT INTO fixed DEFAULT VALUES")
    assert first.execute("SELECT count(DISTINCT id), min(price) FROM fixed, fares").fetchall() == [
        (2, 7)]
    for name, connection in connections.items():
        rows = connection.execute("SELECT site, id FROM slots ORDER BY site").fetchall()
        assert [site for site, _ in rows] == [1, 3]
        assert all(try_statement(connection, f"INSERT INTO slots VALUES ({4 - site}, {row_id})")
                   == "23505" for site, row_id in rows)


def test_forced_recovery_repairs_every_database(start_cluster):
    cluster, connection = create_wagons(start_cluster)
    initial, first, second = create_databases(cluster, "first", "second").values()
    second.close()
    with force_recovery_after(cluster, is_lost=True):
        first.execute("DROP TABLE slots CASCADE; DROP TYPE kind")
        initial.execute("DROP DATABASE second")
    saved = dict(read_report(cluster, "recovered_table, site", "saved_rows"))
    rows = []
    for name in saved:
        oid, _, table = name.rpartition("/")
        with cluster.connect(2, dbname="first" if oid else INITIAL) as owner:
            rows += owner.execute(f"SELECT site, kind::text FROM {table}").fetchall()
    assert sorted(rows) == [(2, "first"), (2, "second")]
    assert_own_objects(cluster, INITIAL, site=2)


@pytest.mark.parametrize("sql", ["SELECT * FROM notes", "SELECT count(*) FROM pg_class",
                                 "SELECT to_regclass('notes')"])
def test_session_that_a_forced_drop_misses_ends(start_cluster, sql):
    cluster = start_cluster(1, 3)
    follower = cluster.find_node("follower")
    administrator = cluster.connect(1, cluster.find_node("leader"))
    administrator.execute("CREATE DATABASE missed")
    session = cluster.connect(1, follower, dbname="missed")
    session.execute("CREATE TABLE notes (id integer)")
    cluster.run_command("pause", site=1, node=follower)
    administrator.execute("DROP DATABASE missed WITH (FORCE)")
    cluster.run_command("resume", site=1, node=follower)
    wait_until(lambda: try_statement(session, sql) != "40001")
    assert session.closed
