"""Reservations under a CHECK that compares two columns."""
import random
from concurrent.futures import ThreadPoolExecutor

import pytest
from psycopg import errors


@pytest.fixture(params=["integer", "numeric(8,2)"])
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
