"""A user's routine must not take another user's call of a built-in function."""

import subprocess

import pytest

from local_cluster import REPOSITORY
from support import SUCCESS, assert_script_results, fetch_value, try_statement


@pytest.mark.parametrize("call, signature, expected", [
    ("current_setting('timezone')", "current_setting(text, int DEFAULT 0, int DEFAULT 0)", "UTC"),
    ("quote_literal('a'::text)", "quote_literal(text)", "'a'"),
    ("text(true)", "text(boolean)", "true"),
    ("text(true)", "text(boolean, int DEFAULT 0)", "true"),
    ("text(true)", "text(int, int)", "true"),
    ("text(5)", "text(bigint)", "5"),
    ("text('a')", "text(text)", "a"),
    ("* FROM text(true)", "text(boolean)", "true"),
    ("int4(1.5)", "int4(numeric)", "2"),
    ("lower('A'::varchar)", "lower(varchar)", "a"),
], ids=["default_arguments", "exact_overload", "cast", "cast_with_default", "other_count",
        "inexact_cast", "untyped_literal", "cast_in_from", "numeric_cast", "better_overload"])
def test_security_definer_calls_builtin(start_cluster, call, signature, expected):
    connection = start_cluster().connect()
    connection.execute(f"""
        CREATE FUNCTION run_call() RETURNS text LANGUAGE sql SECURITY DEFINER
          SET search_path = pg_catalog, public AS $$SELECT {call}$$;
        CREATE USER other; GRANT CREATE ON SCHEMA public TO other""")
    connection.execute("SET ROLE other")
    assert try_statement(connection, f"CREATE FUNCTION {signature} RETURNS text "
                         "RETURN 'routine'") in (SUCCESS, "42723")
    assert fetch_value(connection, "SELECT run_call()") == expected


def test_cast_of_name_is_not_captured(start_cluster):
    connection = start_cluster().connect()
    connection.execute("""CREATE FUNCTION text(text) RETURNS text RETURN 'routine';
                          CREATE FUNCTION "varchar"(text) RETURNS text RETURN 'routine';""")
    for argument in ["session_user", "current_user", "current_role", "user", "current_database()",
                     "current_catalog", "current_schema", "(SELECT current_user)",
                     "(SELECT coalesce(u) FROM (SELECT session_user) s (u))"]:
        assert "routine" not in connection.execute(
            f'SELECT text({argument}), "varchar"({argument})').fetchone(), argument


def test_cast_of_copied_name_is_not_captured(start_cluster):
    assert_script_results(start_cluster().connect(), """
CREATE FUNCTION text(text) RETURNS text RETURN 'routine'
CREATE VIEW logins AS SELECT session_user AS login
CREATE FUNCTION get_login() RETURNS text LANGUAGE plpgsql SECURITY DEFINER AS $$DECLARE r record;
  BEGIN SELECT current_user AS login INTO r; RETURN text(r.login); END$$
SELECT text(login), get_login() FROM logins
-- expected: admin | admin
""")


def test_untrusted_routine_does_not_take_copy_of_name(start_cluster):
    assert_script_results(start_cluster().connect(), """
CREATE USER other; GRANT CREATE ON SCHEMA public TO other
CREATE VIEW logins AS SELECT current_user AS login
CREATE TABLE saved AS SELECT current_user AS login; GRANT SELECT ON saved TO PUBLIC
CREATE FUNCTION format_login(login logins.login%TYPE) RETURNS text LANGUAGE plpgsql
  SECURITY DEFINER AS $$BEGIN RETURN text(login); END$$
SET ROLE other
CREATE FUNCTION text(text) RETURNS text RETURN 'routine'
CREATE FUNCTION int4(text) RETURNS text RETURN 'routine'
CREATE FUNCTION strip(text) RETURNS text RETURN 'routine'
CREATE FUNCTION has_language_privilege(text, text, text) RETURNS text RETURN 'routine'
CREATE VIEW calls AS SELECT text(login) FROM saved; GRANT SELECT ON calls TO PUBLIC
SELECT text(login), format_login('a') FROM saved
-- expected: admin | a
RESET ROLE
SELECT text(login) FROM saved
-- expected: admin
SELECT int4(login) FROM saved
-- expected: ERROR 22P02
SELECT int4((SELECT current_user))
-- expected: ERROR 22P02
SELECT has_language_privilege(login, 'sql', 'usage') FROM logins
-- expected: ERROR 0A000
CREATE VIEW casts AS SELECT text(login) FROM saved
SELECT public.text(login), text(login::text), strip(login), calls.*, casts.*
  FROM saved, calls, casts
-- expected: routine | routine | routine | admin | admin
""")


