"""Sends the same messages to Interlock and to PostgreSQL, and compares every reply."""
import random
import struct

import pytest

from support import BY_SITE
from wire_client import (COPY_DONE, COPY_FAIL, FLUSH, SYNC, WireClient, encode_bind, encode_close,
                         encode_copy_data, encode_describe, encode_execute, encode_message,
                         encode_parse, encode_query, encode_statement)

CREATE_TABLE = """
    DROP TABLE IF EXISTS stock;
    CREATE TABLE stock (site integer, id integer, amount integer CHECK (amount >= 0), note text,
                        PRIMARY KEY (site, id)) {placement};
    INSERT INTO stock VALUES (1, 1, 10, 'a'), (2, 1, 1, 'b'), (3, 1, 0, NULL), (3, 2, 7, 'd')"""
READ_TABLE = encode_query("SELECT * FROM stock ORDER BY site, id")
TAKE = "UPDATE stock SET amount = amount - 1 WHERE site = $1 AND id = 1"
SERIES = "SELECT n, repeat('x', 500) FROM generate_series(1, 2048) AS n"
BEGIN, COMMIT, ROLLBACK = map(encode_statement, ["BEGIN", "COMMIT", "ROLLBACK"])
BINARY_COPY = (b"PGCOPY\n\xff\r\n\0" + bytes(8) + struct.pack("!h6i", 4, 4, 2, 4, 9, 4, 5)
               + struct.pack("!ih", -1, -1))


def take_at(*sites):
    return b"".join(encode_statement(TAKE, site) for site in sites)


def copy_in(options, *chunks, end=COPY_DONE):
    return [(encode_query(f"COPY stock FROM STDIN {options}"), "GZ"),
            b"".join(map(encode_copy_data, chunks)) + end]


