"""No statement or cursor exhausts a node's memory, outlives its cancel, or blocks other clients."""
import contextlib
import re
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg
import pytest

from servers import run_cluster

MAX_RSS_MIB = 1500
ROW_COUNT = 100_000
ENDLESS_REPORT = ("SELECT count(*) FROM items a, items b, items c WHERE a.id < 5000 "
                  "AND b.id < 5000 AND c.id < 5000 AND a.id + b.id + c.id = 1")


@pytest.fixture(scope="module")
def node():
    settings = ["node.query_memory_mib=64", "node.gateway_threads=1", "node.worker_threads=2"]
    with run_cluster(settings=settings, uses_driver_defaults=True) as cluster:
        cluster.execute("CREATE TABLE items (id integer PRIMARY KEY, body text); INSERT INTO items "
                        f"SELECT n, repeat('x', 200) || n FROM generate_series(1, {ROW_COUNT}) n")
        yield cluster


def assert_node_is_healthy(node):
    assert node.execute("SELECT count(DISTINCT body) FROM items") == [(ROW_COUNT,)]
    status = Path(f"/proc/{node.get_nodes(1)[0]['pid']}/status").read_text()
    assert int(re.search(r"VmHWM:\s*(\d+)", status)[1]) >> 10 < MAX_RSS_MIB


@pytest.mark.parametrize("source", [
    "items WHERE id = 1", "(SELECT repeat('x', 200 + n) AS body FROM generate_series(1, 1) n) rows",
], ids=["site", "gateway"])
@pytest.mark.parametrize("columns", [
    ", ".join(f"repeat(body, {80000 - index})" for index in range(400)),
    "cardinality(array_fill(repeat(body, 5000), ARRAY[100000]))",
], ids=["wide_row", "array"])
def test_large_values_get_an_error(node, columns, source):
    with pytest.raises((psycopg.errors.OutOfMemory, psycopg.errors.ProgramLimitExceeded)):
        node.execute(f"SELECT {columns} FROM {source}")
    assert_node_is_healthy(node)


@pytest.mark.parametrize("step", [
    "texts := texts || texts",
    "texts := texts || texts; PERFORM FROM items WHERE id = cardinality(texts)",
], ids=["without_rounds", "with_rounds"])
def test_growing_variable_gets_an_error(node, step):
    with pytest.raises(psycopg.errors.OutOfMemory, match="node.query_memory_mib"):
        node.execute("DO $$ DECLARE texts text[] := ARRAY[repeat('x', 1000000)]; "
                     f"BEGIN LOOP {step}; END LOOP; END $$")
    assert_node_is_healthy(node)


def test_memory_that_has_left_a_statement_does_not_count(node):
    """Each statement passes on more than the limit of 384 MiB."""
    with node.connect() as connection, connection.transaction():
        connection.execute("DECLARE texts CURSOR FOR SELECT repeat(repeat('x', 1000), 1000) || n "
                           "FROM generate_series(1, 450) n")
        assert connection.execute("MOVE ALL texts").rowcount == 450
    node.execute("DO $$ DECLARE text text := repeat('x', 1000000); BEGIN FOR n IN 1..450 LOOP "
                 "PERFORM FROM items WHERE id = n AND body = text; END LOOP; END $$")


def test_large_statements_wait_for_each_others_memory(node):
    """Together they need more than the limit."""
    block = ("DO $$ DECLARE texts text[]; BEGIN FOR n IN 1..60 LOOP "
             "texts[n] := repeat(repeat('x', 1000), 1000); END LOOP; END $$")
    with ThreadPoolExecutor(16) as executor:
        assert list(executor.map(node.execute, [block] * 16)) == [None] * 16


def test_unread_notices_make_their_statement_wait(node):
    with node.connect() as connection:
        connection.execute("CREATE SEQUENCE notice_numbers")
        notice_sizes = []
        connection.add_notice_handler(
            lambda notice: notice_sizes.append(len(notice.message_primary)))
        connection.pgconn.send_query(
            b"DO $$ BEGIN FOR n IN 1..1000 LOOP PERFORM nextval('notice_numbers'); "
            b"RAISE NOTICE '%', repeat(repeat('x', 100), 1000); END LOOP; END $$")
        for _ in range(5):
            assert_node_is_healthy(node)
        assert node.execute("SELECT nextval('notice_numbers')")[0][0] < 1000
        results = list(iter(connection.pgconn.get_result, None))
        assert [result.command_status for result in results] == [b"DO"]
        assert notice_sizes == [100_000] * 1000


