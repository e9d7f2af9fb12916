"""A function that PostgreSQL has and Interlock lacks gets 0A000, and an unknown one 42883."""

from support import assert_script_results


def test_function_of_postgresql_is_refused_as_unsupported(start_cluster):
    assert_script_results(start_cluster().connect(), """
SELECT pg_listening_channels()
-- expected: ERROR 0A000
SELECT * FROM pg_catalog.pg_listening_channels()
-- expected: ERROR 0A000
SELECT pg_listening_channels(1)
-- expected: ERROR 42883
SELECT no_such_function()
-- expected: ERROR 42883
SELECT gen_salt('bf')
-- expected: ERROR 42883
CREATE EXTENSION pgcrypto
SELECT gen_salt('bf')
-- expected: ERROR 0A000
SELECT public.crypt('password', 'salt')
-- expected: ERROR 0A000
CREATE FUNCTION crypt(text, text) RETURNS text RETURN $2
SELECT crypt('password', 'salt')
-- expected: salt
CREATE FUNCTION make_salt(is_random boolean) RETURNS text LANGUAGE plpgsql AS $$ BEGIN
  IF is_random THEN RETURN gen_salt('bf'); END IF; RETURN 'fixed'; END $$
SELECT make_salt(false)
-- expected: fixed
SELECT make_salt(true)
-- expected: ERROR 0A000
""")
