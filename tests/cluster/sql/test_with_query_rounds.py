"""A WITH query with side effects takes no round for each row, unless a routine can tell."""

import re

import pytest

from support import BY_SITE, assert_script_results, fetch_value

NUMBERED = ("WITH s AS MATERIALIZED "
            "(SELECT site, id, nextval('numbers') AS number FROM seats WHERE site = 2) ")
CHANGED = "WITH s AS (UPDATE seats SET n = n + 1 WHERE site = 2 RETURNING site, id) "
FARE = "(SELECT n FROM fares WHERE (site, id) = (s.site, s.id))"


def create_tables(start_cluster):
    connection = start_cluster(2).connect(1)
    connection.execute(f"""
        CREATE SEQUENCE numbers;
        CREATE TABLE seats (site integer, id integer, n integer, PRIMARY KEY (site, id)) {BY_SITE};
        CREATE TABLE fares (site integer, id integer, n integer, PRIMARY KEY (site, id)) {BY_SITE};
        CREATE TABLE audit (site integer, id integer) {BY_SITE};
        CREATE FUNCTION audit_seat() RETURNS trigger LANGUAGE plpgsql
          AS 'BEGIN INSERT INTO audit VALUES (NEW.site, NEW.id); RETURN NEW; END';
        CREATE FUNCTION add_entry(id integer) RETURNS integer LANGUAGE plpgsql
          AS 'BEGIN INSERT INTO audit VALUES (2, id); RETURN id; END';
        CREATE TRIGGER audit_seat BEFORE UPDATE ON seats
          FOR EACH ROW EXECUTE FUNCTION audit_seat()""")
    for table in ("seats", "fares"):
        connection.execute(f"INSERT INTO {table} SELECT 2, k, k FROM generate_series(1, 300) k")
    return connection


def test_round_count_is_independent_of_row_count(start_cluster):
    connection = create_tables(start_cluster)
    round_counts = {}
    for statement in (
            CHANGED + "INSERT INTO audit SELECT * FROM s",
            "UPDATE seats SET n = n + 1 WHERE site = 2 RETURNING add_entry(id)",
            "WITH s AS (INSERT INTO audit SELECT site, id FROM seats RETURNING id) "
            "SELECT add_entry(id) FROM s",
            NUMBERED + "SELECT * FROM s JOIN fares USING (site, id) LIMIT 1000",
            NUMBERED + "SELECT * FROM s JOIN fares USING (site, id) WHERE n + number < 0 LIMIT 1",
            NUMBERED + f"SELECT number, {FARE} FROM s LIMIT 1000",
            NUMBERED + f"SELECT number FROM s WHERE {FARE} < 0 LIMIT 1",
            NUMBERED + f"SELECT id FROM s WHERE {FARE} < -number LIMIT 1",
            NUMBERED.replace("MATERIALIZED", "") + f"SELECT id FROM s WHERE {FARE} < 0 LIMIT 1"):
        plan = "\n".join(line for line, in connection.execute("EXPLAIN ANALYZE " + statement))
        round_counts[statement] = len(re.findall(r"^Round \d+", plan, re.M))
    assert all(0 < count < 20 for count in round_counts.values()), str(round_counts)
    assert fetch_value(connection, "SELECT count(*) FROM audit") == 1800


@pytest.mark.parametrize("increment", [
    "UPDATE totals SET n = n + 1 WHERE id = 1",
    "INSERT INTO totals VALUES (1, 1) ON CONFLICT (id) DO UPDATE SET n = totals.n + 1"])
def test_triggers_that_share_a_counter_take_no_round_for_each_row(start_cluster, increment):
    connection = create_tables(start_cluster)
    connection.execute(f"""
        DROP TRIGGER audit_seat ON seats;
        CREATE TABLE totals (id integer PRIMARY KEY, n bigint);
        INSERT INTO totals VALUES (1, 0);
        CREATE FUNCTION count_row() RETURNS trigger LANGUAGE plpgsql
          AS 'BEGIN {increment}; RETURN NEW; END';
        CREATE TRIGGER count_row BEFORE UPDATE ON seats FOR EACH ROW EXECUTE FUNCTION count_row();
        CREATE TRIGGER count_row BEFORE INSERT ON audit FOR EACH ROW EXECUTE FUNCTION count_row()
        """)
    plan = connection.execute(f"EXPLAIN ANALYZE {CHANGED} INSERT INTO audit SELECT * FROM s")
    assert 0 < sum(line.startswith("Round") for line, in plan) < 20
    assert fetch_value(connection, "SELECT n FROM totals") == 600


