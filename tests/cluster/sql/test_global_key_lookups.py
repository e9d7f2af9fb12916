"""A read by a global key tries the site that a mirror names, or its own, before the key's entry."""
import pytest

from local_cluster import wait_until
from support import assert_script_results, fetch_value

ROW_COUNT = 18
LOOKUP = "SELECT site, n FROM accounts WHERE email = 'e{}'"


def create_accounts(start_cluster, is_mirrored):
    connection = start_cluster(3, rtt_ms="4:4").connect()
    connection.execute(f"""
        CREATE TABLE accounts (email text PRIMARY KEY, site integer NOT NULL, n integer)
          WITH (site_column = 'site', mirrored = {is_mirrored});
        INSERT INTO accounts SELECT 'e' || n, n % 3 + 1, n
          FROM generate_series(1, {ROW_COUNT}) n""")
    return connection


def count_round_trips(connection, query):
    """Returns the count that EXPLAIN ANALYZE measures, which EXPLAIN must not fall short of."""
    predicted, measured = (
        sum(line.startswith("Round") and "(WAN" in line
            for line, in connection.execute(f"EXPLAIN {option} {query}"))
        for option in ("", "ANALYZE"))
    assert predicted >= measured
    return measured


def list_round_trips(connection):
    return [count_round_trips(connection, LOOKUP.format(n)) for n in range(1, ROW_COUNT + 1)]


def test_mirrored_lookup_goes_straight_to_its_row(start_cluster):
    connection = create_accounts(start_cluster, True)
    expected = [int(n % 3 != 0) for n in range(1, ROW_COUNT + 1)]
    wait_until(lambda: list_round_trips(connection) == expected, 20)


def test_lookup_finds_a_home_row_without_its_entry(start_cluster):
    counts = list_round_trips(create_accounts(start_cluster, False))
    assert set(counts[2::3]) == {0}
    assert set(counts[0::3] + counts[1::3]) == {1, 2}


@pytest.mark.parametrize("is_mirrored", [True, False])
def test_wrong_guess_does_not_change_the_result(start_cluster, is_mirrored):
    connection = create_accounts(start_cluster, is_mirrored)
    wait_until(lambda: not fetch_value(
        connection, "SELECT count(*) FROM interlock_mirrors WHERE NOT is_ready"))
    for n in range(1, 7):
        assert_script_results(connection, f"""
{LOOKUP.format(n)} AND n < 0
-- expected: no rows
BEGIN
UPDATE accounts SET site = site % 3 + 1 WHERE email = 'e{n}'
{LOOKUP.format(n)} FOR UPDATE
-- expected: {(n + 1) % 3 + 1} | {n}
WITH moved AS (UPDATE accounts SET site = site % 3 + 1 WHERE email = 'e{n}') {LOOKUP.format(n)}
-- expected: {(n + 1) % 3 + 1} | {n}
COMMIT
{LOOKUP.format(n)} ORDER BY n LIMIT 1
-- expected: {(n + 2) % 3 + 1} | {n}
DELETE FROM accounts WHERE email = 'e{n}'
SELECT EXISTS ({LOOKUP.format(n)})
-- expected: f
""")
