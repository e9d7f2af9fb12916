"""A statement may call a routine again after a schema change, as in PostgreSQL."""
import psycopg
import pytest

SCHEMA = """
    CREATE FUNCTION reset_work_table() RETURNS void LANGUAGE plpgsql AS $$ BEGIN
      DROP TABLE IF EXISTS work; CREATE TEMP TABLE work (amount integer); END $$;
    CREATE FUNCTION compute_total(amount integer) RETURNS bigint LANGUAGE plpgsql AS $$ BEGIN
      PERFORM reset_work_table();
      INSERT INTO work VALUES (amount);
      RETURN (SELECT sum(work.amount) FROM work); END $$"""


def test_routine_that_recreates_its_table_runs_for_each_row(start_cluster):
    connection = start_cluster().connect()
    connection.execute(SCHEMA)
    connection.execute("SELECT compute_total(0)")
    cursor = connection.execute("SELECT compute_total(n) FROM generate_series(1, 3) n")
    assert cursor.fetchall() == [(1,), (2,), (3,)]


def test_routine_that_truncates_its_table_is_called_twice(start_cluster):
    connection = start_cluster().connect()
    connection.execute("""
        CREATE TABLE stock (amount integer);
        CREATE FUNCTION clear_stock() RETURNS void LANGUAGE plpgsql AS 'BEGIN TRUNCATE stock; END';
        CREATE FUNCTION reload_stock(integer) RETURNS integer LANGUAGE plpgsql AS $$ BEGIN
          PERFORM clear_stock(); INSERT INTO stock VALUES ($1);
          RETURN (TABLE stock); END $$""")
    assert connection.execute("SELECT reload_stock(1), reload_stock(2)").fetchall() == [(1, 2)]


CHANGED_DEPENDENCIES = {
    "enum_of_parameter": (
        """
        CREATE TYPE state AS ENUM ('held');
        CREATE FUNCTION add_label(label text, initial state) RETURNS void LANGUAGE plpgsql AS $$
          BEGIN EXECUTE format('ALTER TYPE state ADD VALUE %L', label); END $$""",
        "SELECT add_label(label, 'held') FROM unnest(ARRAY['sold', 'refunded']) label"),
    "index_of_row_type": (
        """
        CREATE TABLE seats (id integer);
        CREATE FUNCTION run_command(command text) RETURNS void LANGUAGE plpgsql AS $$
          BEGIN EXECUTE command; END $$;
        CREATE FUNCTION make_name(n integer) RETURNS text LANGUAGE plpgsql AS $$
          DECLARE seat seats%ROWTYPE; BEGIN seat.id := n; RETURN 'index_' || seat.id; END $$""",
        """SELECT run_command(format('CREATE INDEX %s ON seats (id)', make_name(n)))
           FROM generate_series(1, 2) n"""),
    "own_owner": (
        """
        CREATE ROLE clerk;
        CREATE FUNCTION get_rate() RETURNS integer LANGUAGE sql AS 'SELECT 1';
        CREATE FUNCTION set_owner(name text) RETURNS void LANGUAGE plpgsql AS $$
          BEGIN EXECUTE 'ALTER FUNCTION ' || name || ' OWNER TO clerk'; END $$""",
        "SELECT set_owner(name) FROM unnest(ARRAY['set_owner(text)', 'get_rate()']) name"),
}


@pytest.mark.xfail(strict=True, raises=psycopg.errors.FeatureNotSupported,
                   reason="FIX-1: any change of an object that a routine is bound to is refused")
@pytest.mark.parametrize("case", CHANGED_DEPENDENCIES)
def test_call_after_a_compatible_change_of_its_dependency(start_cluster, case):
    schema, query = CHANGED_DEPENDENCIES[case]
    connection = start_cluster().connect()
    connection.execute(schema)
    assert len(connection.execute(query).fetchall()) == 2