# A step is a query, messages whose replies end with ReadyForQuery, or (messages, last reply types).
SCRIPTS = {
    "pipeline": [BEGIN + take_at(1, 2) + COMMIT + SYNC],
    "implicit_pipeline": [take_at(1, 2) + SYNC],
    "error_in_pipeline": [BEGIN + take_at(1, 3, 2) + COMMIT + SYNC, "SELECT 1", "ROLLBACK"],
    "error_in_implicit_pipeline": [take_at(1, 3, 2) + SYNC],
    "first_error_in_statement_order": [
        encode_statement("INSERT INTO stock VALUES (2, 1, 1)") + take_at(3)
        + encode_statement("SELECT 1 / 0") + SYNC,
        take_at(3) + encode_statement("INSERT INTO stock VALUES (1, 1, 1)") + SYNC,
        take_at(3) + encode_parse("SELEC") + SYNC,
        take_at(1) + encode_statement(TAKE, "x") + SYNC,
        take_at(1) + encode_statement("SELECT * FROM missing") + SYNC],
    "parse_and_close_after_error_are_skipped": [
        encode_parse("SELECT 1", "kept") + SYNC,
        take_at(3) + encode_parse("SELECT 2", "skipped") + encode_close("S", "kept") + SYNC,
        encode_bind(statement="skipped") + SYNC,
        encode_bind(statement="kept") + encode_execute() + SYNC],
    "pipeline_inside_transaction": ["BEGIN", take_at(1) + SYNC, take_at(1, 2) + COMMIT + SYNC],
    "two_transactions_in_one_batch": [BEGIN + take_at(1) + COMMIT + BEGIN + take_at(2, 3) + SYNC,
                                      COMMIT + SYNC],
    "begin_after_statement": [take_at(1) + BEGIN + take_at(2) + SYNC, ROLLBACK + SYNC],
    "select_for_update_batch": [
        BEGIN + b"".join(
            encode_statement("SELECT * FROM stock WHERE site = $1 AND id = 1 FOR UPDATE", site)
            for site in (3, 1, 2)) + SYNC,
        take_at(1) + COMMIT + SYNC],
    "read_own_write_in_batch": [take_at(1) + encode_statement("SELECT sum(amount) FROM stock")
                                + take_at(1) + SYNC],
    "failed_block": [
        "BEGIN", "SELECT 1 / 0", encode_parse("SELECT 1") + SYNC, "SHOW jit", "", "COMMIT"],
    "flush_does_not_commit": [(take_at(1) + FLUSH, "C"), take_at(3) + SYNC],
    "error_before_sync": [(take_at(3) + FLUSH, "E"), take_at(1) + encode_query("SELECT 1") + SYNC],
    "unnamed_statement_with_literals": [
        encode_statement("SELECT amount + 1, 'x' FROM stock WHERE site = 2 AND id = 1") + SYNC,
        encode_describe("S") + encode_bind() + encode_execute() + SYNC,
        encode_bind(1) + SYNC,
        encode_statement("UPDATE stock SET note = '2'::interval day WHERE site = 3")
        + encode_bind() + encode_execute() + SYNC,
        encode_statement("SELECT * FROM stock WHERE site = 'x'") + SYNC, encode_bind() + SYNC,
        encode_statement("SELECT 1; SELECT 2") + SYNC,
        BEGIN + encode_parse("SELECT id + 10 FROM stock WHERE site = 3 ORDER BY 1")
        + encode_bind(portal="kept") + encode_execute("kept", 1) + SYNC,
        encode_statement("SELECT 5") + encode_execute("kept") + COMMIT + SYNC],
    "unnamed_statement_with_literals_keeps_its_columns": [
        encode_statement("SELECT * FROM stock WHERE site = 1")
        + encode_parse("ALTER TABLE stock ADD extra integer", "alter") + SYNC,
        encode_bind(statement="alter") + encode_execute() + SYNC,
        encode_bind() + encode_execute() + SYNC],
    "lone_sync_and_empty_queries": [SYNC, "", ";", "-- comment", encode_statement("") + SYNC],
    "query_ends_extended_batch": [
        take_at(1) + encode_query("SELECT amount FROM stock WHERE site = 1")],
    "query_destroys_unnamed_statement_and_portal": [
        "BEGIN", encode_parse(TAKE) + encode_bind(1) + SYNC, "SELECT 1", encode_execute() + SYNC,
        "ROLLBACK", encode_bind(1) + encode_execute() + SYNC],
    "describe_statement": [
        encode_parse("SELECT note, amount FROM stock WHERE site = $1 AND note = $2")
        + encode_describe("S") + SYNC,
        encode_parse(TAKE, types=[20]) + encode_describe("S") + SYNC],
    "binary_formats": [encode_parse("SELECT amount, note FROM stock WHERE site = $1 ORDER BY id")
                       + encode_bind(struct.pack("!i", 3), formats=[1], result_formats=[1, 0])
                       + encode_describe("P") + encode_execute() + SYNC],
    "invalid_bind": [encode_parse(TAKE) + encode_bind() + SYNC, encode_bind(1, 2) + SYNC,
                     encode_bind(statement="x") + SYNC, encode_bind(1, formats=[0, 0]) + SYNC,
                     encode_execute("x") + SYNC,
                     encode_parse("SELECT $1::text") + encode_bind(b"\xff") + SYNC],
    "duplicate_names": [
        encode_parse("SELECT 1", "s") + encode_parse("SELECT 2", "s") + SYNC,
        encode_bind(statement="s", portal="p") * 2 + SYNC,
        encode_parse("SELECT 1; SELECT 2") + SYNC, encode_close("S", "absent") + SYNC],
    "row_limit_computes_only_the_fetched_rows": [
        "BEGIN; CREATE SEQUENCE fetched",
        encode_parse("SELECT nextval('fetched') FROM generate_series(1, 4)")
        + encode_bind(portal="p") + encode_execute("p", 1)
        + encode_parse("SELECT 6 / (2 - n) FROM generate_series(1, 3) n") + encode_bind(portal="q")
        + encode_execute("q", 1) + take_at(1) + encode_execute("p", 1) + SYNC,
        encode_parse("SELECT nextval('fetched') FROM stock") + encode_bind(portal="r")
        + encode_execute("r", 1) + encode_execute("r", 1) + SYNC,
        "SELECT nextval('fetched')", encode_execute("q", 1) + SYNC, "ROLLBACK"],
    "row_limits": ["BEGIN",
                   encode_parse("SELECT id FROM stock ORDER BY site, id") + encode_bind(portal="p")
                   + encode_execute("p", 1) + encode_execute("p", 2) + SYNC,
                   encode_execute("p", 1) + SYNC, encode_execute("p", 1) + SYNC,
                   encode_execute("p") + SYNC, "COMMIT", encode_execute("p") + SYNC],
    "row_limit_on_write": [
        encode_parse(TAKE) + encode_bind(1) + encode_execute(limit=1) + SYNC,
        encode_parse(TAKE + " RETURNING amount") + encode_bind(1) + encode_execute(limit=1) + SYNC,
        encode_parse(TAKE) + encode_bind(1) + encode_execute() + encode_execute() + SYNC],
    "multi_statement_query": [
        "UPDATE stock SET amount = 5 WHERE site = 1; SELECT 'x', -1, 2.50; SELECT 1 / 0",
        "UPDATE stock SET amount = 6 WHERE site = 1; COMMIT; DELETE FROM stock; SELECT 1 / 0",
        "DELETE FROM stock; SELEC", "BEGIN; DELETE FROM stock; SELECT nothing; COMMIT", "ROLLBACK",
        "SELECT $1"],
    "transaction_warnings": ["COMMIT", "ROLLBACK", "START TRANSACTION", "BEGIN", "END"],
    "read_only": ["BEGIN READ ONLY", "SHOW transaction_read_only", "COMMIT AND CHAIN",
                  take_at(1) + SYNC, "ROLLBACK",
                  "SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY", "DELETE FROM stock",
                  "BEGIN READ WRITE; DELETE FROM stock WHERE site = 1; COMMIT", "RESET ALL"],
    "settings_are_transactional": [
        "SET lock_timeout = 2000", "SHOW lock_timeout",
        "BEGIN; SET lock_timeout = '3s'; SET application_name = 'x'", "ROLLBACK",
        "BEGIN; SET statement_timeout = '90s'; SET LOCAL lock_timeout = '1.5s'; SHOW lock_timeout",
        "COMMIT", "SHOW lock_timeout; SHOW statement_timeout", "SET lock_timeout = 1; SELECT 1 / 0",
        "SHOW lock_timeout", "RESET lock_timeout; SHOW lock_timeout", "SET lock_timeout = 'soon'",
        "SET unknown_name = 1", "SHOW unknown_name", "SET server_version = '1'",
        "SELECT set_config('app.tenant', '7', false)", "SELECT current_setting('app.tenant')",
        "SELECT current_setting('app.absent', true)"],
    "time_zone": ["SET TIME ZONE 'europe/berlin'", "SHOW TIME ZONE",
                  "SELECT '2027-07-01 12:00'::timestamptz", "SET TimeZone = 'Nowhere/City'",
                  "SET TIME ZONE DEFAULT", "SELECT '2027-07-01 12:00+02'::timestamptz"],
    "savepoints": [
        "SAVEPOINT a", "BEGIN; SAVEPOINT a; DELETE FROM stock; ROLLBACK TO a", "COMMIT",
        "BEGIN; SAVEPOINT a; DELETE FROM stock; ROLLBACK TO a", take_at(1) + SYNC, READ_TABLE,
        "ROLLBACK", "BEGIN; SAVEPOINT a; INSERT INTO stock VALUES (2, 9); ROLLBACK TO a",
        take_at(3) + SYNC, "ROLLBACK TO a", take_at(1) + SYNC,
        "SAVEPOINT b; SELECT count(*) FROM stock; ROLLBACK TO b; RELEASE b; RELEASE a", "COMMIT",
        "BEGIN; RELEASE a", "ROLLBACK"],
    "read_write_after_first_query": [
        "BEGIN READ ONLY; SELECT 1", "SET TRANSACTION READ WRITE", "DELETE FROM stock", "COMMIT"],
    "pool_reset": [encode_parse("SELECT 1", "s") + SYNC, "DEALLOCATE s", "DEALLOCATE s",
                   encode_parse("SELECT 1", "s") + SYNC, "CLOSE ALL; UNLISTEN *; RESET ALL",
                   "CLOSE c", "SET lock_timeout = 5", "DISCARD ALL", "SHOW lock_timeout",
                   encode_bind(statement="s") + SYNC, "BEGIN; DISCARD ALL", "ROLLBACK",
                   "DEALLOCATE ALL"],
    "vacuum": ["VACUUM ANALYZE stock", "ANALYZE", "VACUUM missing", "BEGIN; VACUUM", "ROLLBACK"],
    "schema_change_in_transaction": [
        "BEGIN; CREATE TABLE extra (id integer PRIMARY KEY); INSERT INTO extra VALUES (1)",
        "SELECT * FROM extra", "ROLLBACK", "SELECT * FROM extra"],
    "changed_result_type": [encode_parse("SELECT * FROM stock WHERE site = 1", "s") + SYNC,
                            "ALTER TABLE stock ADD COLUMN weight integer",
                            encode_bind(statement="s") + encode_execute() + SYNC],
    "copy_text": copy_in("", b"1\t5\t3\ta\\tb\\101\\x42\\\\\n2\t5", b"\t\\N\t\n\\.\n"),
    "copy_without_final_newline": copy_in("(DELIMITER '|', NULL '')", b"1|5||x"),
    "copy_csv": copy_in("(FORMAT csv, HEADER)", b'h\r\n1,5,3,"a,""b', b'""\r\nc"\r',
                        b'\n2,5,,""\r\n3,5,1,\r\n'),
    "copy_csv_escape": copy_in("CSV ESCAPE '\\'", b'1,5,3,"a\\', b'"b\\\\"\n'),
    "copy_binary": copy_in("(FORMAT binary)", *(bytes([byte]) for byte in BINARY_COPY)),
    "copy_binary_with_trailing_data": copy_in("(FORMAT binary)", BINARY_COPY * 2)
    + copy_in("(FORMAT binary)", BINARY_COPY, BINARY_COPY),
    "copy_zero_byte": copy_in("", b"1\t5\t3\ta\\000b\n"),
    "copy_between_statements": [
        (encode_query("SELECT 1; COPY stock FROM STDIN; SELECT count(*) FROM stock"), "G"),
        encode_copy_data(b"1\t5\t3\t" + b"x" * 100 + b"\n") + COPY_DONE],
    "copy_nothing": copy_in(""),
    "copy_errors": copy_in("", b"1\t5\t3\tx\n1\t6\n", b"ignored") + copy_in("", b"1\t5\t3\tx\ty\n")
    + copy_in("", b"1\tx\t3\t\n") + copy_in("", b"1\t5\t3\t\n1\t1\t3\t\n")
    + copy_in("CSV", b'1,5,3,"open') + copy_in("", b"1\t5\t3\t\n", end=COPY_FAIL),
    "copy_extended": [(encode_statement("COPY stock (id, site) FROM STDIN") + SYNC, "G"),
                      encode_copy_data(b"8\t2\n") + COPY_DONE + SYNC],
    "large_results": [
        f"{SERIES}; SELECT 1; {SERIES}", encode_statement(SERIES) + take_at(3) + SYNC,
        encode_parse(SERIES) + encode_bind() + encode_execute(limit=700) + encode_execute(limit=600)
        + encode_execute() + SYNC,
        f"COPY ({SERIES}) TO STDOUT CSV HEADER", f"COPY ({SERIES}) TO STDOUT (FORMAT binary)",
        f"COPY ({SERIES} LIMIT 0) TO STDOUT (FORMAT binary)"],
    "copy_out": ["UPDATE stock SET note = E'a\\t\"b\",\\n' WHERE site = 1",
                 "UPDATE stock SET note = '' WHERE site = 2", "COPY stock (id) TO STDOUT WHERE",
                 *(f"COPY (SELECT * FROM stock ORDER BY 1, 2) TO STDOUT {options}"
                   for options in ["", "CSV HEADER", "(FORMAT binary)"])],
}


