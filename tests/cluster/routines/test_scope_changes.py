"""set_config() of search_path or role while a routine runs. PostgreSQL runs each script too."""

import pytest

from support import assert_script_results

TENANTS = """
CREATE ROLE north
CREATE SCHEMA north AUTHORIZATION north
CREATE SCHEMA south
CREATE TABLE north.credit (amount integer)
CREATE TABLE south.credit (amount bigint)
CREATE TABLE public.credit (amount integer)
CREATE TABLE north.orders (id integer)
CREATE TABLE south.orders (label text)
CREATE TABLE public.log (id serial)
CREATE SEQUENCE north.number START 100
CREATE SEQUENCE south.number START 200
INSERT INTO north.credit VALUES (10)
INSERT INTO south.credit VALUES (20)
INSERT INTO public.credit VALUES (30)
GRANT ALL ON north.credit TO north
CREATE FUNCTION read_credit() RETURNS bigint LANGUAGE sql AS 'SELECT amount FROM credit'
"""
SCRIPTS = {
    "computed_path": """
CREATE FUNCTION add_order(tenant text) RETURNS text LANGUAGE plpgsql AS $$ DECLARE r record;
  BEGIN PERFORM set_config('search_path', tenant, true);
  INSERT INTO orders VALUES ('7') RETURNING * INTO r; UPDATE credit SET amount = amount + 1;
  RETURN to_jsonb(r)::text || public.read_credit() || '/' || nextval('number');
  EXCEPTION WHEN others THEN RETURN SQLSTATE; END $$
SELECT add_order('south')
-- expected: {"label": "7"}21/200
SELECT add_order('north')
-- expected: {"id": 7}11/100
CREATE FUNCTION count_orders(tenant text) RETURNS text LANGUAGE plpgsql AS $$ BEGIN
  PERFORM set_config('search_path', tenant, true); RETURN (SELECT count(*) FROM orders);
  EXCEPTION WHEN others THEN RETURN SQLSTATE; END $$
SELECT count_orders('public'), read_credit()
-- expected: 42P01 | 30
""",
    "conditional_path": """
CREATE FUNCTION choose_credit(n integer) RETURNS bigint LANGUAGE plpgsql AS $$ BEGIN
  IF n = 1 THEN PERFORM set_config('search_path', 'north', true);
  ELSIF n = 2 THEN PERFORM set_config('search_path', 'south', true); END IF;
  RETURN (SELECT amount FROM credit); END $$
SELECT choose_credit(0), choose_credit(1), choose_credit(2), choose_credit(0), amount FROM credit
-- expected: 30 | 10 | 20 | 20 | 30
""",
    "restored_path_after_write": """
DO $$ DECLARE previous text := current_setting('search_path'); BEGIN
  INSERT INTO log DEFAULT VALUES; PERFORM set_config('search_path', 'north', false);
  UPDATE credit SET amount = 1; PERFORM set_config('search_path', previous, false);
  UPDATE credit SET amount = 2; END $$
SELECT * FROM north.credit, credit public_credit, log
-- expected: 1 | 2 | 1
""",
    "rolled_back_path": """
DO $$ BEGIN
  BEGIN PERFORM set_config('search_path', 'north', true); RAISE 'undo';
  EXCEPTION WHEN raise_exception THEN NULL; END;
  UPDATE credit SET amount = 2; END $$
SELECT * FROM north.credit, credit public_credit
-- expected: 10 | 2
""",
    "routine_with_own_path": """
CREATE FUNCTION get_credit(tenant text) RETURNS text LANGUAGE plpgsql SET search_path = public
  SECURITY DEFINER AS $$ BEGIN
  IF tenant <> '' THEN PERFORM set_config('search_path', tenant, true); END IF;
  RETURN current_schema() || (SELECT amount FROM credit); END $$
SELECT get_credit('north'), read_credit(), get_credit(''), current_schema()
-- expected: north10 | 30 | public30 | public
SELECT set_config('search_path', 'south', true), get_credit(''), read_credit()
-- expected: south | public30 | 20
""",
    "sql_body": """
CREATE FUNCTION get_both() RETURNS text LANGUAGE sql AS $$
  SELECT set_config('search_path', 'north', true);
  SELECT amount || '/' || read_credit() FROM credit $$
SELECT get_both()
-- expected: 30/10
""",
    "role": """
DO $$ BEGIN PERFORM set_config('role', 'north', true); UPDATE credit SET amount = 1;
  PERFORM set_config('role', 'none', true); UPDATE credit SET amount = 2; END $$
SELECT * FROM north.credit, credit public_credit
-- expected: 1 | 2
DO $$ BEGIN INSERT INTO log DEFAULT VALUES; PERFORM set_config('role', 'north', true);
  DELETE FROM public.credit; END $$
-- expected: ERROR 42501
CREATE FUNCTION take_role() RETURNS text SECURITY DEFINER RETURN set_config('role', 'north', true)
SELECT take_role()
-- expected: ERROR 42501
SET ROLE north
DO $$ BEGIN PERFORM set_config('search_path', lower('PUBLIC'), true); DELETE FROM credit; END $$
-- expected: ERROR 42501
DO $$ BEGIN PERFORM set_config('role', 'none', true); DELETE FROM public.credit; END $$
""",
    "schema_change": """
DO $$ BEGIN PERFORM set_config('search_path', 'east', true); CREATE SCHEMA east;
  CREATE TABLE credit (amount integer); INSERT INTO credit VALUES (40);
  BEGIN PERFORM set_config('role', 'north', true); DROP TABLE public.credit;
  EXCEPTION WHEN insufficient_privilege THEN UPDATE credit SET amount = 41; END; END $$
SELECT * FROM east.credit, credit public_credit
-- expected: 41 | 30
""",
}