@pytest.mark.parametrize("declaration", [
    "CURSOR FOR SELECT * FROM items",
    "CURSOR FOR SELECT * FROM items WHERE id < 10000 ORDER BY body",
    "CURSOR WITH HOLD FOR SELECT repeat(repeat('x', 1000), 10000)"], ids=["scan", "sort", "held"])
def test_idle_cursors_leave_memory_for_other_sessions(node, declaration):
    with contextlib.closing(node.connect()) as connection:
        connection.execute("BEGIN READ ONLY DEFERRABLE")
        with pytest.raises(psycopg.errors.OutOfMemory, match="the cursors of this session"):
            for index in range(1000):
                connection.execute(f"SAVEPOINT before_cursor; DECLARE rows{index} {declaration}")
        assert_node_is_healthy(node)
        with node.connect() as other, other.transaction(), other.cursor("rows") as cursor:
            assert len(cursor.execute("SELECT * FROM items").fetchall()) == ROW_COUNT


def test_long_reports_share_the_workers(node):
    with contextlib.ExitStack() as stack:
        for _ in range(40):
            report = stack.enter_context(contextlib.closing(node.connect()))
            report.pgconn.send_query(f"BEGIN READ ONLY DEFERRABLE; {ENDLESS_REPORT}".encode())
        assert len(node.execute("SELECT * FROM items WHERE id BETWEEN 1 AND 20")) == 20


def test_function_without_its_own_checks_ends_after_a_timeout(node):
    """Each statement would occupy one of the gateway's two workers for an hour."""
    for _ in range(2):
        with pytest.raises(psycopg.errors.QueryCanceled):
            node.execute("SET statement_timeout = '1s'; SELECT to_jsonb(array_fill('a'::text, "
                         "ARRAY[800000])) - array_fill('b'::text, ARRAY[800000])")
    assert node.execute("SELECT count(*) FROM generate_series(1, 200000)") == [(200_000,)]


@pytest.mark.parametrize("sql, error", [
    ("UPDATE items SET body = '' WHERE id = {}", psycopg.errors.QueryCanceled),
    ("INSERT INTO items VALUES ({})", psycopg.errors.QueryCanceled),
    ("ALTER TABLE items ADD amount integer DEFAULT {}", psycopg.errors.StatementTooComplex)])
def test_costly_argument_does_not_block_the_gateway(node, sql, error):
    with node.connect() as connection, pytest.raises(error):
        connection.execute("SET statement_timeout = '1s'")
        connection.execute(sql.format("jsonb_array_length(to_jsonb(array_fill('a'::text, "
                                      "ARRAY[800000])) - array_fill('b'::text, ARRAY[800000]))"))


def test_write_with_a_costly_argument_applies_once(node):
    assert node.execute(
        "CREATE TABLE lengths (id integer PRIMARY KEY); INSERT INTO lengths VALUES "
        "(length(repeat('x', 5000000)))") is None
    assert node.execute("SELECT * FROM lengths") == [(5_000_000,)]


def test_other_sessions_run_while_a_large_literal_is_converted(node):
    with contextlib.closing(node.connect()) as connection, node.connect() as observer:
        connection.pgconn.nonblocking = 0
        connection.pgconn.send_query(
            b"SELECT cardinality('{" + b"1e1999," * 200_000 + b"1}'::numeric[])")
        answer_count = 0
        while connection.pgconn.is_busy():
            answer_count += observer.execute("SELECT 1").rowcount
            connection.pgconn.consume_input()
        assert answer_count > 10


def test_padding_cannot_exhaust_memory(node):
    array = "array_fill('a'::char(10000000), ARRAY[1000])"
    with pytest.raises(psycopg.errors.ProgramLimitExceeded):
        node.execute(f"SELECT length({array}::text)")
    with pytest.raises(psycopg.OperationalError, match="formatted value"):
        node.execute(f"SELECT {array}")
    assert_node_is_healthy(node)


def test_prepared_statements_have_a_memory_limit(node):
    with node.connect() as connection:
        statement = f"SELECT '{'x' * 3_000_000}'"
        with pytest.raises(psycopg.errors.ProgramLimitExceeded, match="prepared statements"):
            for index in range(100):
                connection.execute(f"PREPARE text{index} AS {statement}")
        connection.execute("DEALLOCATE ALL")
        connection.execute(f"PREPARE text0 AS {statement}")
