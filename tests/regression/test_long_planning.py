"""A statement that takes long to prepare can be ended, and lets its thread's other sessions run."""

import pytest

from support import fetch_value, start_call, try_statement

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


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="BUG-67: PREPARE, COPY and schema changes plan without interruption")
@pytest.mark.parametrize("template", [
    "PREPARE report AS {}", "COPY ({}) TO STDOUT", "CREATE VIEW report AS {}",
], ids=["prepare", "copy", "create_view"])
def test_timeout_ends_planning_of_utility_statement(cluster, template):
    connection = cluster.connect()
    connection.execute(f"CREATE VIEW matches AS {make_query(3000)}")
    connection.execute("SET statement_timeout = '500ms'")
    query = "TABLE matches UNION ALL " * 100 + "SELECT missing"
    assert try_statement(connection, template.format(query)) == QUERY_CANCELED
