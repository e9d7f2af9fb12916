"""Statements whose results still differ from those of PostgreSQL, which is the control."""

import pytest

from support import assert_script_results

# By test id: the reason for the expected failure, and the script.
CASES = {
    "sequelize_find_or_create": ("BUG-328: no row parameter", """
CREATE TABLE users (id integer PRIMARY KEY)
CREATE FUNCTION pg_temp.testfunc(OUT response users, OUT detail text) RETURNS record AS $$BEGIN
  INSERT INTO users VALUES (1) RETURNING * INTO response;
  EXCEPTION WHEN unique_violation THEN GET STACKED DIAGNOSTICS detail = PG_EXCEPTION_DETAIL;
  END$$ LANGUAGE plpgsql
SELECT (testfunc.response).id, testfunc.detail FROM pg_temp.testfunc()
-- expected: 1 | NULL
"""),
}


def assert_case_results(server, name):
    with server.connect() as connection:
        assert_script_results(connection, f"""
BEGIN
CREATE SCHEMA differences
SET LOCAL search_path = differences{CASES[name][1]}ROLLBACK
""")


@pytest.mark.parametrize("name", [
    pytest.param(name, marks=pytest.mark.xfail(strict=True, raises=pytest.fail.Exception,
                                               reason=reason))
    for name, (reason, _) in CASES.items()])
def test_interlock_has_expected_results(start_cluster, name):
    assert_case_results(start_cluster(), name)


@pytest.mark.parametrize("name", CASES)
def test_postgresql_has_expected_results(postgresql, name):
    assert_case_results(postgresql, name)
