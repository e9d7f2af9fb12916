"""When routines, WITH queries, foreign keys and cursors run. PostgreSQL is the control."""

import uuid

import pytest

from support import BY_SITE, assert_script_results, insert_series

SCHEMA = """
CREATE SEQUENCE numbers
CREATE TABLE wagons (site integer, id integer, n integer, PRIMARY KEY (site, id)) {placement}
CREATE FUNCTION count_wagons() RETURNS bigint LANGUAGE plpgsql
  AS 'BEGIN RETURN (SELECT count(*) FROM wagons); END'
CREATE FUNCTION sum_wagons() RETURNS bigint LANGUAGE sql AS 'SELECT sum(n) FROM wagons'
"""

FILL = "INSERT INTO wagons SELECT k % 2 + 1, k, 0 FROM generate_series(1, 6) k\n"

CASES = {
    "returned_row_of_nulls": """
CREATE TABLE notes (author text, body text)
CREATE FUNCTION make_sql_note(kind text) RETURNS notes LANGUAGE sql
  AS $$ SELECT NULL::text, NULL::text WHERE kind = 'sql' $$
CREATE FUNCTION make_outputs(kind text, OUT author text, OUT body text) LANGUAGE plpgsql STRICT
  AS 'BEGIN END'
CREATE FUNCTION make_note(kind text) RETURNS notes LANGUAGE plpgsql AS $$
  DECLARE note notes;
  BEGIN
    IF kind = 'null' THEN RETURN NULL; END IF;
    IF kind = 'field' THEN note.body := NULL; END IF;
    IF kind LIKE 'sql%' THEN RETURN make_sql_note(kind); END IF;
    RETURN note;
  END $$
CREATE FUNCTION clear_note() RETURNS trigger LANGUAGE plpgsql AS $$
  BEGIN
    IF NEW.author = 'return' THEN RETURN make_note(NEW.body); END IF;
    IF NEW.author = 'outputs' THEN NEW := make_outputs(NEW.body); RETURN NEW; END IF;
    NEW := make_note(NEW.body);
    RETURN NEW;
  END $$
CREATE TRIGGER clear_note BEFORE INSERT ON notes FOR EACH ROW EXECUTE FUNCTION clear_note()
INSERT INTO notes VALUES ('assign', 'sql'), ('return', 'sql'), ('assign', 'field'),
  ('return', 'field'), ('outputs', 'any')
-- expected: INSERT 0 5
INSERT INTO notes VALUES ('assign', 'sql without row'), ('return', 'sql without row'),
  ('assign', 'null'), ('return', 'null'), ('return', 'unassigned'), ('outputs', NULL)
-- expected: INSERT 0 0
""",
    "domain_of_row_variable": """
CREATE DOMAIN positive AS integer NOT NULL CHECK (VALUE > 0)
CREATE TABLE loads (id integer, weight positive)
INSERT INTO loads VALUES (1, 1)
DO $$ DECLARE l loads%ROWTYPE; BEGIN l.weight := -1; END $$
-- expected: ERROR 23514
DO $$ DECLARE l loads; BEGIN l.weight := NULL; END $$
-- expected: ERROR 23502
DO $$ DECLARE l loads; BEGIN SELECT id, -weight INTO l FROM loads; END $$
-- expected: ERROR 23514
DO $$ DECLARE l loads; BEGIN SELECT -1 INTO l.weight; END $$
-- expected: ERROR 23514
DO $$ DECLARE l loads; BEGIN l := ROW(1, 0); END $$
-- expected: ERROR 23514
DO $$ DECLARE l loads; BEGIN FOR l IN SELECT 1, 0 LOOP END LOOP; END $$
-- expected: ERROR 23514
DO $$ DECLARE l loads; c CURSOR FOR SELECT 1, 0; BEGIN OPEN c; FETCH c INTO l; END $$
-- expected: ERROR 23514
DO $$ DECLARE l loads; copy loads; c CURSOR FOR SELECT * FROM loads;
  BEGIN
    l.id := 1; copy := l; l := NULL;
    SELECT 1, 1 INTO l WHERE false;
    SELECT loads.* INTO l FROM (SELECT) s LEFT JOIN loads ON false;
    OPEN c; FETCH c INTO l; FETCH c INTO l;
  END $$
""",
    "domain_of_parameter": """
CREATE DOMAIN positive AS integer CHECK (VALUE > 0)
CREATE TABLE loads (weight positive)
CREATE FUNCTION decrement(w loads.weight%TYPE) RETURNS integer LANGUAGE plpgsql
  AS 'BEGIN w := w - 1; RETURN w; END'
CREATE FUNCTION negate(w loads.weight%TYPE) RETURNS integer LANGUAGE sql AS 'SELECT -w'
CREATE FUNCTION to_weight(w integer) RETURNS loads.weight%TYPE LANGUAGE sql AS 'SELECT w'
CREATE FUNCTION return_weight(w integer) RETURNS loads.weight%TYPE LANGUAGE plpgsql
  AS 'BEGIN RETURN w; END'
CREATE FUNCTION set_weight(w integer, OUT result loads.weight%TYPE) LANGUAGE plpgsql
  AS 'BEGIN result := w; END'
DROP TABLE loads
SELECT decrement(2), negate(1), negate(NULL) IS NULL, to_weight(3), return_weight(4), set_weight(5)
-- expected: 1 | -1 | t | 3 | 4 | 5
SELECT decrement(1)
-- expected: ERROR 23514
SELECT negate(k) FROM generate_series(0, 1) k
-- expected: ERROR 23514
SELECT to_weight(0)
-- expected: ERROR 23514
SELECT return_weight(0)
-- expected: ERROR 23514
SELECT set_weight(0)
-- expected: ERROR 23514
DROP DOMAIN positive
-- expected: ERROR 2BP01
SELECT pg_get_function_arguments(oid) FROM pg_proc WHERE proname = 'negate'
  AND pronamespace = (SELECT oid FROM pg_namespace WHERE nspname = current_schema())
-- expected: w positive
DROP FUNCTION negate(positive)
CREATE FUNCTION negate(w positive) RETURNS integer LANGUAGE plpgsql AS 'BEGIN RETURN -w; END'
SELECT negate(0)
-- expected: ERROR 23514
""",
    "type_modifiers": """
CREATE DOMAIN amount AS numeric(12, 2)
CREATE DOMAIN short_code AS varchar(3)
CREATE DOMAIN positive AS integer CHECK (VALUE > 0)
CREATE TABLE prices (price numeric(8, 2), code varchar(3), total amount, weight positive)
INSERT INTO prices VALUES (1, 'a', 1, 1)
CREATE FUNCTION split_price() RETURNS numeric LANGUAGE plpgsql AS $$ DECLARE r record; BEGIN
  FOR r IN SELECT * FROM prices LOOP r.price := r.price / 3; END LOOP; RETURN r.price * 3; END $$
CREATE FUNCTION divide(total amount) RETURNS amount RETURN total / 3
CREATE FUNCTION multiply(total prices.total%TYPE) RETURNS numeric LANGUAGE plpgsql
  AS 'BEGIN RETURN total * 3; END'
CREATE FUNCTION get_length(code short_code) RETURNS integer RETURN length(code)
SELECT split_price(), divide(1), multiply(0.333), get_length('abc')
-- expected: 0.99 | 0.33 | 0.99 | 3
SELECT get_length('abcd')
-- expected: ERROR 22001
DO $$ DECLARE r record; BEGIN SELECT * INTO r FROM prices; r.code := 'abcd'; END $$
-- expected: ERROR 22001
DO $$ DECLARE r record; BEGIN DELETE FROM prices RETURNING * INTO r; r.weight := 0; END $$
-- expected: ERROR 23514
""",
    "trigger_with_constant_arguments": """
CREATE TABLE tickets (id serial, token uuid DEFAULT gen_random_uuid(), price integer)
CREATE FUNCTION count_ticket() RETURNS trigger LANGUAGE plpgsql
  AS $$ BEGIN PERFORM nextval('numbers'); RETURN coalesce(NEW, OLD); END $$
CREATE TRIGGER early BEFORE INSERT ON tickets FOR EACH ROW EXECUTE FUNCTION count_ticket()
CREATE TRIGGER late AFTER INSERT ON tickets FOR EACH ROW EXECUTE FUNCTION count_ticket()
INSERT INTO tickets (price) SELECT 10 FROM generate_series(1, 3)
SELECT count(*), count(DISTINCT id), count(DISTINCT token), currval('numbers') FROM tickets
-- expected: 3 | 3 | 3 | 6
""",
    "serial_before_currval": """
CREATE TABLE orders (id serial, code text DEFAULT 'C' || currval('orders_id_seq'), root bigint)
INSERT INTO orders (root) VALUES (0), (0) RETURNING id, code
-- expected: 1 | C1 / 2 | C2
INSERT INTO orders (id, root) VALUES (DEFAULT, lastval()), (DEFAULT, lastval()) RETURNING id, root
-- expected: 3 | 3 / 4 | 4
INSERT INTO orders (root) VALUES (lastval()), (lastval()) RETURNING id, root
-- expected: 5 | 4 / 6 | 5
INSERT INTO orders (code, root) SELECT '', lastval() FROM generate_series(1, 2) RETURNING id, root
-- expected: 7 | 6 / 8 | 7
""",
    "check_before_cascade": """
CREATE TABLE trains (id integer PRIMARY KEY)
CREATE TABLE loads (train integer REFERENCES trains ON DELETE CASCADE ON UPDATE CASCADE)
CREATE TABLE crews (train integer REFERENCES trains ON DELETE SET NULL DEFERRABLE)
INSERT INTO trains VALUES (7), (8), (9)
WITH removed AS (DELETE FROM trains) INSERT INTO loads VALUES (7)
-- expected: ERROR 23503
WITH changed AS (UPDATE trains SET id = id + 10) INSERT INTO loads VALUES (7)
-- expected: ERROR 23503
WITH added AS (INSERT INTO crews VALUES (7) RETURNING train)
  DELETE FROM trains WHERE id IN (SELECT train FROM added)
-- expected: ERROR 23503
WITH removed AS (DELETE FROM trains WHERE id = 7 RETURNING id)
  INSERT INTO loads SELECT id FROM removed
-- expected: INSERT 0 1
WITH removed AS (DELETE FROM trains WHERE id = 8) INSERT INTO loads VALUES (9)
SELECT train FROM loads
-- expected: 9
BEGIN
SET CONSTRAINTS ALL DEFERRED
WITH removed AS (DELETE FROM trains) INSERT INTO crews VALUES (9)
COMMIT
SELECT train IS NULL FROM crews
-- expected: t
""",
    "function_after_writing_with": """
WITH added AS (INSERT INTO wagons VALUES (1, 1, 1), (2, 2, 1), (1, 3, 1) RETURNING id)
  SELECT id, count_wagons() FROM added
-- expected: 1 | 1 / 2 | 2 / 3 | 3
WITH changed AS (UPDATE wagons SET n = 2 RETURNING id) SELECT sum_wagons() FROM changed LIMIT 2
-- expected: 4 / 5
WITH changed AS (UPDATE wagons SET n = n + 1 RETURNING id)
  SELECT count(*), sum_wagons() FROM changed
-- expected: 3 | 9
WITH changed AS (UPDATE wagons SET n = n + 1 RETURNING id)
  SELECT (SELECT array_agg(sum_wagons()) FROM changed), (SELECT sum(n) FROM wagons)
-- expected: {10,11,12} | 9
CREATE TABLE copies (n bigint)
WITH removed AS (DELETE FROM wagons RETURNING id)
  INSERT INTO copies SELECT id FROM removed RETURNING count_wagons()
-- expected: 2 / 1 / 0
CREATE FUNCTION count_copies() RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM copies'
WITH added AS (INSERT INTO wagons SELECT 2, k, count_copies() FROM generate_series(1, 3) k
  RETURNING n) INSERT INTO copies SELECT n FROM added RETURNING n
-- expected: 3 / 4 / 5
""",
    "function_after_function_in_with": FILL + """
CREATE TABLE entries (id integer)
CREATE TABLE trace (steps text)
INSERT INTO trace VALUES ('')
CREATE FUNCTION add_entry(id integer) RETURNS integer LANGUAGE sql
  AS 'INSERT INTO entries VALUES (id) RETURNING id'
CREATE FUNCTION count_entries() RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM entries'
CREATE FUNCTION add_step(step text) RETURNS integer LANGUAGE plpgsql
  AS 'BEGIN UPDATE trace SET steps = steps || step; RETURN 0; END'
WITH w AS (UPDATE wagons SET n = add_entry(id) WHERE site = 2 RETURNING id)
  SELECT count_entries() FROM w
-- expected: 1 / 2 / 3
WITH w AS (UPDATE wagons SET n = count_entries() WHERE site = 2 RETURNING n)
  SELECT add_entry(n) FROM w
-- expected: 3 / 4 / 5
WITH w AS (INSERT INTO wagons VALUES (1, 7, 0), (2, 8, 0) RETURNING add_entry(id))
  SELECT count_entries() FROM w
-- expected: 7 / 8
WITH w AS (DELETE FROM wagons WHERE id > 6 RETURNING add_entry(id) AS id)
  INSERT INTO trace SELECT count_entries() FROM w RETURNING steps
-- expected: 9 / 10
DELETE FROM trace WHERE steps <> ''
WITH w AS (UPDATE wagons SET n = add_step('a') WHERE site = 1 RETURNING id)
  SELECT count(add_step('b')) FROM w
SELECT steps FROM trace
-- expected: ababab
CREATE FUNCTION log_wagon() RETURNS trigger LANGUAGE plpgsql
  AS 'BEGIN PERFORM add_entry(NEW.id); RETURN NEW; END'
CREATE FUNCTION get_count(id integer) RETURNS SETOF bigint LANGUAGE sql
  AS 'SELECT count(*) FROM entries'
CREATE TRIGGER early BEFORE UPDATE ON wagons FOR EACH ROW EXECUTE FUNCTION log_wagon()
CREATE TRIGGER late AFTER UPDATE ON wagons FOR EACH ROW EXECUTE FUNCTION log_wagon()
WITH w AS (UPDATE wagons SET n = 1 WHERE site = 2 RETURNING id) SELECT c FROM w, get_count(id) c
-- expected: 11 / 12 / 13
""",
    "error_in_suspended_query": """
CREATE FUNCTION add_wagons(divisor integer) RETURNS text LANGUAGE plpgsql AS $$
  DECLARE result text;
  BEGIN
    WITH added AS (INSERT INTO wagons SELECT 2, k, 6 / (k - divisor) FROM generate_series(1, 3) k
      RETURNING id) SELECT string_agg((count_wagons() / (id + divisor))::text, ',') INTO result
      FROM added;
    RETURN result;
  EXCEPTION WHEN division_by_zero OR unique_violation THEN RETURN SQLSTATE;
  END $$
SELECT add_wagons(d) FROM unnest(ARRAY[2, -2, 0, 0]) d
-- expected: 22012 / 22012 / 1,1,1 / 23505
WITH added AS (INSERT INTO wagons SELECT 1, k, 0 FROM generate_series(1, 3) k RETURNING id)
  SELECT count_wagons() / (id - 2) FROM added
-- expected: ERROR 22012
SELECT count_wagons()
-- expected: 3
""",
    "volatile_with_query": """
WITH s AS (SELECT nextval('numbers') AS n FROM generate_series(1, 2))
  SELECT n, nextval('numbers') FROM s
-- expected: 1 | 2 / 3 | 4
WITH s AS (SELECT nextval('numbers') AS n FROM generate_series(1, 9))
  SELECT (SELECT n FROM s LIMIT 1), (SELECT n FROM s OFFSET 2 LIMIT 1)
-- expected: 5 | 7
WITH s AS (SELECT nextval('numbers') AS n FROM generate_series(1, 20000))
  SELECT count(DISTINCT n), max(n) FROM ((SELECT n FROM s LIMIT 15000) UNION ALL
    (SELECT n FROM s LIMIT 17000) UNION ALL SELECT n FROM s) u
-- expected: 20000 | 20007
""",
    "subquery_in_row_that_offset_skips": FILL + """
CREATE TABLE slots (id integer PRIMARY KEY, price integer)
INSERT INTO slots VALUES (1, 0), (2, 5), (3, 2), (4, 0)
CREATE FUNCTION get_ratio(key integer) RETURNS integer STABLE LANGUAGE plpgsql
  AS 'BEGIN RETURN (SELECT 10 / price FROM slots WHERE id = key); END'
SELECT (SELECT 10 / price FROM slots WHERE id = w.id) FROM wagons w ORDER BY id OFFSET 4
-- expected: ERROR 22012
SELECT (SELECT 10 / price FROM slots WHERE id = w.id) FROM slots w ORDER BY id LIMIT 1 OFFSET 1
-- expected: ERROR 22012
SELECT EXISTS (SELECT FROM slots WHERE id = w.id AND 10 / price > 0) FROM wagons w
  ORDER BY id OFFSET 4
-- expected: ERROR 22012
SELECT (SELECT price FROM slots WHERE id > w.id) FROM wagons w ORDER BY id OFFSET 2
-- expected: ERROR 21000
SELECT 10 / (SELECT price FROM slots WHERE id = w.id) FROM wagons w ORDER BY id OFFSET 4
-- expected: ERROR 22012
SELECT get_ratio(id) FROM wagons ORDER BY id OFFSET 4
-- expected: ERROR 22012
SELECT id, (SELECT 10 / price FROM slots WHERE id = w.id + 1), get_ratio(id + 1) FROM wagons w
  ORDER BY id LIMIT 1 OFFSET 1
-- expected: 2 | 5 | 5
SELECT id, (SELECT 10 / price FROM slots WHERE id = w.id + 1) FROM slots w
  ORDER BY id LIMIT 1 OFFSET 1
-- expected: 2 | 5
SELECT id, (SELECT 10 / price FROM slots WHERE id = w.id + 1) FROM slots w
  ORDER BY price > 9, id LIMIT 1 OFFSET 1
-- expected: 2 | 5
SELECT id FROM (SELECT id, (SELECT 10 / price FROM slots WHERE id = w.id) FROM wagons w
  ORDER BY id OFFSET 5) page
-- expected: 6
""",
    "volatile_recursion": """
WITH RECURSIVE r (n) AS (SELECT 0::bigint UNION ALL SELECT nextval('numbers') FROM r WHERE n < 9)
  SELECT EXISTS (SELECT FROM r WHERE n = 2)
SELECT currval('numbers')
-- expected: 2
WITH RECURSIVE r (n, x) AS (SELECT 1, random() UNION ALL SELECT n + 1, random() FROM r)
  SELECT (SELECT sum(n) FROM (SELECT n FROM r LIMIT 4) s)
-- expected: 10
""",
    "volatile_source_in_correlated_subquery": """
SELECT (SELECT count(*) + n FROM generate_series(1, nextval('numbers')))
  FROM generate_series(1, 3) n
-- expected: 2 / 3 / 4
SELECT (SELECT x + n FROM unnest(ARRAY[nextval('numbers')]) x) FROM generate_series(1, 3) n
-- expected: 3 / 4 / 5
SELECT (SELECT x + n FROM nextval('numbers') x) FROM generate_series(1, 3) n
-- expected: 4 / 5 / 6
SELECT (WITH s AS (SELECT nextval('numbers') AS x FROM generate_series(1, 9))
  SELECT x + n FROM s LIMIT 1) FROM generate_series(1, 3) n
-- expected: 5 / 6 / 7
SELECT (WITH s AS (SELECT nextval('numbers') + n AS x FROM generate_series(1, 9))
  SELECT x FROM s LIMIT 1) FROM generate_series(1, 2) n
-- expected: 6 / 8
SELECT unnest(ARRAY[nextval('numbers')]) FROM generate_series(1, 2)
-- expected: 7 / 8
""",
    "routine_keeps_values": FILL + """
CREATE FUNCTION rewrite_wagon(wagon integer, method text) RETURNS integer LANGUAGE plpgsql AS $$
  BEGIN
    IF method = 'replace' THEN
      DELETE FROM wagons WHERE id = wagon;
      INSERT INTO wagons VALUES (wagon % 2 + 1, wagon, 0);
    ELSIF method = 'upsert' THEN
      INSERT INTO wagons VALUES (wagon % 2 + 1, wagon, 0)
        ON CONFLICT (site, id) DO UPDATE SET n = 0;
    ELSE
      UPDATE wagons SET n = n + (method = 'change')::integer WHERE id = wagon;
    END IF;
    RETURN 1 / (method <> 'fail')::integer;
  EXCEPTION WHEN division_by_zero THEN RETURN 0;
  END $$
UPDATE wagons SET n = rewrite_wagon(id, 'update') WHERE id = 1
-- expected: ERROR 27000
UPDATE wagons SET n = rewrite_wagon(id, 'replace') WHERE id = 1
-- expected: ERROR 27000
DELETE FROM wagons WHERE id = 1 AND rewrite_wagon(id, 'upsert') = 1
-- expected: ERROR 27000
UPDATE wagons SET n = rewrite_wagon(id, 'fail')
-- expected: UPDATE 6
DO 'BEGIN FOR k IN 1..2 LOOP UPDATE wagons SET n = rewrite_wagon(3 - k, ''update'') WHERE id = k;
  END LOOP; END'
WITH u AS (INSERT INTO wagons VALUES (2, 1, 0) ON CONFLICT (site, id) DO UPDATE SET n = 5
  RETURNING rewrite_wagon(2, 'change')) UPDATE wagons SET n = 9 FROM u WHERE id = 2
-- expected: ERROR 27000
""",
    "routine_beside_upsert_of_key": FILL + """
CREATE UNIQUE INDEX ON wagons (id)
CREATE FUNCTION change_wagon(wagon integer, method text) RETURNS integer LANGUAGE plpgsql AS $$
  BEGIN
    UPDATE wagons SET n = n + 1 WHERE id = wagon AND method = 'update';
    DELETE FROM wagons WHERE id = wagon AND method = 'delete';
    RETURN wagon;
  END $$
WITH u AS (INSERT INTO wagons VALUES (2, 1, 0) ON CONFLICT (site, id) DO UPDATE SET id = 11
  RETURNING change_wagon(2, 'update')) UPDATE wagons SET n = 9 FROM u WHERE id = 2
-- expected: ERROR 27000
WITH u AS (INSERT INTO wagons VALUES (1, 1, 0), (1, 4, 0) ON CONFLICT (id)
  DO UPDATE SET id = wagons.id + 10 RETURNING change_wagon(3, 'delete'))
  DELETE FROM wagons WHERE (SELECT count(*) FROM u) > 0
-- expected: ERROR 27000
WITH u AS (INSERT INTO wagons VALUES (1, 1, 0), (1, 4, 0), (1, 7, 0) ON CONFLICT (id)
  DO UPDATE SET id = wagons.id + 10 RETURNING change_wagon(6, 'update'))
  UPDATE wagons SET n = 9 WHERE id <> 6 AND (SELECT count(*) FROM u) > 0
-- expected: UPDATE 3
CREATE FUNCTION move_wagon() RETURNS trigger LANGUAGE plpgsql
  AS 'BEGIN NEW.site := 3 - NEW.site; RETURN NEW; END'
CREATE TRIGGER move_wagon BEFORE UPDATE ON wagons FOR EACH ROW EXECUTE FUNCTION move_wagon()
WITH u AS (INSERT INTO wagons VALUES (1, 2, 0), (2, 3, 0) ON CONFLICT (site, id)
  DO UPDATE SET n = 5 WHERE wagons.id = 2 RETURNING change_wagon(0, 'update'))
  DELETE FROM wagons WHERE id < 6 AND (SELECT count(*) FROM u) > 0
-- expected: DELETE 2
SELECT site, id, n FROM wagons ORDER BY id
-- expected: 2 | 2 | 5 / 1 | 6 | 3 / 1 | 7 | 0 / 2 | 11 | 0 / 1 | 14 | 0
""",
    "clock": """
INSERT INTO wagons SELECT k % 2 + 1, k, 0 FROM generate_series(1, 500) k
ALTER TABLE wagons ADD updated_at timestamptz
INSERT INTO wagons SELECT site, id FROM wagons
  ON CONFLICT (site, id) DO UPDATE SET updated_at = clock_timestamp()
SELECT count(DISTINCT updated_at) > 10 FROM wagons
-- expected: t
UPDATE wagons SET updated_at = clock_timestamp() FROM generate_series(1, 500) k WHERE id = k
SELECT count(DISTINCT updated_at) > 10 FROM wagons
-- expected: t
WITH u AS (UPDATE wagons SET updated_at = clock_timestamp() RETURNING updated_at)
  SELECT count(DISTINCT updated_at) > 10, min(updated_at) >= statement_timestamp(),
    max(updated_at) <= clock_timestamp() FROM u
-- expected: t | t | t
WITH u AS (UPDATE wagons SET updated_at = clock_timestamp() WHERE site = 1
  AND id = ANY ((SELECT array_agg(k) FROM generate_series(1, 500) k)::integer[]) RETURNING *)
  SELECT count(DISTINCT updated_at) > 10 FROM u
-- expected: t
""",
    "clock_in_condition": """
INSERT INTO wagons SELECT k % 2 + 1, k, 0 FROM generate_series(1, 20000) k
SELECT count(*) > 0 FROM wagons WHERE clock_timestamp() + id * INTERVAL '0 s' < clock_timestamp()
-- expected: t
SELECT count(*) BETWEEN 1 AND 9999 FROM wagons
  WHERE site = 1 AND extract(microseconds FROM clock_timestamp())::bigint % 2 = n
-- expected: t
WITH u AS (UPDATE wagons SET n = 1 WHERE clock_timestamp() + n * INTERVAL '1 s' <> clock_timestamp()
  RETURNING id) SELECT count(*) > 0 FROM u
-- expected: t
DELETE FROM wagons WHERE id > 100
ALTER TABLE wagons ADD expires_at timestamptz
UPDATE wagons SET expires_at = now() + INTERVAL '0.2 s'
SELECT count(slept) <= 20 FROM (SELECT pg_sleep(0.01)::text AS slept FROM wagons
  WHERE clock_timestamp() < expires_at) s
-- expected: t
UPDATE wagons SET expires_at = now() + INTERVAL '0.2 s'
WITH u AS (UPDATE wagons SET n = length(pg_sleep(0.1)::text) WHERE site = 1
  AND id IN (2, 4, 6, 8, 10) AND clock_timestamp() < expires_at RETURNING id)
  SELECT count(*) <= 2 FROM u
-- expected: t
""",
    "write_during_cursor": FILL + """
BEGIN
DECLARE started CURSOR FOR SELECT nextval('numbers'), id, 6 / (4 - id) FROM wagons WHERE site = 1
DECLARE numbered CURSOR FOR SELECT nextval('numbers'), id, n,
  (SELECT count(*) FROM wagons other WHERE other.id <= wagons.id) FROM wagons ORDER BY id LIMIT 4
DECLARE single CURSOR FOR SELECT nextval('numbers'), (SELECT max(n) FROM wagons)
FETCH started
-- expected: 1 | 2 | 3
UPDATE wagons SET n = 1
SELECT nextval('numbers')
-- expected: 2
FETCH 2 FROM numbered
-- expected: 3 | 1 | 0 | 1 / 4 | 2 | 0 | 2
DELETE FROM wagons WHERE id < 4
FETCH ALL FROM single
-- expected: 5 | 0
FETCH ALL FROM numbered
-- expected: 6 | 3 | 0 | 3 / 7 | 4 | 0 | 4
ROLLBACK
""",
    "locking_cursor": FILL + """
BEGIN
DECLARE locked CURSOR FOR SELECT nextval('numbers'), id, n FROM wagons WHERE site = 1
  ORDER BY site, id FOR UPDATE
DECLARE claimed CURSOR FOR SELECT nextval('numbers') FROM wagons WHERE site = 2
  FOR UPDATE SKIP LOCKED
FETCH locked
-- expected: 1 | 2 | 0
UPDATE wagons SET n = 1 WHERE id = 2
SELECT nextval('numbers')
-- expected: 2
FETCH claimed
-- expected: 3
SAVEPOINT fetched
FETCH locked
-- expected: 4 | 4 | 0
ROLLBACK TO fetched
COMMIT
SELECT nextval('numbers'), sum(n) FROM wagons
-- expected: 5 | 1
"""}


