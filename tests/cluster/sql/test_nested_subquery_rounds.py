"""Reads that depend on the outer row only through a parameter share their rounds."""

import re

import pytest

from support import BY_SITE, fetch_value


@pytest.mark.parametrize("expression", [
    "(SELECT credit FROM customers WHERE id = n)",
    "get_credit(n)",
    "(WITH found AS MATERIALIZED (SELECT credit FROM customers WHERE id = n) TABLE found)",
])
def test_round_count_is_independent_of_row_count(start_cluster, expression):
    connection = start_cluster(3).connect()
    connection.execute(f"""
        CREATE TABLE customers (site integer NOT NULL, id integer PRIMARY KEY, credit integer)
          {BY_SITE};
        CREATE FUNCTION get_credit(integer) RETURNS integer STABLE LANGUAGE sql
          AS 'SELECT (SELECT credit FROM customers WHERE id = $1)'""")
    connection.execute(
        "INSERT INTO customers SELECT 1 + n % 3, n, n FROM generate_series(1, 200) n")
    query = f"SELECT sum({expression} * n) FROM generate_series(1, 210) n"
    assert fetch_value(connection, query) == sum(n * n for n in range(1, 201))
    plan = "\n".join(line for line, in connection.execute("EXPLAIN ANALYZE " + query))
    assert 0 < len(re.findall(r"^Round \d+", plan, re.M)) < 12, plan
