"""A user's routine must not take another user's call of a built-in function."""

import pytest

from support import SUCCESS, fetch_value, try_statement


@pytest.mark.parametrize("call, signature, expected", [
    ("current_setting('timezone')", "current_setting(text, int DEFAULT 0, int DEFAULT 0)", "UTC"),
    ("quote_literal('a'::text)", "quote_literal(text)", "'a'"),
    pytest.param("text(true)", "text(boolean)", "true", marks=pytest.mark.xfail(
        strict=True, raises=AssertionError, reason="BUG-234: a routine takes a cast's call")),
], ids=["default_arguments", "exact_overload", "cast"])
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
