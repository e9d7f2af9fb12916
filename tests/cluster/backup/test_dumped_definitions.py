"""A dump keeps the meaning of definitions, in Interlock and in PostgreSQL."""

import subprocess

import psycopg
import pytest

from support import assert_script_results, format_result

SETUP = """
CREATE SCHEMA app
SET search_path = app
CREATE TABLE wagons (id integer PRIMARY KEY, weight integer, name varchar(9))
CREATE TABLE loads (id integer, amount integer)
INSERT INTO wagons VALUES (1, 50, 'a'), (2, 60, 'b')
INSERT INTO loads VALUES (1, 5), (3, 7)"""

# It follows each case's definitions, and gives every old name another meaning.
MIGRATION = """
ALTER TABLE wagons RENAME weight TO mass
ALTER TABLE wagons RENAME id TO number
ALTER TABLE wagons ADD weight integer DEFAULT -1, ADD id integer DEFAULT -2,
  ADD amount integer DEFAULT -3
ALTER TABLE loads ADD weight integer DEFAULT -4, ADD name text DEFAULT 'x'
ALTER TABLE wagons RENAME TO cars
CREATE TABLE wagons (id integer)
SET TimeZone = 'UTC'
"""

VIEW_QUERIES = [
    "TABLE wagons",
    "SELECT*FROM ONLY (wagons) UNION ALL TABLE ONLY wagons",
    "SELECT weight, amount FROM wagons w, loads WHERE w.id = app.loads.id",
    "SELECT * FROM wagons NATURAL JOIN loads",
    "SELECT * FROM wagons FULL JOIN loads USING (id)",
    "SELECT j.* FROM (wagons JOIN loads USING (id)) j WHERE j.weight > 0",
    "SELECT * FROM wagons w (a, b)",
    "SELECT w.*, count(amount) FROM wagons w LEFT JOIN loads ON loads.id = w.id GROUP BY w.id",
    "SELECT amount % 2 AS weight, count(*) FROM loads GROUP BY weight",
    "WITH wagons AS (SELECT weight + 1 AS weight FROM wagons) SELECT * FROM wagons",
    "SELECT id FROM wagons FOR UPDATE OF wagons",
    "SELECT to_jsonb(wagons), weight FROM wagons",
    "SELECT * FROM (SELECT * FROM loads, (SELECT 1 AS a, 2 AS a) s) t (a, b, c, d)",
    "SELECT * FROM list_wagons() WITH ORDINALITY",
    "SELECT weight, amount FROM list_wagons() w (a), loads",
    "SELECT (list_wagons()).weight",
    'SELECT ((list_wagons()))."weight"::text, (list_wagons()) . "id"FROM loads ORDER BY weight, id',
    "SELECT weight, id FROM (SELECT (list_wagons()).weight, (list_wagons()).id + 1 AS id) s",
    r'SELECT (list_wagons()).U&"w\0065ight"',
    """SELECT (U&"list_wagons"()).u&"w!0065ight" UESCAPE '!' """,
    """SELECT U&"w".* FROM U&"wagons" U&"w" UNION ALL TABLE app.U&"w!0061gons" UESCAPE '!'""",
    "SELECT w.weight FROM ROWS FROM (list_wagons(), generate_series(1, 1)) w",
    "SELECT * FROM ROWS FROM (generate_series(1, 3), list_wagons(), upper('a')) WITH ORDINALITY",
    "SELECT b, weight, n FROM ROWS FROM (json_each('{}'), list_wagons()) w (a, x, b), "
    "ROWS FROM (list_wagons(), abs(1)) WITH ORDINALITY v (c, d, e, f, n) WHERE b = c",
    "SELECT 'now'::timestamptz, '{2030-01-01}'::timestamptz[] AS days, "
    "'2030-01-01 00:00+09'::timestamptz IN ('2030-01-01', E'2031-01-01') AS is_listed",
    "SELECT now() - now() + '2030-01-01'::timestamptz AS at UNION SELECT '2031-01-01'",
]