@pytest.fixture(params=["interlock", "postgresql"])
def connection(request, start_cluster, postgresql, table_name):
    if request.param == "interlock":
        yield start_cluster().connect()
        return
    postgresql.execute(f"CREATE DATABASE {table_name}")
    with postgresql.connect(dbname=table_name) as reference:
        yield reference
    postgresql.execute(f"DROP DATABASE {table_name} WITH (FORCE)")
    postgresql.execute("DROP ROLE north")


@pytest.mark.parametrize("name", SCRIPTS)
def test_statements_follow_scope_change(connection, name):
    assert_script_results(connection, TENANTS + SCRIPTS[name])


LOOP_OVER_TENANTS = """
DO $$ DECLARE tenant text; BEGIN FOREACH tenant IN ARRAY '{north,south}'::text[] LOOP
  PERFORM set_config('search_path', tenant, true);
  BEGIN UPDATE credit SET amount = amount + 1; EXCEPTION WHEN others THEN NULL; END;
  END LOOP; END $$"""
READ_TENANTS = "SELECT * FROM north.credit north_credit, south.credit south_credit, credit"


def define_function(block):
    header = "CREATE FUNCTION run_block() RETURNS integer LANGUAGE plpgsql AS $$"
    body = block.replace("DO $$", header).replace("END $$", "RETURN 1; END $$")
    return f"{body}\nSELECT run_block()"


FUNCTION_OVER_TENANTS = define_function(LOOP_OVER_TENANTS)


def test_unsupported_change_fails_without_effect(start_cluster):
    assert_script_results(start_cluster().connect(), f"""{TENANTS}{FUNCTION_OVER_TENANTS}
-- expected: ERROR 0A000
{READ_TENANTS}
-- expected: 10 | 20 | 30
""")


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception,
                   reason="BUG-51: a function's loop that changes search_path gets 0A000")
def test_function_loops_over_search_paths(start_cluster):
    assert_script_results(start_cluster().connect(), f"""{TENANTS}{FUNCTION_OVER_TENANTS}
-- expected: 1
""")


def test_loop_over_search_paths(start_cluster):
    assert_script_results(start_cluster().connect(), f"""{TENANTS}{LOOP_OVER_TENANTS}
{READ_TENANTS}
-- expected: 11 | 21 | 30
""")


def test_computed_path_after_write(start_cluster):
    assert_script_results(start_cluster().connect(), f"""{TENANTS}
DO $$ DECLARE tenant text; BEGIN INSERT INTO log DEFAULT VALUES RETURNING 'north' INTO tenant;
  PERFORM set_config('search_path', tenant, true); UPDATE credit SET amount = 1; END $$
{READ_TENANTS}
-- expected: 1 | 20 | 30
""")
