"""A statement that takes long to prepare can be ended, and lets its thread's other sessions run."""

import contextlib
import threading

import pytest

from support import SUCCESS, fetch_value, format_result, start_call, try_statement

QUERY_CANCELED = "57014"


def make_query(condition_count):
    return "SELECT n FROM numbers WHERE " + " OR ".join(
        f"n = {index}" for index in range(condition_count))


@pytest.fixture
def cluster(start_cluster):
    started = start_cluster(settings=["node.gateway_threads=1"])
    started.connect().execute("CREATE TABLE numbers (n integer); INSERT INTO numbers VALUES (7)")
    return started


def test_timeout_ends_parsing(cluster):
    """The syntax error at the end is reported only if the parser runs uninterrupted."""
    connection = cluster.connect()
    connection.execute("SET statement_timeout = '5ms'")
    assert try_statement(connection, make_query(240_000) + " OR") == QUERY_CANCELED


def test_timeout_ends_planning_of_short_text(cluster):
    """The unknown column is reported only if binding runs uninterrupted."""
    connection = cluster.connect()
    connection.execute(f"CREATE VIEW matches AS {make_query(3000)}")
    connection.execute("SET statement_timeout = '100ms'")
    query = "TABLE matches UNION ALL " * 150 + "SELECT missing"
    assert try_statement(connection, query) == QUERY_CANCELED
    result = connection.pgconn.prepare(b"", query.encode())
    assert b"statement timeout" in result.error_message


def test_statements_prepared_meanwhile_keep_their_own_plans(cluster):
    connection, other = cluster.connect(), cluster.connect()
    large = start_call(fetch_value, connection, make_query(20_000))
    while not large.done():
        assert fetch_value(other, "SELECT -n FROM numbers") == -7
    assert large.result() == 7
    assert fetch_value(other, "SELECT -n FROM numbers") == -7


@pytest.mark.parametrize("template", [
    "PREPARE report AS {}", "COPY ({}) TO STDOUT", "CREATE VIEW report AS {}",
    "CREATE TABLE report AS {}", "EXECUTE echo((SELECT count(*) FROM ({}) report))",
    "CREATE FUNCTION report() RETURNS integer BEGIN ATOMIC {}; END",
    "DO $$ BEGIN CREATE TABLE notes (); CREATE VIEW report AS {}; END $$",
    "DECLARE report CURSOR WITH HOLD FOR {}",
], ids=["prepare", "copy", "create_view", "create_table", "argument", "function", "do", "declare"])
def test_timeout_ends_planning_of_utility_statement(cluster, template):
    connection = cluster.connect()
    connection.execute(f"CREATE VIEW matches AS {make_query(3000)}")
    connection.execute("PREPARE echo(bigint) AS SELECT $1")
    connection.execute("SET statement_timeout = '500ms'")
    query = "TABLE matches UNION ALL " * 100 + "SELECT missing"
    assert try_statement(connection, template.format(query)) == QUERY_CANCELED
    connection.execute("RESET statement_timeout")
    assert fetch_value(connection, "SELECT count(*) FROM pg_class "
                                   "WHERE relname IN ('report', 'notes')") == 0


def test_timeout_ends_planning_after_a_schema_change(cluster):
    """The unknown column is reported only if binding runs uninterrupted."""
    connection = cluster.connect()
    connection.execute("CREATE VIEW matches AS TABLE numbers; CREATE TABLE notes (id integer)")
    query = "TABLE matches UNION ALL " * 100 + "SELECT id FROM notes"
    connection.execute(f"PREPARE report AS {query}")
    connection.execute(f"CREATE OR REPLACE VIEW matches AS {make_query(3000)}; "
                       "ALTER TABLE notes RENAME id TO number")
    connection.execute("SET statement_timeout = '200ms'")
    assert try_statement(connection, "EXECUTE report") == QUERY_CANCELED
    assert b"statement timeout" in connection.pgconn.describe_prepared(b"report").error_message