def run_script(server, placement, steps):
    server.execute(CREATE_TABLE.format(placement=placement))
    replies = []
    with WireClient(server) as client:
        for step in [*steps, READ_TABLE]:
            messages, last_types = step if isinstance(step, tuple) else (step, "Z")
            messages = encode_query(messages) if isinstance(messages, str) else messages
            replies.append(client.exchange(messages, until=last_types))
    return replies


def remove_bind_time_differences(replies):
    """Drops the replies that depend on whether a server finds an error at Bind or at Execute."""
    kept = []
    for reply in replies:
        while reply[0] == "E" and kept and kept[-1][0] in "2nT":
            kept.pop()
        kept.append(reply)
    return kept


def assert_same_replies(cluster, postgresql, steps):
    actual = run_script(cluster, BY_SITE, steps)
    expected = run_script(postgresql, "", steps)
    for index, (actual_step, expected_step) in enumerate(zip(actual, expected, strict=True)):
        assert (remove_bind_time_differences(actual_step)
                == remove_bind_time_differences(expected_step)), f"step {index}"


@pytest.mark.parametrize("name", SCRIPTS)
def test_replies_match_postgresql(cluster, postgresql, name):
    assert_same_replies(cluster, postgresql, SCRIPTS[name])


def draw_messages(generator):
    site, name = generator.randint(1, 3), generator.choice("ab")
    give = f"UPDATE stock SET amount = amount + 1 WHERE site = {site} AND id = 1"
    return generator.choice([
        BEGIN, COMMIT, COMMIT, ROLLBACK, FLUSH, take_at(site), take_at(site),
        encode_statement(give), encode_statement(give + " RETURNING amount"),
        encode_statement("SELECT 6 / amount FROM stock WHERE site = $1 AND id = 1", site),
        encode_statement("UPDATE stock SET note = (SELECT sum(amount)::text FROM stock) "
                         "WHERE site = $1", site),
        encode_statement(f"SET application_name = '{name}'"),
        encode_statement("SHOW application_name"),
        encode_close("S", name) + encode_parse(give, name),
        encode_bind(statement=name) + encode_execute(), encode_close("S", name),
    ])