def test_other_user_calls_routine_with_type_name(start_cluster):
    connection = start_cluster().connect()
    connection.execute("""
        CREATE USER other; GRANT CREATE ON SCHEMA public TO other;
        CREATE TABLE notes (body text); SET ROLE other;
        CREATE FUNCTION path(text) RETURNS text RETURN 'routine'; RESET ROLE""")
    assert try_statement(connection, "SELECT path(body) FROM notes") == SUCCESS


def test_routine_named_text_is_called_beside_current_user(start_cluster):
    connection = start_cluster().connect()
    connection.execute("""
        CREATE FUNCTION text(text) RETURNS text RETURN 'routine';
        CREATE FUNCTION convert_note(note text) RETURNS text LANGUAGE plpgsql
          AS $$DECLARE author text := current_user; BEGIN RETURN text(note); END$$""")
    assert fetch_value(connection, "SELECT convert_note('a')") == "routine"


def test_routine_named_text_is_called_beside_system_column(start_cluster):
    assert_script_results(start_cluster().connect(), """
CREATE FUNCTION text(text) RETURNS text RETURN 'routine'
SELECT text(application_name), text(client_addr), text(client_addr::text), pg_typeof(client_addr)
  FROM pg_stat_activity WHERE pid = pg_backend_pid()
-- expected: routine | 127.0.0.1 | routine | text
""")


def test_varchar_key_is_used_for_current_user(start_cluster):
    cluster = start_cluster()
    reader, writer = cluster.connect(), cluster.connect()
    reader.execute("CREATE TABLE users (login varchar(30) PRIMARY KEY)")
    reader.execute("INSERT INTO users VALUES ('admin'), ('other')")
    writer.execute("BEGIN; SELECT FROM users WHERE login = 'other' FOR UPDATE")
    assert fetch_value(
        reader, "SELECT login FROM users WHERE login = current_user FOR UPDATE NOWAIT") == "admin"


@pytest.mark.parametrize("column, relation", [
    ("grantee", "information_schema.table_privileges"),
    ("privilege_type", "information_schema.table_privileges"),
    ("client_addr", "pg_stat_activity"),
    ("max(address)", "(SELECT coalesce(client_addr, NULL) FROM pg_stat_activity) a (address)"),
    ("(SELECT adbin FROM pg_attrdef)", "(VALUES (1)) a")])
def test_cast_of_system_column_is_not_captured(start_cluster, column, relation):
    connection = start_cluster().connect()
    connection.execute("CREATE TABLE notes (id int DEFAULT 1); "
                       "CREATE FUNCTION text(text) RETURNS text RETURN 'routine'")
    assert fetch_value(connection, f"SELECT text({column}) FROM {relation}") != "routine"


def test_cast_of_copied_system_column_is_not_captured(start_cluster):
    assert_script_results(start_cluster().connect(), """
CREATE FUNCTION text(text) RETURNS text RETURN 'routine'
CREATE FUNCTION "varchar"(text) RETURNS text RETURN 'routine'
CREATE VIEW addresses AS SELECT client_addr FROM pg_stat_activity WHERE pid = pg_backend_pid()
CREATE VIEW casts AS SELECT text(client_addr) AS a, public.text(client_addr) AS b FROM addresses
CREATE VIEW calls AS SELECT text('a'::text) AS c
CREATE FUNCTION get_address() RETURNS text LANGUAGE plpgsql SECURITY DEFINER AS $$DECLARE r record;
  BEGIN SELECT * INTO r FROM addresses; RETURN text(r.client_addr); END$$
SELECT "varchar"(client_addr), get_address(), a, b, c FROM addresses, casts, calls
-- expected: 127.0.0.1 | 127.0.0.1 | 127.0.0.1 | routine | routine
""")


