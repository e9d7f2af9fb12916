"""Portals, prepared statements, COPY and session state give PostgreSQL's results."""

import psycopg
import pytest

from local_cluster import wait_until
from support import assert_script_results, fetch_value, start_call, try_statement
from wire_client import (COPY_DONE, SYNC, WireClient, encode_bind, encode_execute, encode_parse,
                         encode_query, encode_statement)


def bind_query(sql):
    return encode_parse(sql) + encode_bind(portal="p") + SYNC


FETCH = encode_execute("p") + SYNC
QUERY = bind_query("SELECT id FROM queue ORDER BY id")
# A string is a simple query. Each sequence runs in a block that has created the table queue.
SEQUENCES = [
    [QUERY, "INSERT INTO queue VALUES (4)", FETCH],
    [QUERY, encode_statement("UPDATE queue SET id = -id") + FETCH],
    [QUERY, "SAVEPOINT s; DELETE FROM queue; ROLLBACK TO s; DELETE FROM queue", FETCH],
    [QUERY, "DELETE FROM queue", "FETCH 2 p", FETCH],
    [QUERY, "TRUNCATE queue"],
    ["DECLARE c CURSOR FOR TABLE queue", "CLOSE c; TRUNCATE queue"],
    [encode_parse("SELECT max(id) FROM queue") + encode_bind() + encode_execute(limit=1) + SYNC,
     "ALTER TABLE queue ADD note text"],
    ["DECLARE c CURSOR WITH HOLD FOR SELECT 1 / (n - 500000) FROM generate_series(1, 500000) n",
     "CLOSE c; DROP TABLE queue; COMMIT"],
    ["ROLLBACK", "SET app.c = 1", "DISCARD ALL; SELECT 1", "SHOW app.c"],
    ["CREATE DOMAIN amount AS numeric(5, 2); PREPARE q(amount) AS SELECT $1::text",
     "EXECUTE q(1.239); EXECUTE q('1.239')",
     encode_bind("1.239", statement="q") + encode_execute() + SYNC],
    [QUERY, "SET search_path = pg_catalog", FETCH],
    ["SAVEPOINT s; INSERT INTO queue VALUES (4)", QUERY, "ROLLBACK TO s", FETCH],
    ["SAVEPOINT s", bind_query("INSERT INTO queue VALUES (4), (5) RETURNING id"),
     encode_execute("p", 1) + SYNC, "ROLLBACK TO s", FETCH],
    ["CREATE SEQUENCE s", bind_query("SELECT nextval('s') FROM queue FOR UPDATE"),
     encode_execute("p", 5) + SYNC],
    ["SET TimeZone = 'Asia/Tokyo'",
     "PREPARE p AS SELECT '2030-01-01'::timestamptz, $1::timestamptz, date '2030-01-01' < $2, $3",
     "DECLARE c CURSOR FOR SELECT '2030-01-01'::timestamptz FROM generate_series(1, 100000)",
     "SET TimeZone = 'UTC'", "EXECUTE p('2030-01-01', '2030-01-02', 'a')", "MOVE 99999 c; FETCH c"],
    ["SAVEPOINT s; SET app.a = 1; ROLLBACK TO s; SET app.b = 1; RESET ALL",
     "SELECT current_setting('app.a'), current_setting('app.b', true)"],
    ["CREATE SEQUENCE a; CREATE SEQUENCE b START 7; SELECT nextval('a'); SAVEPOINT s",
     "INSERT INTO queue VALUES (nextval('a')); SELECT nextval('b'), nextval('a')",
     "ROLLBACK TO s; SELECT currval('a'), lastval()", "DO $$ BEGIN PERFORM currval('b'); END $$"],
]


def run_sequence(server, sequence):
    with WireClient(server) as client:
        client.exchange(encode_query("BEGIN; CREATE TABLE queue (id integer PRIMARY KEY);"
                                     "INSERT INTO queue VALUES (1), (2), (3)"))
        replies = [reply for batch in sequence
                   for reply in client.exchange(
                       encode_query(batch) if isinstance(batch, str) else batch)
                   if reply[0] != "S"]
        client.exchange(encode_query("ROLLBACK"))
    return replies


def test_message_sequences_match_postgresql(start_cluster, postgresql):
    cluster = start_cluster()
    for sequence in SEQUENCES:
        assert run_sequence(cluster, sequence) == run_sequence(postgresql, sequence), sequence


def test_declared_type_applies_before_its_decision_arrives(start_cluster):
    cluster = start_cluster(2)
    connection, other = cluster.connect(), cluster.connect(2)
    for index in range(100):
        connection.execute(f"CREATE TYPE rising{index} AS ENUM ('9', '10')")
        oid = fetch_value(connection, f"SELECT oid FROM pg_type WHERE typname = 'rising{index}'")
        result = other.pgconn.exec_params(b"SELECT $1 < $2", [b"9", b"10"], [oid, oid])
        assert result.get_value(0, 0) == b"t", index


def test_declared_user_types_apply_to_parameters(start_cluster):
    cluster = start_cluster(2)
    connection = cluster.connect()
    connection.execute("CREATE TYPE rising AS ENUM ('9', '10'); CREATE DOMAIN amount AS integer;"
                       "CREATE TYPE falling AS ENUM ('10', '9')")
    other = cluster.connect(2)
    for name, values, expected in [("rising", [b"9", b"10"], b"t"),
                                   ("falling", [b"9", b"10"], b"f"),
                                   ("_rising", [b"{9}", b"{10}"], b"t"),
                                   ("amount", [b"9", b"10"], b"t")]:
        oid = fetch_value(connection, f"SELECT oid FROM pg_type WHERE typname = '{name}'")
        result = other.pgconn.exec_params(b"SELECT $1 < $2", values, [oid, oid])
        assert result.get_value(0, 0) == expected, name