@pytest.mark.parametrize("seed", range(5))
def test_random_pipelines_match_postgresql(cluster, postgresql, seed):
    generator = random.Random(seed)
    steps = [b"".join(draw_messages(generator) for _ in range(generator.randint(1, 7))) + SYNC
             for _ in range(150)]
    assert_same_replies(cluster, postgresql, [*steps, "COMMIT"])


@pytest.fixture
def client(cluster):
    cluster.execute(CREATE_TABLE.format(placement=BY_SITE))
    with WireClient(cluster) as wire_client:
        yield wire_client


def test_disconnect_before_sync_rolls_back(cluster, client):
    with WireClient(cluster) as other:
        other.exchange(take_at(1), FLUSH, until="C")
    assert cluster.execute("SELECT amount FROM stock WHERE site = 1") == [(10,)]


def test_error_releases_locks_before_rollback(cluster, client):
    client.exchange(BEGIN, encode_statement("UPDATE stock SET note = 'locked'"), SYNC)
    assert client.exchange(encode_query("SELECT 1 / 0"))[-1] == ("Z", b"E")
    assert cluster.execute("SELECT note FROM stock WHERE site = 2", site=2) == [("b",)]


def test_batch_beyond_buffer_limit_is_atomic(cluster, client):
    note = "x" * 1000
    inserts = b"".join(encode_statement("INSERT INTO stock VALUES ($1, $2, 0, $3)", index % 3 + 1,
                                        index, note) for index in range(10, 2510))
    assert client.exchange(inserts, take_at(3), SYNC)[-2:] == [("E", "23514"), ("Z", b"I")]
    assert cluster.execute("SELECT count(*) FROM stock") == [(4,)]
    assert client.exchange(inserts, SYNC)[-1] == ("Z", b"I")
    assert cluster.execute("SELECT count(*) FROM stock") == [(2504,)]


