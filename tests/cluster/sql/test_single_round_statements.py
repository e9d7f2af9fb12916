"""Statements on one key run without an Execution (docs/executor.md#single-rounds).

PostgreSQL is the control. The rows are at two sites, one of which is the client's.
"""

import psycopg
import pytest

from support import assert_script_results

SCHEMA = """
CREATE TABLE owners (site integer, id integer, PRIMARY KEY (site, id)) {options}
CREATE TABLE seats (site integer, id integer, n integer CHECK (n >= 0), note text, owner integer,
  PRIMARY KEY (site, id), FOREIGN KEY (site, owner) REFERENCES owners) {options}
CREATE UNIQUE INDEX ON seats (site, note)
INSERT INTO owners VALUES (1, 1), (2, 1)
INSERT INTO seats VALUES (1, 1, 5, 'a', 1), (2, 1, 6, 'b', 1), (2, 2, 0, NULL, NULL)
CREATE FUNCTION get_fare(n integer) RETURNS integer IMMUTABLE RETURN n * 10
CREATE VIEW fares AS SELECT site, id, get_fare(n) AS fare FROM seats
"""
KEY = "WHERE site = %s AND id = %s"
FARE = f"SELECT fare FROM fares {KEY}"
REPLACE_FUNCTION = (
    "CREATE OR REPLACE FUNCTION get_fare(n integer) RETURNS integer IMMUTABLE RETURN n * 100")

# Each has a statement, its parameters, and its rows or SQLSTATE. They run in this order.
CASES = [
    (f"SELECT n, note FROM seats {KEY}", [2, 1], [(6, "b")]),
    (f"SELECT note, n, n + 1 FROM seats {KEY}", [1, 1], [("a", 5, 6)]),
    (f"SELECT n, n FROM seats {KEY}", [1, 1], [(5, 5)]),
    (f"SELECT FROM seats {KEY}", [2, 1], [()]),
    (f"SELECT n FROM seats {KEY}", [2, 9], []),
    (f"SELECT n FROM seats {KEY}", [9, 1], []),
    (f"SELECT n FROM seats {KEY}", [2, None], []),
    (f"SELECT n FROM seats {KEY} AND n > 9", [2, 1], []),
    (f"SELECT n FROM seats {KEY} FOR UPDATE", [2, 1], [(6,)]),
    (f"SELECT 1 / n FROM seats {KEY}", [2, 2], "22012"),
    ("SELECT id FROM seats WHERE site = %s AND note = %s", [2, "b"], [(1,)]),
    (f"SELECT n, note FROM seats {KEY} LIMIT 21", [2, 1], [(6, "b")]),
    (f"SELECT note, n FROM seats {KEY} LIMIT 21", [2, 1], [("b", 6)]),
    (f"SELECT n FROM seats {KEY} ORDER BY id LIMIT %s", [2, 1, 1], [(6,)]),
    (f"SELECT n FROM seats {KEY} LIMIT %s", [2, 1, None], [(6,)]),
    (f"SELECT n FROM seats {KEY} LIMIT %s", [2, 1, 0], []),
    (f"SELECT n FROM seats {KEY} LIMIT %s", [2, 1, -1], "2201W"),
    (f"SELECT n FROM seats {KEY} LIMIT 1 OFFSET 1", [2, 1], []),
    (FARE, [2, 1], [(60,)]),
    (f"UPDATE seats SET n = n - 1 {KEY} RETURNING n", [2, 1], [(5,)]),
    (f"UPDATE seats SET n = n - 1 {KEY} RETURNING note, n, get_fare(n)", [2, 1], [("b", 4, 40)]),
    (f"UPDATE seats SET n = n - 1 {KEY} RETURNING n", [2, 9], []),
    (f"UPDATE seats SET n = n - 1 {KEY} RETURNING n", [2, 2], "23514"),
    (f"UPDATE seats SET n = get_fare(n) {KEY} AND n = 4 RETURNING n", [2, 1], [(40,)]),
    (FARE, [2, 1], [(400,)]),
    ("INSERT INTO seats VALUES (%s, %s, 1, 'c', 1) RETURNING id, note", [2, 3], [(3, "c")]),
    ("INSERT INTO seats VALUES (%s, %s, 1, 'd', 7) RETURNING id, note", [2, 4], "23503"),
    ("INSERT INTO seats VALUES (%s, %s, 1) ON CONFLICT DO NOTHING RETURNING id", [2, 3], []),
    (f"DELETE FROM seats {KEY} RETURNING n, note", [2, 3], [(1, "c")]),
    (f"SELECT n FROM seats {KEY}", [2, 3], []),
]


def run_statement(connection, statement, parameters):
    try:
        with connection.transaction():
            return connection.execute(statement, parameters, prepare=True).fetchall()
    except psycopg.Error as error:
        return error.sqlstate


def assert_cases(connection):
    """Runs CASES in savepoints of one transaction, and then each in a transaction of its own."""
    expected = [(statement, result) for statement, _, result in CASES]
    with connection.transaction(force_rollback=True):
        assert [(case[0], run_statement(connection, *case[:2])) for case in CASES] == expected
    assert [(case[0], run_statement(connection, *case[:2])) for case in CASES] == expected


@pytest.fixture(params=[False, True], ids=["unmirrored", "mirrored"])
def cluster(request, start_cluster):
    started = start_cluster(2)
    options = f"WITH (site_column = 'site', mirrored = {request.param})"
    assert_script_results(started.connect(), SCHEMA.format(options=options))
    return started


def test_interlock_returns_expected_rows(cluster):
    assert_cases(cluster.connect())


def test_postgresql_returns_expected_rows(postgresql):
    with postgresql.connect() as connection:
        connection.execute("CREATE SCHEMA single_rounds; SET search_path = single_rounds")
        assert_script_results(connection, SCHEMA.format(options=""))
        assert_cases(connection)


def test_lookup_follows_replaced_function(cluster):
    connection = cluster.connect()
    assert run_statement(connection, FARE, [2, 1]) == [(60,)]
    cluster.connect(site=2).execute(REPLACE_FUNCTION)
    assert run_statement(connection, FARE, [2, 1]) == [(600,)]
    with connection.transaction(force_rollback=True):
        assert run_statement(connection, FARE, [2, 1]) == [(600,)]
        connection.execute(REPLACE_FUNCTION.replace("100", "7"))
        assert run_statement(connection, FARE, [2, 1]) == [(42,)]


def test_transaction_commits_with_one_definition(cluster):
    """The second lookup sends no definition check, so the first one's must protect it."""
    connection = cluster.connect()
    connection.execute("BEGIN")
    connection.execute("UPDATE seats SET note = 'x' WHERE site = 2 AND id = 2")
    assert connection.execute(FARE, [2, 1], prepare=True).fetchall() == [(60,)]
    replacer = cluster.connect(site=2)
    replacer.execute("SET lock_timeout = '500ms'")
    try:
        with replacer.transaction():
            replacer.execute(REPLACE_FUNCTION)
            # Having read this, the replacement cannot follow the other transaction.
            assert replacer.execute("SELECT note FROM seats WHERE site = 2 AND id = 2").fetchall()
        is_replaced = True
    except (psycopg.errors.DeadlockDetected, psycopg.errors.SerializationFailure):
        is_replaced = False
    try:
        assert connection.execute(FARE, [1, 1], prepare=True).fetchall() == [(50,)]
        connection.execute("COMMIT")
        is_committed = True
    except psycopg.errors.SerializationFailure:
        is_committed = False
    assert is_committed != is_replaced