def assert_case_results(server, name, placement):
    schema = f"evaluation_{uuid.uuid4().hex}"
    with server.connect() as connection:
        connection.execute(f"CREATE SCHEMA {schema}")
        try:
            connection.execute(f"SET search_path = {schema}")
            assert_script_results(connection, SCHEMA.format(placement=placement) + CASES[name])
        finally:
            connection.execute(f"DROP SCHEMA {schema} CASCADE")


@pytest.mark.parametrize("name", CASES)
def test_interlock_has_expected_results(start_cluster, name):
    assert_case_results(start_cluster(2), name, BY_SITE)


@pytest.mark.parametrize("name", CASES)
def test_postgresql_has_expected_results(postgresql, name):
    assert_case_results(postgresql, name, "")


def test_clock_test_ends_scan(start_cluster):
    connection = start_cluster().connect()
    connection.execute("CREATE TABLE slots AS SELECT generate_series(1, 100) AS id")
    # The select list sleeps for each row, so the condition is false after at most 50.
    rows = connection.execute("""SELECT pg_sleep(0.01) FROM slots
        WHERE clock_timestamp() < statement_timestamp() + INTERVAL '0.5 s'""").fetchall()
    assert len(rows) <= 50


@pytest.mark.parametrize("condition", [
    "expires_at < clock_timestamp()",
    "expires_at IS NULL OR clock_timestamp() - expires_at > INTERVAL '1 h'",
    "age(clock_timestamp(), expires_at) > INTERVAL '1 h'",
    "(expires_at < clock_timestamp()) IS TRUE",
    "extract(epoch FROM clock_timestamp() - expires_at) / 60 > 150",
    "id < floor(extract(epoch FROM clock_timestamp()))",
    "id < extract(epoch FROM clock_timestamp()) * 1000"])
