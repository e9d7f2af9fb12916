"""A client reads each result with the columns that it knows, and learns of each commit."""

import pytest

from support import fetch_value, try_statement
from wire_client import (SYNC, WireClient, encode_bind, encode_describe, encode_execute,
                         encode_parse, encode_query)

WIDE_QUERY = "SELECT " + ", ".join(["'a'"] * 300)


def list_errors(replies):
    return [reply[1] for reply in replies if reply[0] == "E"]


@pytest.mark.parametrize("create, drop, use", [
    ("DECLARE source CURSOR FOR", "CLOSE source", "FETCH source"),
    ("PREPARE source AS", "DEALLOCATE source", "EXECUTE source")], ids=["fetch", "execute"])
def test_portal_keeps_its_columns(start_cluster, create, drop, use):
    cluster = start_cluster()
    for query in (WIDE_QUERY, "SELECT 1", "SELECT 'a', 'b'"):
        with WireClient(cluster) as client:
            client.exchange(encode_query(f"BEGIN; {create} SELECT 1, 2"))
            client.exchange(encode_parse(use, "use"),
                            encode_bind(statement="use", portal="old", result_formats=[1, 1]), SYNC)
            description = client.exchange(encode_describe("P", "old"), SYNC)
            client.exchange(encode_query(f"{drop}; {create} {query}"))
            client.exchange(encode_bind(statement="use", portal="new"), SYNC)
            assert client.exchange(encode_describe("P", "old"), SYNC) == description
            assert list_errors(client.exchange(encode_execute("old"), SYNC)) == ["0A000"]


def test_result_that_cannot_be_formatted_does_not_deny_commit(start_cluster):
    cluster = start_cluster()
    connection = cluster.connect()
    connection.execute("CREATE TABLE labels (id integer PRIMARY KEY, name char(10000000))")
    columns = ", ".join(["name"] * 20)
    for index, suffix in enumerate([
            f"RETURNING {columns}", f"; SELECT {columns} FROM labels; SELECT pg_sleep(0)"]):
        with WireClient(cluster) as client:
            errors = list_errors(client.exchange(
                encode_query(f"INSERT INTO labels VALUES ({index}, 'a') {suffix}")))
        row_count = fetch_value(connection, f"SELECT count(*) FROM labels WHERE id = {index}")
        assert (errors, row_count) in [(["40003"], 1), (["54000"], 0)]


@pytest.mark.parametrize("sql", [
    "INSERT INTO labels VALUES ('a') RETURNING {columns}",
    "INSERT INTO labels VALUES ('a') RETURNING ARRAY[{columns}]",
    "WITH added AS (INSERT INTO labels VALUES ('a') RETURNING name) SELECT {columns} FROM added",
    "BEGIN; INSERT INTO labels VALUES ('a'); SELECT {columns} FROM labels; COMMIT",
    "COPY (INSERT INTO labels VALUES ('a') RETURNING {columns}) TO STDOUT",
], ids=["returning", "array", "with", "block", "copy"])
def test_write_with_an_oversized_row_fails_before_its_commit(start_cluster, sql):
    cluster = start_cluster()
    connection = cluster.connect()
    connection.execute("CREATE TABLE labels (name char(10000000))")
    assert try_statement(connection, sql.format(columns=", ".join(["name"] * 20))) == "54000"
    connection.rollback()
    assert fetch_value(connection, "SELECT count(*) FROM labels") == 0
    assert len(fetch_value(connection, "INSERT INTO labels VALUES ('a') RETURNING name")) == 10**7


@pytest.mark.parametrize("element_type, element, element_count, expected", [
    ("numeric", "1e-1900", 80_000, "54000"),
    ("numeric(1000, 1000)", "0", 140_000, "54000"),
    ("long_label", f"'{'x' * 63}'", 2_200_000, "54000"),
    ("numeric", "1e-1900", 60_000, "00000"),
    ("interval", "'-11 years -11 mons -11 days -11:11:11.111111'", 3_000_000, "00000"),
], ids=["numeric", "scale", "enum", "below_limit", "interval"])
def test_write_with_an_oversized_array_has_a_definite_outcome(start_cluster, element_type, element,
                                                              element_count, expected):
    connection = start_cluster().connect()
    connection.execute(f"CREATE TYPE long_label AS ENUM ('{'x' * 63}')")
    connection.execute(f"CREATE TABLE samples (amounts {element_type}[])")
    sql = (f"INSERT INTO samples VALUES (array_fill(({element})::{element_type}, "
           f"ARRAY[{element_count}])) RETURNING amounts")
    assert try_statement(connection, sql) == expected
    assert fetch_value(connection, "SELECT count(*) FROM samples") == int(expected == "00000")


def test_interval_parameter_with_field_is_a_syntax_error(start_cluster):
    connection = start_cluster().connect()
    for sql in ("PREPARE p AS SELECT INTERVAL $1 HOUR",
                "PREPARE p AS SELECT interval /* n */ $1 year to month",
                "CREATE FUNCTION f(text) RETURNS interval RETURN INTERVAL $1 DAY",
                "CREATE FUNCTION f(text) RETURNS interval LANGUAGE sql "
                "AS 'SELECT INTERVAL $1 MINUTE'"):
        assert try_statement(connection, sql) == "42601", sql
    assert fetch_value(connection, "SELECT (INTERVAL '30' DAY)::text") == "30 days"
