"""With interlock.dml_mode = 'partitioned', UPDATE, DELETE and INSERT ... SELECT run as jobs."""
import psycopg
import pytest

from local_cluster import wait_until
from support import (BY_SITE, SUCCESS, assert_script_results, fetch_value, start_call,
                     try_statement)

RUNNING_JOB = "SELECT job_id FROM interlock_jobs WHERE state = 'running' AND fraction_completed > 0"


def create_seats(start_cluster, rows_per_site, rtt_ms="2"):
    cluster = start_cluster(2, rtt_ms=rtt_ms)
    connection = cluster.connect()
    connection.execute(f"""
        CREATE TABLE seats (site integer, id integer, price integer CHECK (price < 100),
                            PRIMARY KEY (site, id)) {BY_SITE};
        INSERT INTO seats SELECT site, id, 0
          FROM generate_series(1, 2) site, generate_series(1, {rows_per_site}) id;
        SET interlock.job_step_rows = 3; SET interlock.dml_mode = 'partitioned'""")
    return cluster, connection


def test_statement_has_the_effects_of_an_ordinary_one(start_cluster):
    _, connection = create_seats(start_cluster, 40)
    assert connection.execute("UPDATE seats s SET price = s.price + %s WHERE id > %s",
                              [2, 10]).rowcount == 60
    assert_script_results(connection, """
CREATE TABLE holds (site integer, id integer,
  FOREIGN KEY (site, id) REFERENCES seats ON DELETE CASCADE)
CREATE TABLE price_changes (change jsonb)
CREATE TABLE classes (id integer PRIMARY KEY, rank integer) WITH (replicated = true)
CREATE FUNCTION record_change() RETURNS trigger LANGUAGE plpgsql
  AS $$BEGIN INSERT INTO price_changes VALUES (to_jsonb(NEW)); RETURN NULL; END$$
CREATE TRIGGER recorded AFTER UPDATE ON seats FOR EACH ROW EXECUTE FUNCTION record_change()
INSERT INTO holds SELECT site, id FROM seats; INSERT INTO classes SELECT generate_series(1, 9), 0
UPDATE seats SET price = price + 1 FROM classes WHERE classes.id = seats.id
DELETE FROM seats WHERE price = 2
DELETE FROM price_changes WHERE change ->> 'site' = '2'
PREPARE promote (integer) AS UPDATE classes SET rank = rank + $1
EXECUTE promote(1)
SELECT (SELECT count(*) FROM holds), (SELECT count(*) FROM price_changes), sum(price),
  (SELECT sum(rank) FROM classes), (SELECT count(*) FROM interlock_jobs) FROM seats
-- expected: 20 | 9 | 18 | 9 | 5
BEGIN; DELETE FROM seats RETURNING id; ROLLBACK
UPDATE seats SET id = -id
-- expected: ERROR 0A000
DELETE FROM seats RETURNING id
-- expected: ERROR 0A000
CREATE ROLE clerk; SET ROLE clerk
DELETE FROM seats
-- expected: ERROR 42501
RESET ROLE; SET default_transaction_read_only = on
DELETE FROM seats
-- expected: ERROR 25006
""")


def test_insert_copies_each_source_row_once(start_cluster):
    _, connection = create_seats(start_cluster, 40)
    assert_script_results(connection, f"""
CREATE TABLE fares (site integer, id integer, price integer, PRIMARY KEY (site, id)) {BY_SITE}
CREATE TABLE notes (id integer, note text)
CREATE TABLE classes (id integer PRIMARY KEY, name text) WITH (replicated = true)
INSERT INTO classes SELECT n, 'c' || n FROM generate_series(1, 9) n
INSERT INTO fares VALUES (1, 1, 50)
INSERT INTO fares SELECT 3 - site, id, 1 FROM seats ORDER BY id
  ON CONFLICT (site, id) DO UPDATE SET price = fares.price + 1
SELECT count(*), sum(price), (SELECT count(*) FROM interlock_jobs) FROM fares
-- expected: 80 | 130 | 1
CREATE FUNCTION skip_odd() RETURNS trigger LANGUAGE plpgsql
  AS $$BEGIN IF NEW.id % 2 = 1 THEN RETURN NULL; END IF; RETURN NEW; END$$
CREATE TRIGGER skipped BEFORE INSERT ON notes FOR EACH ROW EXECUTE FUNCTION skip_odd()
INSERT INTO notes SELECT s.id, name FROM classes c RIGHT JOIN seats s ON c.id = s.id
INSERT INTO notes SELECT a.id, 'pair' FROM classes a, classes b, generate_series(1, 2)
INSERT INTO fares SELECT 1, 100 + id, 0 FROM notes WHERE note = 'c2' ON CONFLICT DO NOTHING
SELECT count(*), count(note), (SELECT count(*) FROM fares),
  (SELECT count(*) FROM interlock_jobs) FROM notes
-- expected: 112 | 80 | 81 | 4
CREATE VIEW cheap_seats AS TABLE seats; CREATE TABLE tickets (id serial, seat integer)
""" + "".join(f"{statement}\n-- expected: ERROR 0A000\n" for statement in [
        "INSERT INTO notes SELECT count(*) FROM seats",
        "INSERT INTO notes SELECT DISTINCT id FROM seats",
        "INSERT INTO notes SELECT id FROM seats LIMIT 2",
        "INSERT INTO notes SELECT row_number() OVER () FROM seats",
        "INSERT INTO notes SELECT s.id FROM seats s FULL JOIN classes c ON c.id = s.id",
        "INSERT INTO notes WITH seats AS (SELECT 2 id) SELECT id FROM seats",
        "INSERT INTO notes SELECT id FROM cheap_seats",
        "INSERT INTO notes SELECT oid::integer FROM pg_class",
        "INSERT INTO notes TABLE notes",
        "INSERT INTO tickets (seat) SELECT id FROM seats"]) + """
SELECT count(*), (SELECT count(*) FROM tickets) FROM notes
-- expected: 112 | 0
""")


