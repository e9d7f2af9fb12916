"""Routines that a role with few privileges calls give the results of PostgreSQL 15."""

import psycopg
import pytest

from support import assert_script_results


def test_raised_error_keeps_its_detail(start_cluster):
    connection = start_cluster().connect()
    statement = "RAISE check_violation USING DETAIL = 'sold out', TABLE = 'slots';"
    assert_script_results(connection, f"""
CREATE ROLE clerk; CREATE TABLE slots (id int)
CREATE FUNCTION get_detail() RETURNS text LANGUAGE plpgsql AS $$ DECLARE result text; BEGIN
  {statement} EXCEPTION WHEN check_violation THEN
  GET STACKED DIAGNOSTICS result = PG_EXCEPTION_DETAIL; RETURN result; END $$
SET ROLE clerk; SELECT get_detail()
-- expected: sold out
""")
    with pytest.raises(psycopg.errors.CheckViolation, match="sold out"):
        connection.execute(f"DO $$ BEGIN {statement} END $$")


def test_sequence_oid_needs_no_schema_usage(start_cluster):
    assert_script_results(start_cluster().connect(), """
CREATE ROLE clerk; CREATE SCHEMA private; CREATE SEQUENCE private.numbers
CREATE SEQUENCE private.secrets; GRANT ALL ON SEQUENCE private.numbers TO clerk; SET ROLE clerk
SELECT nextval(oid::regclass) FROM pg_class WHERE relname = 'numbers'
-- expected: 1
SELECT nextval(oid::regclass) FROM pg_class WHERE relname = 'secrets'
-- expected: ERROR 42501
""")


def test_cast_to_regclass_needs_schema_usage(start_cluster):
    assert_script_results(start_cluster().connect(), """
CREATE ROLE clerk; CREATE SCHEMA private; CREATE SEQUENCE private.numbers; SET ROLE clerk
SELECT 'private.numbers'::text::regclass
-- expected: ERROR 42501
SELECT to_regclass('private.missing')
-- expected: ERROR 42501
SELECT '{private.numbers}'::regclass[]
-- expected: ERROR 42501
SELECT 'private.missing(integer)'::regprocedure
-- expected: ERROR 42501
SELECT oid::regclass FROM pg_class WHERE relname = 'numbers'
-- expected: private.numbers
RESET ROLE; CREATE VIEW named AS SELECT 'private.numbers'::regclass::text AS name
GRANT SELECT ON named TO clerk; SET ROLE clerk
TABLE named
-- expected: private.numbers
""")


def test_routine_path_skips_unusable_schema(start_cluster):
    assert_script_results(start_cluster().connect(), """
CREATE ROLE clerk; CREATE SCHEMA private; CREATE TABLE private.rates (id int)
CREATE TABLE rates (id int); INSERT INTO rates VALUES (1); GRANT SELECT ON rates TO clerk
CREATE FUNCTION count_rates() RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM rates'
  SET search_path = private, public
SET ROLE clerk; SET search_path = private, public
SELECT count_rates()
-- expected: 1
RESET search_path
SELECT count_rates()
-- expected: 1
RESET ROLE
SELECT count_rates()
-- expected: 0
CREATE FUNCTION count_as_clerk() RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM rates'
  SECURITY DEFINER SET search_path = private, public
ALTER FUNCTION count_as_clerk() OWNER TO clerk
SELECT count_as_clerk()
-- expected: 1
CREATE FUNCTION count_later() RETURNS bigint LANGUAGE plpgsql AS $$ BEGIN
  PERFORM set_config('search_path', 'private, public', true);
  RETURN (SELECT count(*) FROM rates); END $$
SET ROLE clerk
SELECT count_later()
-- expected: 1
RESET ROLE; GRANT USAGE ON SCHEMA private TO clerk; GRANT SELECT ON private.rates TO clerk
SET ROLE clerk
SELECT count_rates(), count_as_clerk()
-- expected: 0 | 0
""")
