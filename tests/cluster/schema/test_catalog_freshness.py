"""Statements act on every schema change that was acknowledged before them."""

import pytest

from local_cluster import wait_until
from support import (RETRYABLE_ABORTS, SUCCESS, assert_script_results, fetch_value, start_call,
                     try_statement)

# Each is a change at site 1, and a script that site 2 runs next.
CHANGES = [
    ("CREATE SCHEMA tenant", "SELECT current_schema\n-- expected: tenant"),
    ("CREATE VIEW tenant.names AS SELECT 'tenant' AS name",
     "SELECT * FROM names\n-- expected: tenant"),
    ("CREATE FUNCTION tenant.get_name() RETURNS text RETURN 'tenant'",
     "EXECUTE call_function\n-- expected: tenant"),
    ("CREATE SEQUENCE tenant.numbers START 1000",
     "SELECT nextval('numbers') >= 1000\n-- expected: t"),
    ("ALTER TYPE state RENAME VALUE 'open' TO 'new'",
     "SELECT 'open'::state\n-- expected: ERROR 22P02"),
    ("ALTER TYPE state ADD VALUE 'lost'", "EXECUTE cast_label('lost')\n-- expected: lost"),
    ("ALTER TABLE events ALTER at TYPE timestamp", """
PREPARE add_event AS INSERT INTO events VALUES ($1) RETURNING at
EXECUTE add_event('2030-05-06 12:34:56')
-- expected: 2030-05-06 12:34:56"""),
    ("DROP TABLE events", "SELECT * FROM events WHERE false\n-- expected: ERROR 42P01"),
    ("CREATE TABLE later (id integer)", "ANALYZE later"),
    ("DROP TABLE later", "EXPLAIN SELECT * FROM later\n-- expected: ERROR 42P01"),
]


def wait_for_statement(observer, connection):
    wait_until(lambda: fetch_value(
        observer, "SELECT state = 'active' FROM pg_stat_activity "
                  f"WHERE pid = {connection.info.backend_pid}"), 20)


def test_each_kind_of_statement_sees_acknowledged_change(start_cluster):
    cluster = start_cluster(2)
    migrator, application = cluster.connect(1), cluster.connect(2)
    application.execute("""
        CREATE VIEW names AS SELECT 'public' AS name; CREATE SEQUENCE numbers;
        CREATE FUNCTION get_name() RETURNS text RETURN 'public';
        CREATE TYPE state AS ENUM ('open'); CREATE TABLE events (at date);
        SET search_path = tenant, public;
        PREPARE call_function AS SELECT get_name(); PREPARE cast_label AS SELECT $1::state""")
    for change, script in CHANGES:
        migrator.execute(change)
        assert_script_results(application, script)


def test_statement_after_a_wait_sees_change(start_cluster):
    cluster = start_cluster(2)
    migrator, application = cluster.connect(1), cluster.connect(2)
    application.execute("CREATE TABLE orders (id integer); SET search_path = tenant, public")
    migrator.execute("SELECT pg_advisory_lock(1)")
    batch = start_call(application.execute,
                       "SELECT pg_advisory_xact_lock(1); INSERT INTO orders VALUES (1)")
    wait_for_statement(migrator, application)
    migrator.execute("CREATE SCHEMA tenant; CREATE TABLE tenant.orders (id integer)")
    migrator.execute("SELECT pg_advisory_unlock(1)")
    batch.result()
    assert fetch_value(migrator, "SELECT count(*) FROM tenant.orders") == 1


@pytest.mark.parametrize("effect, expected_sqlstate, check", [
    ("pg_advisory_lock(2)", SUCCESS, "pg_advisory_unlock(2) AND NOT pg_advisory_unlock(2)"),
    ("set_config('app.log', current_setting('app.log') || 'x', false)", SUCCESS,
     "current_setting('app.log') = 'x'"),
    ("pg_advisory_unlock(3)", "40001", "pg_advisory_unlock(3)"),
])
def test_concurrent_change_repeats_no_effect(start_cluster, effect, expected_sqlstate, check):
    cluster = start_cluster()
    migrator, application = cluster.connect(), cluster.connect()
    migrator.execute("CREATE TABLE runs (id integer)")
    migrator.execute("SELECT pg_advisory_lock(1)")
    application.execute("SET app.log = ''; SELECT pg_advisory_lock(3), pg_advisory_lock(3)")
    block = start_call(try_statement, application, f"""DO $$ BEGIN
        PERFORM {effect}; PERFORM pg_advisory_xact_lock(4); PERFORM pg_advisory_xact_lock(1);
        INSERT INTO runs (id) VALUES (1); END $$""")
    wait_until(lambda: not fetch_value(migrator, "SELECT pg_try_advisory_xact_lock(4)"), 20)
    migrator.execute("ALTER TABLE runs ADD note text")
    migrator.execute("SELECT pg_advisory_unlock(1)")
    assert block.result() == expected_sqlstate
    assert fetch_value(application, f"SELECT {check}")