def test_only_typed_parameter_is_exact_match(start_cluster):
    assert_script_results(start_cluster().connect(), """
CREATE FUNCTION int4(integer) RETURNS integer RETURN 99
CREATE FUNCTION text(text) RETURNS text RETURN 'routine'
CREATE FUNCTION strip(text) RETURNS text RETURN $1
CREATE FUNCTION convert_number(integer) RETURNS integer LANGUAGE sql AS 'SELECT int4($1)'
SELECT int4(1), int4('1'), convert_number(1), text('a'), strip(text('a'))
-- expected: 99 | 1 | 99 | a | a
PREPARE typed(integer) AS SELECT int4($1), text($2)
EXECUTE typed(1, 'a')
-- expected: 99 | a
CREATE FUNCTION change_path(path text) RETURNS text LANGUAGE plpgsql
  AS $$BEGIN PERFORM set_config('search_path', path || '', true); RETURN strip(path); END$$
SELECT change_path('pg_catalog, public'), text('a')
-- expected: pg_catalog, public | a
""")


def test_many_calls_beside_catalog_function(start_cluster):
    connection = start_cluster().connect()
    connection.execute("""CREATE TABLE notes (body text); CREATE USER other;
        GRANT CREATE ON SCHEMA public TO other;
        CREATE FUNCTION round(float8, int) RETURNS text RETURN 'routine';
        CREATE FUNCTION strip(text) RETURNS text RETURN $1; ALTER FUNCTION strip OWNER TO other""")
    for rows in [["strip('a')"] * 450, ["round(1.555, 2)"] * 2000,
                 ["round(" * 50 + "1.555" + ", 2)" * 50], ["strip(" * 20 + "'a'" + ")" * 20]]:
        values = ", ".join(f"({row})" for row in rows)
        assert connection.execute(f"INSERT INTO notes VALUES {values}").rowcount == len(rows)


def test_stored_text_keeps_its_cast(start_cluster):
    assert_script_results(start_cluster().connect(), """
CREATE VIEW earlier AS SELECT text(true) AS a, text(5) AS b
CREATE FUNCTION get_earlier(n text DEFAULT text(6)) RETURNS text RETURN text(5) || n
CREATE TABLE notes (body text DEFAULT text(7))
CREATE FUNCTION text(integer) RETURNS text RETURN 'routine'
CREATE VIEW later AS SELECT text(true) AS a, text(5) AS b, text(5::smallint) AS c
SELECT *, get_earlier() FROM earlier, later
-- expected: true | 5 | true | routine | 5 | 56
INSERT INTO notes DEFAULT VALUES RETURNING body
-- expected: 7
SET search_path = pg_catalog
SELECT pg_get_viewdef('public.later'::regclass) ~ ' text.true.* public.text.5.* text.5::'
-- expected: t
""")


def test_only_superuser_supplies_unsupported_function(start_cluster):
    assert_script_results(start_cluster().connect(), """
CREATE USER other; GRANT CREATE ON SCHEMA public TO other
CREATE FUNCTION run_call() RETURNS text LANGUAGE plpgsql SECURITY DEFINER
  AS 'BEGIN RETURN pg_reload_conf(); END'
SET ROLE other
CREATE FUNCTION pg_reload_conf() RETURNS text RETURN 'routine'
SELECT run_call()
-- expected: ERROR 0A000
SELECT public.pg_reload_conf()
-- expected: routine
RESET ROLE
ALTER FUNCTION pg_reload_conf OWNER TO admin
SELECT run_call()
-- expected: routine
CREATE VIEW reloads AS SELECT pg_reload_conf()
ALTER FUNCTION pg_reload_conf OWNER TO other
TABLE reloads
-- expected: routine
SELECT run_call()
-- expected: ERROR 0A000
""")


ARGUMENTS = ["true", "1::smallint", "1", "1::bigint", "1.5", "1.5::float8", "'1'", "'1'::text",
             "'1'::varchar", "'1'::name", "NULL", "current_date", "now()", "ARRAY[1]", "n => 1",
             "1, 1", "'1', 1", "", "current_user", "session_user", "current_database()",
             "5000000000"]
PARAMETERS = ["n boolean", "n integer", "n bigint", "n numeric", "n float8", "n text", "n varchar",
              "n date", "n integer[]", "n text, m bigint DEFAULT 0"]


def list_routine_calls(connection, name, parameters):
    """Returns the ARGUMENTS for which a call of `name` reaches a new routine with `parameters`."""
    connection.execute(f"CREATE FUNCTION {name}({parameters}) RETURNS text LANGUAGE plpgsql "
                       "AS 'BEGIN RAISE EXCEPTION ''routine''; END'")
    calls = [arguments for arguments in ARGUMENTS
             if try_statement(connection, f"SELECT {name}({arguments})") == "P0001"]
    connection.execute(f"DROP FUNCTION public.{name}")
    return calls