def test_site_tests_deadline(start_cluster, condition):
    connection = start_cluster().connect()
    connection.execute("CREATE TABLE slots (id bigint PRIMARY KEY, expires_at timestamptz)")
    connection.execute("INSERT INTO slots VALUES (1, '2000-01-01'), (1e18, '9000-01-01')")
    plan = connection.execute(f"EXPLAIN ANALYZE DELETE FROM slots WHERE {condition}").fetchall()
    assert sum(line.startswith("Round") for line, in plan) == 1, plan
    assert not any("Read slots" in line for line, in plan), plan
    assert connection.execute("SELECT id FROM slots").fetchall() == [(10 ** 18,)]


@pytest.mark.parametrize("function", ["now", "clock_timestamp"])
def test_bulk_update_of_a_timestamp(start_cluster, function):
    connection = start_cluster(settings=["node.query_memory_mib=16"]).connect()
    connection.execute("CREATE TABLE slots (id integer PRIMARY KEY, updated_at timestamptz)")
    insert_series(connection, "slots", "n", 200_000)
    assert connection.execute(f"UPDATE slots SET updated_at = {function}()").rowcount == 200_000


@pytest.mark.parametrize("subquery", [
    "(SELECT n FROM wagons WHERE site = 2 AND id = slots.id)",
    "(SELECT count(*) FROM wagons WHERE site = 2 AND id = slots.id)",
    "(SELECT n FROM wagons WHERE site = 2 AND id > slots.id ORDER BY id LIMIT 1)",
    "EXISTS (SELECT FROM wagons WHERE site = 2 AND id = slots.id)"])
def test_subquery_that_cannot_fail_takes_no_rounds_for_skipped_rows(start_cluster, subquery):
    connection = start_cluster(2).connect()
    connection.execute("CREATE TABLE slots (id integer PRIMARY KEY); CREATE TABLE wagons "
                       f"(site integer, id integer, n integer, PRIMARY KEY (site, id)) {BY_SITE}")
    insert_series(connection, "slots", "n", 9000)
    plan = connection.execute(
        f"EXPLAIN ANALYZE SELECT {subquery} FROM slots ORDER BY id LIMIT 1 OFFSET 8000").fetchall()
    assert sum(line.startswith("Round") for line, in plan) <= 2, plan