def test_repeated_statement_reads_earlier_currval(start_cluster):
    cluster = start_cluster()
    migrator, application = cluster.connect(), cluster.connect()
    migrator.execute("CREATE TABLE items (id integer); CREATE SEQUENCE numbers")
    migrator.execute("SELECT pg_advisory_lock(1)")
    application.execute("SELECT nextval('numbers')")
    block = start_call(application.execute, """DO $$ DECLARE n bigint := lastval(); BEGIN
        PERFORM nextval('numbers'); PERFORM pg_advisory_xact_lock(2);
        PERFORM pg_advisory_xact_lock(1); INSERT INTO items (id) VALUES (n); END $$""")
    wait_until(lambda: not fetch_value(migrator, "SELECT pg_try_advisory_xact_lock(2)"), 20)
    migrator.execute("ALTER TABLE items ADD note text")
    migrator.execute("SELECT pg_advisory_unlock(1)")
    block.result()
    assert fetch_value(migrator, "SELECT id FROM items") == 1


def test_every_wait_ends_at_each_timeout(start_cluster):
    cluster = start_cluster(2, rtt_ms="100:100")
    cluster.connect(2).execute("CREATE SEQUENCE numbers MAXVALUE 9999; SELECT pg_advisory_lock(1)")
    for setting, expected in [("statement_timeout", "57014"), ("transaction_timeout", "40001")]:
        connection = cluster.connect(options=f"-c {setting}=300ms")
        for wait in ("pg_sleep(0.1)", "nextval('numbers')", "pg_advisory_lock(1)",
                     "count(*) FROM interlock_sites"):
            sql = f"DO $$ BEGIN FOR n IN 1..200 LOOP PERFORM {wait}; END LOOP; END $$"
            assert try_statement(connection, sql) == expected, wait


def test_copy_that_is_canceled_before_any_data_answers_once(start_cluster):
    with WireClient(start_cluster()) as client:
        client.exchange(encode_query("CREATE TABLE items (id integer)"))
        client.exchange(encode_statement("COPY items FROM STDIN"), SYNC, until="G")
        client.connection.cancel()
        assert client.receive_until("E") == [("E", "57014")]
        assert client.exchange(COPY_DONE, SYNC) == [("Z", b"I")]
        assert client.exchange(encode_query("")) == [("I",), ("Z", b"I")]


def test_chunks_of_copy_share_statement_timestamp(start_cluster):
    connection = start_cluster().connect()
    connection.execute(
        "CREATE TABLE notes (note text, at timestamptz DEFAULT statement_timestamp())")
    with connection.cursor().copy("COPY notes (note) FROM STDIN") as copy:
        copy.write(("x" * 1000 + "\n") * 5000)
    assert fetch_value(connection, "SELECT count(DISTINCT at) FROM notes") == 1


def test_copy_that_holds_its_rows_has_a_memory_limit(start_cluster):
    connection = start_cluster(settings=["node.query_memory_mib=16"]).connect()
    columns = ", ".join(f"c{index} integer" for index in range(1000))
    connection.execute(f"CREATE TABLE notes (id integer UNIQUE REFERENCES notes (id), {columns})")
    connection.execute("INSERT INTO notes (id) VALUES (1)")  # A load of an empty table is staged.
    with pytest.raises(psycopg.errors.OutOfMemory, match="COPY"):
        with connection.cursor().copy("COPY notes FROM STDIN CSV") as copy:
            copy.write(("," * 1000 + "\n") * 40_000)


def test_copy_holds_no_rows_for_other_triggers(start_cluster):
    connection = start_cluster(settings=["node.query_memory_mib=16"]).connect()
    columns = ", ".join(f"c{index} integer" for index in range(100))
    connection.execute(f"""CREATE TABLE notes ({columns});
        CREATE FUNCTION keep_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';
        CREATE TRIGGER a BEFORE UPDATE ON notes FOR EACH ROW EXECUTE FUNCTION keep_row();
        CREATE TRIGGER b AFTER DELETE ON notes FOR EACH ROW EXECUTE FUNCTION keep_row()""")
    with connection.cursor().copy("COPY notes FROM STDIN CSV") as copy:
        copy.write(("," * 99 + "\n") * 150_000)
    assert fetch_value(connection, "SELECT count(*) FROM notes") == 150_000


@pytest.mark.parametrize("copy_format", ["text", "csv"])
def test_copy_round_trip_keeps_every_u_feff(start_cluster, copy_format):
    connection = start_cluster().connect()
    connection.execute("CREATE TABLE codes (code text)")
    with connection.cursor().copy(
            f"COPY (VALUES ('\ufeff'), ('\ufeff')) TO STDOUT (FORMAT {copy_format})") as copy:
        data = b"".join(copy)
    with connection.cursor().copy(f"COPY codes FROM STDIN (FORMAT {copy_format})") as copy:
        copy.write(data)
    assert_script_results(connection, "SELECT length(code) FROM codes\n-- expected: 1 / 1")