@pytest.mark.parametrize("role, names", [
    ("other", ["text", "name", "int4", "int8", "float8", "bool", "area", "path", "strip", "width",
               '"numeric"', '"varchar"']),
    ("NONE", ["quote_literal", "lower", "round", "format", "max", "cardinality", "date",
              "factorial"]),
])
def test_routine_takes_same_calls_as_in_postgresql(start_cluster, postgresql, role, names):
    with start_cluster().connect() as actual, postgresql.connect() as expected:
        expected.prepare_threshold = None  # A prepared statement would ignore a new routine.
        for connection in (actual, expected):
            connection.execute("CREATE USER other; GRANT CREATE ON SCHEMA public TO other")
            connection.execute(f"SET ROLE {role}")
        try:
            calls = [{(name, parameters): list_routine_calls(connection, name, parameters)
                      for name in names for parameters in PARAMETERS}
                     for connection in (actual, expected)]
        finally:
            expected.execute("RESET ROLE; DROP OWNED BY other; DROP USER other")
    assert not [(key, set(arguments) ^ set(calls[1][key]))
                for key, arguments in calls[0].items() if arguments != calls[1][key]]


def test_routine_beside_builtin_function(start_cluster):
    assert_script_results(start_cluster().connect(), """
CREATE FUNCTION age(built date) RETURNS integer RETURN 1
CREATE FUNCTION quote_literal(text) RETURNS text RETURN 'routine'
CREATE OR REPLACE FUNCTION quote_literal(text) RETURNS text RETURN 'replaced'
SELECT age(DATE '2000-01-01'), age(now(), now()), quote_literal('a'), public.quote_literal('a')
-- expected: 1 | 00:00:00 | 'a' | replaced
CREATE SEQUENCE numbers
CREATE TABLE log (n bigint)
CREATE FUNCTION write_log() RETURNS bigint LANGUAGE sql
  AS $$INSERT INTO log VALUES (nextval('numbers')) RETURNING n$$
CREATE FUNCTION name(n bigint) RETURNS bigint RETURN -n
SELECT name(name(write_log())), name(nextval('numbers')) < 0, name(count(*))
-- expected: 1 | t | -1
SELECT count(*), nextval('numbers') FROM log
-- expected: 1 | 3
CREATE FUNCTION nextval(text) RETURNS integer RETURN 1
-- expected: ERROR 42723
""")


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="BUG-46: only a superuser can use a built-in function's name")
def test_ordinary_user_names_routine_as_builtin(start_cluster):
    connection = start_cluster().connect()
    connection.execute("CREATE USER other; GRANT CREATE ON SCHEMA public TO other")
    connection.execute("SET ROLE other")
    assert try_statement(connection, "CREATE FUNCTION age(date) RETURNS int RETURN 1") == SUCCESS


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="BUG-46: no routine can have these names")
@pytest.mark.parametrize("name", ["nextval", "gen_random_uuid"])
def test_superuser_names_routine_as_reserved_builtin(start_cluster, name):
    sql = f"CREATE FUNCTION {name}(date) RETURNS int RETURN 1"
    assert try_statement(start_cluster().connect(), sql) == SUCCESS


def test_catalog_signatures_are_those_of_postgresql():
    written = subprocess.check_output([REPOSITORY / "tools" / "write_catalog_signatures"])
    assert written == (REPOSITORY / "src" / "sql" / "bind" / "catalog_signatures.inc").read_bytes()


def test_dump_restores_routine_beside_builtin_function(start_cluster):
    source, target = start_cluster(), start_cluster()
    source.connect().execute("""
        CREATE FUNCTION cardinality(n integer) RETURNS integer RETURN -n;
        CREATE VIEW counts AS SELECT cardinality(5) AS a, cardinality(ARRAY[5]) AS b;
        CREATE FUNCTION add_counts(n integer DEFAULT cardinality(2) + cardinality(ARRAY[2]))
          RETURNS integer RETURN n + cardinality(7) + cardinality(ARRAY[7, 7])""")
    subprocess.run(["psql", "-Xq", "-v", "ON_ERROR_STOP=1", target.get_url()], check=True,
                   input=subprocess.check_output(["pg_dump", source.get_url()]))
    assert target.connect().execute("SELECT *, add_counts() FROM counts").fetchone() == (-5, 1, -6)