@pytest.mark.parametrize("query, row_count", [
    ("SELECT number FROM s JOIN fares USING (site, id) LIMIT 40", 40),
    (f"SELECT number, {FARE} FROM s LIMIT 40", 40),
    (f"SELECT number FROM s WHERE {FARE} > 0 LIMIT 40", 40),
    (f"SELECT number FROM s WHERE {FARE} % 3 > 0 LIMIT 40", 59),
    (f"SELECT number FROM s WHERE {FARE} % 5 = 0 LIMIT 40", 200),
    (f"SELECT id FROM s WHERE id > 50 AND {FARE} % 5 = 0 LIMIT 40 OFFSET 1", 255)])
def test_limit_ends_side_effects(start_cluster, query, row_count):
    connection = create_tables(start_cluster)
    assert len(connection.execute(NUMBERED + query).fetchall()) == 40
    assert fetch_value(connection, "SELECT currval('numbers')") == row_count


@pytest.mark.xfail(strict=True, reason="K-12: the subquery's read-ahead calls nextval() 300 times")
def test_limit_ends_side_effects_that_a_subquery_uses(start_cluster):
    connection = create_tables(start_cluster)
    query = f"SELECT id, number FROM s WHERE {FARE.replace('s.id', 's.number')} % 5 = 0 LIMIT 40"
    connection.execute(NUMBERED + query)
    assert fetch_value(connection, "SELECT currval('numbers')") == 200


def test_selective_condition_below_limit_skips_no_row(start_cluster):
    """The query needs 200 rows. It may compute all 300, because its subquery uses their numbers."""
    connection = create_tables(start_cluster)
    query = f"SELECT id, number FROM s WHERE {FARE.replace('s.id', 's.number')} % 5 = 0 LIMIT 40"
    assert connection.execute(NUMBERED + query).fetchall() == [(n, n) for n in range(5, 201, 5)]
    call_count = fetch_value(connection, "SELECT currval('numbers')")
    assert 200 <= call_count <= 300
    assert connection.execute(
        "WITH limited AS MATERIALIZED (SELECT nextval('numbers') FROM seats s "
        f"WHERE site = 2 AND {FARE} % 5 = 0 LIMIT 40) TABLE limited").rowcount == 40
    assert fetch_value(connection, "SELECT currval('numbers')") == call_count + 40


@pytest.mark.parametrize("clause, row_count", [
    ("JOIN seats USING (id)", 40),
    ("WHERE EXISTS (SELECT FROM seats WHERE id = s.id AND id % 5 = 0)", 200)])
def test_postgresql_side_effects_below_limit_depend_on_plan(postgresql, clause, row_count):
    query = f"""WITH s AS MATERIALIZED (SELECT id, nextval('numbers') FROM seats)
  SELECT count(*) FROM (SELECT FROM s {clause} LIMIT 40) limited"""
    with postgresql.connect() as connection:
        assert_script_results(connection, f"""
BEGIN
CREATE SCHEMA join_plans
SET LOCAL search_path = join_plans
CREATE SEQUENCE numbers
CREATE TABLE seats (id integer PRIMARY KEY)
INSERT INTO seats SELECT generate_series(1, 300)
SET LOCAL enable_hashjoin = off
SET LOCAL enable_mergejoin = off
{query}
SELECT currval('numbers')
-- expected: {row_count}
SET LOCAL enable_mergejoin = on
SET LOCAL enable_nestloop = off
{query}
SELECT currval('numbers') - {row_count}
-- expected: 300
ROLLBACK
""")


def test_handler_sees_duplicates_in_row_order(start_cluster):
    assert_script_results(start_cluster().connect(), """
CREATE TABLE tickets (id integer PRIMARY KEY)
CREATE FUNCTION try_insert(id integer) RETURNS boolean LANGUAGE plpgsql AS $$ BEGIN
  INSERT INTO tickets VALUES (id); RAISE division_by_zero;
  EXCEPTION WHEN OTHERS THEN RETURN SQLSTATE = '22012'; END $$
WITH added AS (INSERT INTO tickets VALUES (1), (2) RETURNING id) SELECT try_insert(2) FROM added
-- expected: t / f
""")