def test_sliced_utility_statements_have_their_results(cluster):
    connection, other = cluster.connect(), cluster.connect()
    connection.execute(f"CREATE VIEW matches AS {make_query(3000)}")
    query = "SELECT sum(n) AS total FROM (" + " UNION ALL ".join(["TABLE matches"] * 10) + ") m"

    def run_statements():
        connection.execute(f"PREPARE report AS {query}; CREATE VIEW totals AS {query}; "
                           f"CREATE TABLE copies AS {query}")
        connection.execute(f"DECLARE report CURSOR WITH HOLD FOR {query}")
        with connection.cursor().copy(f"COPY ({query}) TO STDOUT") as copy:
            assert b"".join(copy) == b"70\n"
        return [fetch_value(connection, sql)
                for sql in ("EXECUTE report", "TABLE totals", "TABLE copies", "FETCH report")]

    totals = start_call(run_statements)
    while not totals.done():
        assert fetch_value(other, "SELECT 1") == 1
    assert totals.result() == [70] * 4


SLOW_QUERY = f"SELECT sum(n) FROM ({' UNION ALL '.join(['TABLE matches'] * 20)}) m"


@contextlib.contextmanager
def repeat_schema_change(cluster, change):
    """Creates the view of SLOW_QUERY, and then runs `change` in a loop."""
    connection = cluster.connect()
    connection.execute(f"CREATE TABLE scratch (); CREATE VIEW matches AS {make_query(1000)}")
    is_stopped = threading.Event()

    def change_schema():
        while not is_stopped.wait(0.02):
            try_statement(connection, change)

    changes = start_call(change_schema)
    try:
        yield
    finally:
        is_stopped.set()
        changes.result()


@pytest.mark.parametrize("change", ["TRUNCATE scratch", "CREATE TABLE other (); DROP TABLE other"],
                         ids=["truncate", "create"])
def test_slow_planning_ends_beside_unrelated_schema_changes(cluster, change):
    connection = cluster.connect()
    client, query = connection.pgconn, SLOW_QUERY.encode()
    with repeat_schema_change(cluster, change):
        assert format_result(client.exec_(query)) == "140"
        assert format_result(client.exec_params(query, [])) == "140"
        client.prepare(b"report", query)
        assert format_result(client.exec_prepared(b"report", [])) == "140"
        assert fetch_value(connection, "EXECUTE report") == 140
        assert format_result(client.exec_(b"BEGIN; TABLE numbers; " + query)) == "140"
        connection.execute(f"COMMIT; BEGIN; DECLARE report CURSOR FOR {SLOW_QUERY}")
        assert fetch_value(connection, "FETCH report") == 140
        connection.execute("COMMIT")
        with connection.cursor().copy(f"COPY ({SLOW_QUERY}) TO STDOUT") as copy:
            assert b"".join(copy) == b"140\n"


def test_statement_after_slow_planning_sees_schema_changes(cluster):
    connection, other = cluster.connect(), cluster.connect()
    connection.execute(f"CREATE VIEW matches AS {make_query(1000)}")
    script = f"BEGIN; CREATE TABLE notes (); PREPARE report AS {SLOW_QUERY}; COMMIT; TABLE notes"
    assert try_statement(connection, script) == SUCCESS
    connection.execute(f"BEGIN; PREPARE second_report AS {SLOW_QUERY}")
    other.execute("CREATE OR REPLACE VIEW matches AS SELECT 1 AS n")
    assert fetch_value(connection, "EXECUTE second_report") == 20


@pytest.mark.parametrize("site_count", [1, 2])
def test_slow_schema_change_ends_beside_unrelated_schema_changes(start_cluster, site_count):
    """Like a quick change, it can lose each race for the catalog's lock, so the client retries."""
    cluster = start_cluster(site_count, settings=["node.gateway_threads=1"])
    connection = cluster.connect(site_count)
    connection.execute("CREATE TABLE numbers (n integer); INSERT INTO numbers VALUES (7)")
    with repeat_schema_change(cluster, "TRUNCATE scratch"):
        for sql in (f"CREATE VIEW totals AS {SLOW_QUERY}", f"CREATE TABLE copies AS {SLOW_QUERY}"):
            assert any(try_statement(connection, sql) == SUCCESS for _ in range(10)), sql
    assert fetch_value(connection, "TABLE totals INTERSECT TABLE copies") == 140
