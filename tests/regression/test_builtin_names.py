"""Routines that have the name of a built-in function. PostgreSQL is the control."""

from support import assert_script_results

SCRIPT = """
BEGIN
CREATE SCHEMA names
SET LOCAL search_path = names
CREATE VIEW earlier AS SELECT round(1.5::real::numeric, 0), length('abc'::varchar)
CREATE FUNCTION age(built date) RETURNS integer RETURN 1
SELECT names.age(DATE '2000-01-01'), age(DATE '2000-01-01'), age(built => DATE '2000-01-01')
-- expected: 1 | 1 | 1
SELECT pg_typeof(age(now())), pg_typeof(pg_catalog.age(DATE '2000-01-01'))
-- expected: interval | interval
CREATE FUNCTION lower(text) RETURNS text RETURN 'routine'
CREATE OR REPLACE FUNCTION lower(text) RETURNS text RETURN 'replaced'
SELECT lower('A'), lower('A'::varchar), names.lower('A'), (SELECT * FROM lower('A'))
-- expected: a | a | replaced | a
CREATE FUNCTION round(double precision, integer) RETURNS numeric LANGUAGE sql
  AS 'SELECT round($1::numeric, $2) + 100'
SELECT round(1.25::float8, 1), round(1.25::real, 1), round(1.25, 1), round(1.5)
-- expected: 101.3 | 101.3 | 1.3 | 2
CREATE FUNCTION length(varchar) RETURNS integer RETURN -1
SELECT *, length('abc'::varchar), length('abc'::text), length('abc') FROM earlier
-- expected: 2 | 3 | -1 | 3 | 3
CREATE FUNCTION max(integer, integer) RETURNS integer RETURN greatest($1, $2)
CREATE FUNCTION sum(integer) RETURNS integer RETURN -1
SELECT max(max(n), 7), sum(n), names.sum(1) FROM generate_series(1, 3) n
-- expected: 7 | 6 | -1
CREATE FUNCTION current_setting(text) RETURNS text RETURN 'routine'
SELECT current_setting('search_path'), names.current_setting('search_path')
-- expected: names | routine
DROP FUNCTION names.age(date)
SELECT pg_typeof(age(DATE '2000-01-01'))
-- expected: interval
ROLLBACK
"""


def test_interlock_resolves_calls(start_cluster):
    assert_script_results(start_cluster().connect(), SCRIPT)


def test_postgresql_resolves_calls(postgresql):
    with postgresql.connect() as connection:
        assert_script_results(connection, SCRIPT)