def test_each_row_of_a_composite_key_is_changed_once(start_cluster):
    _, connection = create_seats(start_cluster, 1)
    connection.execute("""
        CREATE TABLE berths (car numeric, deck text, day date, price integer,
                             PRIMARY KEY (car, deck, day));
        CREATE INDEX ON berths (price);
        INSERT INTO berths SELECT n / 20 * 0.50, repeat('''', n / 4 % 5),
          date '2030-01-01' + n % 4, 0
          FROM generate_series(0, 99) n""")
    assert connection.execute("UPDATE berths SET price = price + 1").rowcount == 100
    assert connection.execute("DELETE FROM berths WHERE price = 1").rowcount == 100


def test_failure_reports_the_rows_that_stay_changed(start_cluster):
    _, connection = create_seats(start_cluster, 120)
    with pytest.raises(psycopg.errors.CheckViolation) as error:
        connection.execute("UPDATE seats SET price = id")
    row_count = fetch_value(connection, "SELECT count(*) FROM seats WHERE price <> 0")
    assert row_count > 0 and f"has changed {row_count} rows" in error.value.diag.message_hint


def test_revocation_ends_the_job(start_cluster):
    cluster, connection = create_seats(start_cluster, 20_000, "40")
    connection.execute("CREATE ROLE clerk; GRANT ALL ON seats TO clerk; SET ROLE clerk")
    update = start_call(try_statement, connection, "UPDATE seats SET price = price + 1")
    wait_until(lambda: cluster.execute(RUNNING_JOB))
    administrator = cluster.connect(2)
    wait_until(lambda: try_statement(administrator, "REVOKE ALL ON seats FROM clerk") == SUCCESS)
    changed_row_count = cluster.execute("SELECT sum(price) FROM seats")
    assert update.result() == "42501"
    assert cluster.execute("SELECT sum(price) FROM seats") == changed_row_count


def test_statement_reads_a_table_that_its_trigger_writes(start_cluster):
    _, connection = create_seats(start_cluster, 10)
    assert_script_results(connection, """
CREATE TABLE changes (site integer, id integer)
CREATE FUNCTION record_change() RETURNS trigger LANGUAGE plpgsql
  AS $$BEGIN INSERT INTO changes VALUES (NEW.site, NEW.id); RETURN NEW; END$$
CREATE TRIGGER recorded BEFORE UPDATE ON seats FOR EACH ROW EXECUTE FUNCTION record_change()
UPDATE seats s SET price = 1 + (SELECT count(*) FROM changes WHERE (site, id) = (s.site, s.id))
SELECT sum(price), (SELECT count(*) FROM changes) FROM seats
-- expected: 20 | 20""")


@pytest.mark.parametrize("body, expected", [
    ("UPDATE seats SET id = id + 1000 WHERE id = NEW.id", "0A000"),
    ("INSERT INTO seats VALUES (1, NEW.id + 1000, 0) ON CONFLICT DO NOTHING", "0A000"),
    ("PERFORM renumber_seat(NEW.id)", "0A000"),
    ("UPDATE numbers SET id = id + 1000 WHERE id = NEW.id", "0A000"),
    ("UPDATE roots SET id = id + 1000 WHERE id = NEW.id", "0A000"),
    ("UPDATE numbers SET note = 'seen' WHERE id = NEW.id", SUCCESS),
    ("DELETE FROM roots WHERE id = -NEW.id", SUCCESS)])
def test_other_write_that_may_give_a_row_a_new_key_is_refused(start_cluster, body, expected):
    _, connection = create_seats(start_cluster, 10)
    connection.execute(f"""
        CREATE TABLE roots (id integer PRIMARY KEY);
        INSERT INTO roots SELECT generate_series(1, 10);
        CREATE TABLE numbers (id integer PRIMARY KEY REFERENCES roots ON UPDATE CASCADE
                              ON DELETE CASCADE, note text);
        INSERT INTO numbers TABLE roots;
        ALTER TABLE seats ADD FOREIGN KEY (id) REFERENCES numbers ON UPDATE CASCADE;
        CREATE FUNCTION renumber_seat(integer) RETURNS void LANGUAGE sql
          AS 'UPDATE seats SET id = id + 1000 WHERE id = $1';
        CREATE FUNCTION follow_price() RETURNS trigger LANGUAGE plpgsql
          AS $$BEGIN {body}; RETURN NULL; END$$;
        CREATE TRIGGER followed AFTER UPDATE OF price ON seats
          FOR EACH ROW EXECUTE FUNCTION follow_price()""")
    assert try_statement(connection, "UPDATE seats SET price = price + 1") == expected
    assert fetch_value(connection, "SELECT sum(price) FROM seats") == 20 * (expected == SUCCESS)
