"""Savepoints beside other transactions. statements/savepoint.sql compares with PostgreSQL."""
import pytest
from psycopg import errors

from support import BY_SITE


@pytest.fixture
def table(cluster, table_name):
    cluster.execute(f"CREATE TABLE {table_name} (site integer PRIMARY KEY, units integer "
                    f"CHECK (units BETWEEN 0 AND 10)) {BY_SITE};"
                    f"INSERT INTO {table_name} VALUES (1, 5), (2, 5), (3, 5)")
    return table_name


@pytest.fixture
def first(cluster):
    with cluster.connect() as connection:
        yield connection


@pytest.fixture
def second(cluster):
    with cluster.connect(3, options="-c lock_timeout=100") as connection:
        yield connection


def add_units(table, site, delta):
    return f"UPDATE {table} SET units = units + {delta} WHERE site = {site}"


def fetch_units(connection, table):
    return [units for units, in connection.execute(f"SELECT units FROM {table} ORDER BY site")]


@pytest.mark.parametrize("sql", ["SELECT * FROM {} WHERE site = 2", "DELETE FROM {} WHERE site = 2",
                                 "INSERT INTO {} VALUES (2, 0) ON CONFLICT DO NOTHING"])
def test_locks_outlive_rollback_to_savepoint(table, first, second, sql):
    first.execute(f"BEGIN; SELECT * FROM {table} WHERE site = 1 FOR UPDATE")  # It keeps its locks.
    first.execute(f"SAVEPOINT a; {sql.format(table)}; ROLLBACK TO a")
    first.execute(f"SELECT * FROM {table} WHERE site = 1")
    with pytest.raises(errors.DeadlockDetected):
        second.execute(f"DELETE FROM {table} WHERE site = 2")
    first.execute("COMMIT")
    assert fetch_units(second, table) == [5, 5, 5]


def test_undone_reservation_is_not_counted_for_other_holders(table, first, second):
    second.execute(f"BEGIN; {add_units(table, 2, -1)}")
    first.execute(f"BEGIN; SAVEPOINT a; {add_units(table, 2, 3)}; ROLLBACK TO a; COMMIT")
    with pytest.raises(errors.CheckViolation):
        second.execute(add_units(table, 2, -5))


def test_reservation_after_a_failed_operation_is_not_counted(table, first, second):
    second.execute(f"BEGIN; {add_units(table, 2, -1)}")
    with pytest.raises(errors.DivisionByZero):
        first.execute(f"BEGIN; SAVEPOINT a; SELECT 1 / (units - 5) FROM {table} WHERE site = 1;"
                      f"{add_units(table, 2, 3)}; COMMIT")
    first.execute("ROLLBACK TO a; COMMIT")
    with pytest.raises(errors.CheckViolation):
        second.execute(add_units(table, 2, -5))


def test_units_returned_after_a_savepoint_are_not_sold_twice(table, first, second):
    first.execute(f"BEGIN; {add_units(table, 2, -5)}; SAVEPOINT a; {add_units(table, 2, 5)}")
    with pytest.raises(errors.DeadlockDetected):
        second.execute(add_units(table, 2, -5))
    first.execute("ROLLBACK TO a; COMMIT")
    assert fetch_units(second, table) == [5, 0, 5]


@pytest.mark.parametrize("sql", [
    "UPDATE {} SET units = 0", "SELECT pg_sleep(20)",
    "SELECT count(*) FROM (SELECT FROM {} WHERE site > 1 FOR SHARE) t, generate_series(1, 2)"])
def test_transaction_continues_after_statement_timeout(table, first, second, sql):
    second.execute(f"BEGIN; SELECT * FROM {table} WHERE site = 2 FOR UPDATE")
    first.execute(f"BEGIN; SET LOCAL lock_timeout = '20s'; {add_units(table, 1, 1)}; SAVEPOINT a;"
                  "SET LOCAL statement_timeout = 100")
    with pytest.raises(errors.QueryCanceled, match="statement timeout"):
        first.execute(sql.format(table))
    first.execute(f"ROLLBACK TO a; {add_units(table, 3, 2)}; COMMIT")
    second.execute("ROLLBACK")
    assert fetch_units(second, table) == [6, 5, 7]


def test_rollback_to_savepoint_after_an_abort_is_retryable(table, first, second):
    first.execute(f"BEGIN; SELECT * FROM {table} WHERE site = 2 FOR UPDATE")
    second.execute(f"BEGIN; {add_units(table, 1, 1)}; SAVEPOINT a")
    for sql in (add_units(table, 2, 1), "ROLLBACK TO a", "ROLLBACK TO a"):
        with pytest.raises(errors.DeadlockDetected):
            second.execute(sql)
    assert second.execute("COMMIT").statusmessage == "ROLLBACK"
    first.execute("ROLLBACK")
    assert fetch_units(second, table) == [5, 5, 5]


def test_aborted_first_statement_can_be_retried_from_its_savepoint(table, first, second):
    first.execute(f"BEGIN; SELECT * FROM {table} WHERE site = 2 FOR UPDATE")
    with pytest.raises(errors.DeadlockDetected):
        second.execute(f"BEGIN; SAVEPOINT a; UPDATE {table} SET units = units * 2")
    first.execute("ROLLBACK")
    second.execute(f"ROLLBACK TO a; {add_units(table, 2, 1)}; COMMIT")
    assert fetch_units(second, table) == [5, 6, 5]
