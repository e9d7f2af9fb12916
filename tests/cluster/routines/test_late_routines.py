"""Late routines, statement triggers and overloads beside features that PostgreSQL lacks."""
import concurrent.futures

from support import BY_SITE, SUCCESS, assert_script_results, fetch_value, try_statement

FARES = f"""
CREATE TABLE fares (site integer, id integer, price integer, PRIMARY KEY (site, id)) {BY_SITE}
"""


def test_unsupported_combinations_fail_without_effect(start_cluster):
    assert_script_results(start_cluster().connect(), FARES + """
DO $$ BEGIN EXECUTE 'INSERT INTO fares VALUES (1, 1)'; COMMIT; END $$
-- expected: ERROR 2D000
DO $$ BEGIN EXECUTE 'INSERT INTO fares VALUES (1, 1)'; FOR n IN 1..2 LOOP
  DECLARE source CURSOR FOR SELECT 1; BEGIN OPEN source; END; END LOOP; END $$
-- expected: ERROR 0A000
CREATE FUNCTION widen() RETURNS integer LANGUAGE plpgsql
  AS 'BEGIN ALTER TABLE fares ADD note text; RETURN 1; END'
INSERT INTO fares VALUES (1, widen())
-- expected: ERROR 0A000
SELECT count(*) FROM fares
-- expected: 0
DO $$ DECLARE fare fares; BEGIN
  fare.id := 1; ALTER TABLE fares DROP price; PERFORM fare.*; END $$
-- expected: ERROR 0A000
DO $$ DECLARE zone text; BEGIN SHOW TimeZone INTO zone; END $$
-- expected: ERROR 0A000
CREATE FUNCTION run(command text) RETURNS void LANGUAGE plpgsql AS 'BEGIN EXECUTE command; END'
CREATE FUNCTION count_rows() RETURNS bigint LANGUAGE plpgsql AS $$ BEGIN
  RETURN (SELECT count(*) FROM added); EXCEPTION WHEN undefined_table THEN RETURN -1; END $$
SELECT run('CREATE TABLE added ()'), count_rows()
-- expected: ERROR 0A000
DO $$ BEGIN PERFORM run('CREATE TABLE added ()'), count_rows();
  EXCEPTION WHEN OTHERS THEN END $$
-- expected: ERROR 0A000
SELECT run('CREATE OR REPLACE FUNCTION count_rows() RETURNS bigint RETURN 1'), count_rows()
-- expected: ERROR 0A000
CREATE FUNCTION rate(tons numeric) RETURNS integer RETURN 1
CREATE VIEW rates AS SELECT rate(1)
CREATE FUNCTION rate(tons integer, discount integer DEFAULT 0) RETURNS integer RETURN 2
-- expected: ERROR 0A000
CREATE FUNCTION rate(tons integer, discount integer) RETURNS integer RETURN 2
CREATE OR REPLACE FUNCTION rate(tons integer, discount integer DEFAULT 0) RETURNS integer RETURN 2
-- expected: ERROR 0A000
""")


def test_statement_trigger_never_fires_for_each_part(start_cluster):
    connection = start_cluster(2).connect()
    assert_script_results(connection, FARES + """
CREATE TABLE events (name text)
CREATE FUNCTION log_event() RETURNS trigger LANGUAGE plpgsql
  AS 'BEGIN INSERT INTO events VALUES (TG_OP); RETURN NULL; END'
CREATE TRIGGER logged BEFORE INSERT OR UPDATE ON fares EXECUTE FUNCTION log_event()
SET interlock.job_step_rows = 100
""")
    for mode, statement in [
            ("staged", "INSERT INTO fares SELECT n % 2 + 1, n FROM generate_series(1, 1000) n"),
            ("partitioned", "UPDATE fares SET price = 1")]:
        connection.execute(f"SET interlock.dml_mode = '{mode}'")
        sqlstate = try_statement(connection, statement)
        assert sqlstate in (SUCCESS, "0A000")
        event_count = fetch_value(
            connection, f"SELECT count(*) FROM events WHERE name = '{statement.split()[0]}'")
        assert event_count == (sqlstate == SUCCESS), statement


def test_dynamic_transfers_are_serializable_beside_schema_changes(start_cluster):
    cluster = start_cluster(2)
    connection = cluster.connect()
    assert_script_results(connection, FARES + """
INSERT INTO fares VALUES (1, 1, 0), (2, 1, 0)
CREATE PROCEDURE transfer() LANGUAGE plpgsql AS $$ DECLARE old_price integer; BEGIN
  EXECUTE 'SELECT price FROM fares WHERE site = 1' INTO old_price;
  EXECUTE 'UPDATE fares SET price = $1 WHERE site = 1' USING old_price + 1;
  UPDATE fares SET price = -old_price - 1 WHERE site = 2; END $$
""")

    def count_commits(site, statement):
        with cluster.connect(site) as client:
            sqlstates = [try_statement(client, statement) for _ in range(8)]
        assert set(sqlstates) <= {SUCCESS, "40001", "40P01"}
        return sqlstates.count(SUCCESS)

    migration = """DO $$ BEGIN EXECUTE 'ALTER TABLE fares ADD note text'; CALL transfer();
                   EXECUTE 'ALTER TABLE fares DROP note'; END $$"""
    with concurrent.futures.ThreadPoolExecutor(3) as pool:
        commit_count = sum(pool.map(count_commits, (1, 2, 2),
                                    ("CALL transfer()", "CALL transfer()", migration)))
    assert commit_count > 0
    prices = fetch_value(connection, "SELECT array_agg(price ORDER BY site) FROM fares")
    assert prices == [commit_count, -commit_count]