# Each case has definitions, and a query.
CASES = {f"view_{index}": (f"""
SET TimeZone = 'Asia/Tokyo'
CREATE FUNCTION list_wagons() RETURNS SETOF wagons LANGUAGE plpgsql
  AS 'BEGIN RETURN QUERY SELECT * FROM wagons; END'
CREATE VIEW report AS {query}
CREATE OR REPLACE FUNCTION list_wagons() RETURNS SETOF wagons LANGUAGE plpgsql
  AS 'BEGIN RETURN QUERY SELECT * FROM cars; END'""", "SELECT * FROM report ORDER BY 1")
         for index, query in enumerate(VIEW_QUERIES)} | {
    "writes": ("""
CREATE FUNCTION load_wagons(amount integer) RETURNS bigint BEGIN ATOMIC
  UPDATE wagons SET weight = weight + amount WHERE id = 1;
  UPDATE wagons w SET (weight, name) = (weight + amount, 'c') FROM loads WHERE loads.id = w.id;
  INSERT INTO wagons (weight, id) VALUES (1, 1), (9, 9)
    ON CONFLICT (id) DO UPDATE SET weight = wagons.weight + excluded.weight;
  WITH removed AS (DELETE FROM wagons WHERE id = 2 RETURNING *)
    INSERT INTO loads SELECT id, weight FROM removed;
  WITH changed AS (UPDATE wagons SET weight = weight * 2 RETURNING weight)
    SELECT sum(weight) + (SELECT sum(loads.amount) FROM loads) FROM changed;
  END""", "SELECT load_wagons(100)"),
    "nested_function_bodies": ("""
CREATE FUNCTION count_loads() RETURNS bigint LANGUAGE sql STABLE AS 'SELECT count(*) FROM loads'
CREATE VIEW counts AS SELECT count_loads() AS total
CREATE FUNCTION get_total() RETURNS bigint RETURN (TABLE counts)
CREATE FUNCTION negate(total bigint DEFAULT count_loads()) RETURNS bigint RETURN -total
CREATE VIEW report AS SELECT total, get_total(), negate() FROM counts""", "TABLE report"),
    "result_field_in_routine": ("""
CREATE FUNCTION get_wagon() RETURNS wagons LANGUAGE plpgsql AS 'BEGIN END'
CREATE FUNCTION add_weight(base integer DEFAULT (get_wagon()).weight) RETURNS integer
  RETURN base + (get_wagon()).weight
CREATE OR REPLACE FUNCTION get_wagon() RETURNS wagons LANGUAGE plpgsql
  AS 'DECLARE car cars; BEGIN SELECT * INTO car FROM cars WHERE number = 1; RETURN car; END'""",
                                "SELECT add_weight()"),
    "unicode_names_in_write": (r"""
CREATE FUNCTION add_wagon() RETURNS integer BEGIN ATOMIC
  INSERT INTO U&"w\0061gons" (U&"\0069d") VALUES (1) ON CONFLICT (U&"id")
    DO UPDATE SET U&"w!0065ight" UESCAPE '!' = 7 RETURNING U&"w\0065ight";
  END""", "SELECT add_wagon()"),
    "named_arbiter": ("""
CREATE FUNCTION add_wagon() RETURNS integer BEGIN ATOMIC
  INSERT INTO wagons VALUES (1) ON CONFLICT ON CONSTRAINT wagons_pkey DO UPDATE SET weight = 7
    RETURNING weight;
  END""", "SELECT add_wagon()"),
    "signature": ("""
SET TimeZone = 'Asia/Tokyo'
CREATE TYPE state AS ENUM ('open')
CREATE DOMAIN code AS text
CREATE FUNCTION describe(w wagons.weight%TYPE, c code DEFAULT 'a', s state DEFAULT 'open'::state,
  at timestamptz DEFAULT '2030-01-01') RETURNS TABLE (states state[], moment timestamptz)
  LANGUAGE sql SET search_path = '' AS 'SELECT ARRAY[s], at'""", "SELECT * FROM describe(1)"),
    "sequences": ("""
CREATE SEQUENCE numbers
CREATE TABLE tickets (code text DEFAULT 'T' || nextval('numbers'),
  is_late boolean DEFAULT (nextval('numbers') > 1 OR false))
CREATE VIEW next_number AS SELECT nextval('numbers')
ALTER SEQUENCE numbers RENAME TO serials""", """
INSERT INTO tickets DEFAULT VALUES; SELECT * FROM tickets, next_number"""),
    "tables_without_stored_columns": ("""
CREATE TABLE marks ()
CREATE TABLE ones (one integer GENERATED ALWAYS AS (1) STORED)
INSERT INTO marks SELECT FROM generate_series(1, 3)
INSERT INTO ones DEFAULT VALUES""", "SELECT sum(one) FROM marks, ones"),
    "arbiter": ("""
CREATE TABLE users (email varchar(20), score integer)
CREATE UNIQUE INDEX ON users (lower(email)) WHERE score > 0.5
INSERT INTO users VALUES ('x', 1)""", """
INSERT INTO users VALUES ('X', 1) ON CONFLICT (lower(email)) WHERE score > 0.5 DO NOTHING"""),
    "domain_that_names_enum": ("""
CREATE TYPE state AS ENUM ('open', 'paid')
CREATE DOMAIN label AS text CHECK (VALUE <> 'paid'::state::text OR VALUE::state > 'open')
CREATE TABLE bills (label label)""", "INSERT INTO bills VALUES ('paid')"),
    "overloads": ("""
CREATE FUNCTION rate(tons integer) RETURNS text RETURN 'integer'
CREATE FUNCTION rate(tons numeric) RETURNS text RETURN 'numeric'
CREATE FUNCTION rate(label text, tons integer) RETURNS text RETURN label || rate(tons)
CREATE FUNCTION early_rate() RETURNS text RETURN rate(1)
COMMENT ON FUNCTION rate(numeric) IS 'by weight'
CREATE TABLE quotes (price text DEFAULT rate(1.5))
CREATE TABLE copies (LIKE quotes INCLUDING ALL)
CREATE VIEW rates AS SELECT rate(1) AS whole, rate('a', 2) AS labeled""", """
WITH added AS (INSERT INTO copies DEFAULT VALUES RETURNING *) SELECT * FROM added, rates"""),
    "statement_and_disabled_triggers": ("""
CREATE TABLE events (name text)
CREATE FUNCTION log_event() RETURNS trigger LANGUAGE plpgsql
  AS 'BEGIN INSERT INTO events VALUES (TG_NAME || TG_LEVEL); RETURN NULL; END'
CREATE TRIGGER active AFTER UPDATE ON loads FOR EACH STATEMENT EXECUTE FUNCTION log_event()
CREATE TRIGGER inactive AFTER UPDATE ON loads FOR EACH ROW EXECUTE FUNCTION log_event()
ALTER TABLE loads DISABLE TRIGGER inactive""", "UPDATE loads SET amount = 1; TABLE events"),
}


@pytest.mark.parametrize("name", CASES)
def test_restored_definitions_give_same_result(start_cluster, postgresql, name):
    script, query = CASES[name]
    cluster = start_cluster()
    connection = cluster.connect()
    assert_script_results(connection, SETUP + script + MIGRATION)
    dump = subprocess.run(["pg_dump", "--no-owner", "--schema=app", cluster.get_url()],
                          capture_output=True, text=True, timeout=60)
    assert (dump.returncode, dump.stderr) == (0, ""), dump.stderr
    expected = format_result(connection.pgconn.exec_(query.encode()))
    assert not expected.startswith("ERROR")
    connection.execute("DROP SCHEMA app CASCADE")

    reference_url = psycopg.conninfo.make_conninfo(**postgresql.get_connection_parameters())
    for url in (cluster.get_url(), reference_url):
        restore = subprocess.run(["psql", "--no-psqlrc", url], input=dump.stdout,
                                 capture_output=True, text=True, timeout=60)
        with psycopg.connect(url, autocommit=True) as restored:
            restored.execute("SET search_path = app")
            actual = format_result(restored.pgconn.exec_(query.encode()))
            restored.execute("DROP SCHEMA app CASCADE")
        assert (restore.stderr, actual) == ("", expected), dump.stdout
