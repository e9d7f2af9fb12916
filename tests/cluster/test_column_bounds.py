"""Reservations under a CHECK that compares two columns."""
import random
from concurrent.futures import ThreadPoolExecutor

import pytest
from psycopg import errors

from local_cluster import wait_until


@pytest.fixture(params=["integer", "numeric(8,2)", "numeric(20,4)"])
def table(cluster, table_name, request):
    cluster.execute(f"CREATE TABLE {table_name} (id integer PRIMARY KEY, capacity {request.param}, "
                    f"booked {request.param}, CHECK (booked BETWEEN 0 AND capacity))")
    cluster.execute(f"INSERT INTO {table_name} VALUES (1, 10, 0), (2, NULL, 0)")
    return table_name


def test_updates_of_both_columns_wait_only_if_the_bound_is_uncertain(cluster, table):
    with cluster.connect() as first, cluster.connect() as second:
        first.execute("BEGIN")
        first.execute(f"UPDATE {table} SET booked = booked + 6 WHERE id = 1")
        second.execute("SET lock_timeout = '100ms'")
        second.execute(f"UPDATE {table} SET booked = booked + 2 WHERE id = 1 AND booked < capacity")
        second.execute(f"UPDATE {table} SET capacity = capacity - 2 WHERE id = 1")
        for assignment in "booked = booked + 1", "capacity = capacity - 1":
            with pytest.raises(errors.DeadlockDetected):
                second.execute(f"UPDATE {table} SET {assignment} WHERE id = 1")
        second.execute(f"UPDATE {table} SET booked = booked + 1, capacity = capacity + 1 "
                       "WHERE id = 1")
        first.execute("COMMIT")
        with pytest.raises(errors.CheckViolation):
            second.execute(f"UPDATE {table} SET booked = booked + 1 WHERE id = 1")
        guarded = f"UPDATE {table} SET booked = booked + 1 WHERE id = 1 AND capacity > booked"
        assert second.execute(guarded).rowcount == 0
        second.execute(f"UPDATE {table} SET booked = booked + 50 WHERE id = 2")
    assert cluster.execute(f"SELECT * FROM {table} ORDER BY id") == [(1, 9, 9), (2, None, 50)]


def test_numeric_without_a_scale_is_reserved_in_the_scale_of_its_value(cluster, table_name):
    cluster.execute(f"CREATE TABLE {table_name} (id integer PRIMARY KEY, amount numeric)")
    cluster.execute(f"INSERT INTO {table_name} VALUES (1, 10.00)")
    add = f"UPDATE {table_name} SET amount = amount + {{}} WHERE id = 1".format
    read = f"SELECT amount::text FROM {table_name}"
    with cluster.connect() as first, cluster.connect() as second, ThreadPoolExecutor(1) as pool:
        first.execute(f"BEGIN; {add('1.5')}")
        second.execute("SET lock_timeout = '100ms'")
        second.execute(add("0.25"))
        with pytest.raises(errors.DeadlockDetected):
            second.execute(add("0.250"))
        first.execute("COMMIT")
        assert cluster.execute(read) == [("11.75",)]

        # The waiter has computed its delta in hundredths.
        first.execute(f"BEGIN; {add('0.0001')}")
        second.execute("SET lock_timeout = '20s'")
        waiter = pool.submit(second.execute, add("0.25"))
        wait_until(lambda: cluster.execute(
            "SELECT 1 FROM pg_stat_activity WHERE wait_event_type = 'Lock'"))
        first.execute("COMMIT")
        waiter.result()
    assert cluster.execute(read) == [("12.0001",)]


@pytest.mark.parametrize("query", [
    "SELECT 1 FROM {} WHERE id = 1 AND booked + 3 <= capacity",
    "SELECT count(*) FROM {} WHERE id IN (1, 3) AND booked <= 7",
    "SELECT a.id FROM {0} a JOIN {0} b ON b.id = a.id + 1 WHERE a.id = 1 AND a.booked <= 7"])
def test_condition_of_a_query_excludes_only_the_updates_that_could_change_it(cluster, table, query):
    query = query.format(table)
    with cluster.connect() as reader, cluster.connect() as first, cluster.connect() as second:
        for connection in reader, second:
            connection.execute("SET lock_timeout = '100ms'")
        first.execute(f"BEGIN; UPDATE {table} SET booked = booked + 6 WHERE id = 1")
        reader.execute(f"BEGIN; INSERT INTO {table} VALUES (9, 0, 0)")
        assert reader.execute(query).fetchall() == [(1,)]
        second.execute(f"UPDATE {table} SET booked = booked + 1 WHERE id = 1")
        first.execute("COMMIT")
        for assignment in "booked + 1", "0":
            with pytest.raises(errors.DeadlockDetected):
                second.execute(f"UPDATE {table} SET booked = {assignment} WHERE id = 1")
        reader.execute(f"UPDATE {table} SET booked = booked + 1 WHERE id = 1")
        assert reader.execute(query).fetchall() in ([], [(0,)])


def test_refused_updates_do_not_wait_for_each_other(cluster, table):
    with cluster.connect() as first, cluster.connect() as second:
        for connection in first, second:
            connection.execute("BEGIN; SET LOCAL lock_timeout = '100ms'")
            assert connection.execute(f"UPDATE {table} SET booked = booked - 1 "
                                      "WHERE id = 1 AND booked >= 1").rowcount == 0


def test_concurrent_changes_never_oversell(cluster, table):
    def run_client(seed):
        generator = random.Random(seed)
        totals = {"capacity": 0, "booked": 0}
        with cluster.connect(site=seed % 3 + 1) as connection:
            for _ in range(40):
                column, delta = generator.choice([("booked", 3), ("booked", 1), ("booked", -2),
                                                  ("capacity", -2), ("capacity", 2)])
                ending = generator.choice(["COMMIT", "COMMIT", "ROLLBACK"])
                try:
                    connection.execute(f"BEGIN; UPDATE {table} SET {column} = {column} + {delta} "
                                       "WHERE id = 1")
                    connection.execute(ending)
                    totals[column] += delta if ending == "COMMIT" else 0
                    [(is_valid,)] = connection.execute(
                        f"SELECT booked BETWEEN 0 AND capacity FROM {table} WHERE id = 1")
                    assert is_valid
                except (errors.CheckViolation, errors.DeadlockDetected):
                    connection.execute("ROLLBACK")
        return totals

    with ThreadPoolExecutor(6) as pool:
        totals = list(pool.map(run_client, range(6)))
    assert cluster.execute(f"SELECT capacity - 10, booked FROM {table} WHERE id = 1") == [
        tuple(sum(each[column] for each in totals) for column in ("capacity", "booked"))]