def test_schema_change_at_another_site_is_transparent(cluster, client):
    client.exchange(encode_parse(TAKE, "take"), encode_statement("SELECT * FROM stock"), SYNC)
    cluster.execute("ALTER TABLE stock ADD COLUMN weight integer", site=2)
    replies = client.exchange(BEGIN, encode_bind(1, statement="take"), encode_execute(),
                              encode_statement("SELECT * FROM stock WHERE site = 1"), COMMIT, SYNC)
    assert "".join(reply[0] for reply in replies) == "12nC" "2C" "12TDC" "12nC" "Z"
    assert [column[0] for column in replies[8][1]] == ["site", "id", "amount", "note", "weight"]
    assert cluster.execute("SELECT amount FROM stock WHERE site = 1") == [(9,)]


def test_function_call_is_an_error(client):
    message = encode_message(b"F", struct.pack("!ihhh", 89, 0, 0, 0))
    assert client.exchange(message) == [("E", "0A000"), ("Z", b"I")]
    assert client.exchange(SYNC) == [("Z", b"I")]


@pytest.mark.parametrize("message, code", [
    (b"Q" + struct.pack("!i", 1 << 30), "54000"),
    (b"Q" + struct.pack("!i", 3), "08P01"),
    (encode_message(b"?"), "08P01"),
])
def test_malformed_frame_closes_connection(client, message, code):
    assert client.exchange(message) == [("E", code)]


def test_truncated_message_is_an_error(client):
    assert client.exchange(encode_message(b"B", b"\0"), SYNC) == [("E", "08P01"), ("Z", b"I")]
