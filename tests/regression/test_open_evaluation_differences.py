"""Open differences from PostgreSQL 15, whose result each "-- expected:" line is."""

import pytest

from support import assert_script_results


@pytest.mark.xfail(strict=True, reason="BUG-45: generate_series() runs for each outer row")
def test_series_with_volatile_bound_runs_once(start_cluster):
    assert_script_results(start_cluster().connect(), """
CREATE SEQUENCE numbers
SELECT (SELECT count(*) + n FROM generate_series(1, nextval('numbers')))
  FROM generate_series(1, 3) n
-- expected: 2 / 3 / 4
""")


@pytest.mark.xfail(strict=True, reason="BUG-45: a volatile recursive query is computed whole")
def test_subquery_stops_volatile_recursion(start_cluster):
    assert_script_results(start_cluster().connect(), """
CREATE SEQUENCE numbers
WITH RECURSIVE r (n) AS (SELECT 0::bigint UNION ALL SELECT nextval('numbers') FROM r WHERE n < 9)
  SELECT EXISTS (SELECT FROM r WHERE n = 2)
SELECT currval('numbers')
-- expected: 2
""")


@pytest.mark.xfail(strict=True, reason="BUG-60: a %ROWTYPE field ignores its domain")
def test_field_of_row_variable_has_constraints_of_domain(start_cluster):
    assert_script_results(start_cluster().connect(), """
CREATE DOMAIN positive AS integer CHECK (VALUE > 0)
CREATE TABLE wagons (weight positive)
DO $$ DECLARE wagon wagons%ROWTYPE; BEGIN wagon.weight := -1; END $$
-- expected: ERROR 23514
""")