def test_long_read_does_not_keep_unchecked_catalog(start_cluster):
    cluster = start_cluster(2)
    reader = cluster.connect(2)
    cluster.connect(1).execute("CREATE TABLE orders (id integer)")
    reader.execute("BEGIN READ ONLY DEFERRABLE; SELECT pg_current_xact_id()")
    assert try_statement(reader, "TABLE orders") == SUCCESS


def test_open_schema_change_does_not_fail_other_statements(start_cluster):
    cluster = start_cluster()
    migrator, application = cluster.connect(), cluster.connect()
    migrator.execute("CREATE TABLE orders (id integer)")
    migrator.execute("BEGIN; CREATE TABLE later (id integer)")
    assert_script_results(application, """
INSERT INTO orders VALUES (1)
SELECT * FROM later
-- expected: ERROR 42P01
""")


def test_acknowledged_change_in_doubt_does_not_redirect_insert(start_cluster):
    cluster = start_cluster(2, rtt_ms="600:600", settings=["node.gateway_threads=1"])
    migrator, tenant, other = cluster.connect(1), cluster.connect(2), cluster.connect(2)
    tenant.execute("CREATE TABLE orders (id integer); CREATE SCHEMA tenant;"
                   "SET search_path = tenant, public")
    migrator.execute("CREATE TABLE tenant.orders (id integer)")
    cluster.run_command("partition", site=1)  # Usually before the decision reaches site 2.

    assert try_statement(tenant, "INSERT INTO orders VALUES (1)") in (SUCCESS, *RETRYABLE_ABORTS)
    wait_until(lambda: try_statement(other, "INSERT INTO orders VALUES (2)") == SUCCESS, 20)
    assert other.execute("SELECT id FROM orders").fetchall() == [(2,)]


@pytest.mark.parametrize("begin", ["BEGIN", "BEGIN READ ONLY", "BEGIN READ ONLY DEFERRABLE"])
@pytest.mark.parametrize("is_catalog_first", [True, False])
def test_listed_tables_and_rows_are_of_one_snapshot(start_cluster, begin, is_catalog_first):
    cluster = start_cluster()
    migrator, reader = cluster.connect(), cluster.connect()
    migrator.execute("CREATE TABLE bookings (id integer); INSERT INTO bookings VALUES (1)")
    queries = ["SELECT count(*) FROM pg_tables WHERE tablename = 'archive'",
               "SELECT 1 - count(*) FROM bookings"][::1 if is_catalog_first else -1]
    reader.execute(begin)
    assert fetch_value(reader, queries[0]) == 0
    wait_until(lambda: try_statement(
        migrator, "CREATE TABLE archive AS TABLE bookings; DELETE FROM bookings") == SUCCESS, 20)
    assert fetch_value(reader, queries[1]) == 0


@pytest.mark.parametrize("begin", ["BEGIN", "BEGIN READ ONLY DEFERRABLE"])
def test_roles_and_privileges_are_read_on_the_snapshot(start_cluster, begin):
    cluster = start_cluster()
    administrator, reader = cluster.connect(), cluster.connect()
    administrator.execute("CREATE TABLE notes (id integer)")
    query = "SELECT " + ", ".join(f"(SELECT count(*) FROM {table})" for table in (
        "pg_roles", "pg_user", "pg_auth_members", "pg_db_role_setting", "pg_default_acl",
        "information_schema.table_privileges"))
    reader.execute(begin)
    row_counts = reader.execute(query).fetchone()
    wait_until(lambda: try_statement(
        administrator, "CREATE USER clerk IN ROLE pg_read_all_data; "
        "ALTER USER clerk SET lock_timeout = 1; GRANT SELECT ON notes TO clerk; "
        "ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO clerk") == SUCCESS, 20)
    assert reader.execute(query).fetchone() == row_counts
    reader.execute("COMMIT")
    assert reader.execute(query).fetchone() == tuple(count + 1 for count in row_counts)


def test_catalog_read_before_schema_change_takes_no_exclusive_lock(start_cluster):
    cluster = start_cluster()
    migrator, other = cluster.connect(), cluster.connect()
    for number in range(20):
        migrator.execute("BEGIN")
        migrator.execute("SELECT count(*) FROM pg_class")
        migrator.execute(f"CREATE TABLE notes_{number} (id integer)")
        migrator.execute("COMMIT")
    migrator.execute("BEGIN; INSERT INTO notes_0 VALUES (1); SELECT count(*) FROM pg_class")
    other.execute("BEGIN; INSERT INTO notes_0 VALUES (2); SELECT count(*) FROM pg_class")
    other.execute("SELECT pg_advisory_xact_lock(1)")
