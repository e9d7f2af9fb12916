"""SKIP LOCKED, NOWAIT, and writes that choose their rows at the rows' site."""
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from support import BY_SITE

WAGON_COUNT = 60
FREE_WAGONS = "FROM {t} WHERE site = 2 AND station = 7 AND owner IS NULL"
CLAIMS = {
    "row": "UPDATE {t} SET owner = %s WHERE (site, id) = (SELECT site, id "
           f"{FREE_WAGONS} LIMIT 1 FOR UPDATE SKIP LOCKED) RETURNING id",
    "scalar": "UPDATE {t} SET owner = %s WHERE site = 2 AND id = (SELECT id "
              f"{FREE_WAGONS} ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED) RETURNING id",
    "sorted": "UPDATE {t} SET owner = %s WHERE site = 2 AND id IN (SELECT id "
              f"{FREE_WAGONS} ORDER BY weight DESC LIMIT 1 FOR UPDATE SKIP LOCKED) RETURNING id",
    "with": f"WITH w AS (SELECT site, id {FREE_WAGONS} LIMIT 1 FOR UPDATE SKIP LOCKED) "
            "UPDATE {t} t SET owner = %s FROM w WHERE t.site = 2 AND t.id = w.id RETURNING t.id",
}


@pytest.fixture
def table(cluster, table_name):
    cluster.execute(f"""
        CREATE TABLE {table_name} (site integer, id integer, station integer, owner integer,
                                   weight integer, PRIMARY KEY (site, id)) {BY_SITE};
        CREATE INDEX ON {table_name} (station, owner);
        INSERT INTO {table_name} SELECT 2, n, 7, NULL, n * 37 % 101
        FROM generate_series(1, {WAGON_COUNT}) n""")
    yield table_name
    cluster.execute(f"DROP TABLE {table_name}")


@pytest.mark.parametrize("order", ["id", "weight DESC"])
def test_open_transactions_get_successive_rows(cluster, table, order):
    query = f"SELECT id {FREE_WAGONS.format(t=table)} ORDER BY {order} LIMIT "
    expected = cluster.execute(query + "6")
    with cluster.connect(1) as first, cluster.connect(2) as second, cluster.connect(3) as third:
        actual = []
        for connection in (first, second, third):
            connection.execute("BEGIN")
            actual += connection.execute(query + "2 FOR UPDATE SKIP LOCKED").fetchall()
        assert actual == expected
        # A transaction does not skip its own rows, and nothing else is locked.
        assert first.execute(query + "2 FOR UPDATE SKIP LOCKED").fetchall() == expected[:2]
        cluster.execute(f"INSERT INTO {table} VALUES (2, 0, 7, NULL, 0)")


@pytest.mark.parametrize("name", CLAIMS)
def test_claim_takes_one_round_and_each_row_once(cluster, table, name):
    claim = CLAIMS[name].format(t=table)
    assert cluster.execute("EXPLAIN " + claim % 0)[-1] == (
        "WAN rounds from site 1, commit included: 1",)

    def claim_rows(client):
        with cluster.connect(1 + client % 3) as connection:
            return [(row_id, client) for _ in range(WAGON_COUNT // 12)
                    for row_id, in connection.execute(claim, [client])]

    with ThreadPoolExecutor(6) as executor:
        claims = sum(executor.map(claim_rows, range(6)), [])
    assert len(claims) == WAGON_COUNT // 2
    assert sorted(claims) == cluster.execute(
        f"SELECT id, owner FROM {table} WHERE owner IS NOT NULL ORDER BY id")


def test_nowait_fails_only_behind_a_conflicting_lock(cluster, table):
    query = f"SELECT id FROM {table} WHERE site = 2 AND id = %s FOR "
    with cluster.connect() as holder:
        holder.execute("BEGIN")
        holder.execute(query + "SHARE", [1])
        assert cluster.execute(query + "SHARE NOWAIT", [1]) == [(1,)]
        assert cluster.execute(query + "UPDATE NOWAIT", [2]) == [(2,)]
        assert cluster.execute(query + "UPDATE SKIP LOCKED", [1]) == []
        with pytest.raises(psycopg.errors.LockNotAvailable, match=table):
            cluster.execute(query + "UPDATE NOWAIT", [1])


def test_own_reservation_does_not_hide_a_row(cluster, table):
    row = "WHERE site = 2 AND id = 1"
    with cluster.connect() as connection:
        connection.execute(f"BEGIN; UPDATE {table} SET weight = weight + 1 {row}")
        query = f"SELECT weight FROM {table} {row} FOR UPDATE SKIP LOCKED"
        assert connection.execute(query).fetchall() == [(38,)]


@pytest.mark.parametrize("write", ["INSERT INTO {t} VALUES (2, -%s, 8)",
                                   "UPDATE {t} SET station = 8 WHERE site = 2 AND id = %s"])
def test_acknowledged_write_is_seen_before_its_decision_arrives(cluster, table, write):
    claim = (f"DELETE FROM {table} WHERE site = 2 AND id IN (SELECT id FROM {table} "
             "WHERE site = 2 AND station = 8 LIMIT 1 FOR UPDATE SKIP LOCKED)")
    with cluster.connect(1) as producer, cluster.connect(2) as consumer:
        for row_id in range(1, 11):
            producer.execute(write.format(t=table) % row_id)
            assert consumer.execute(claim).rowcount == 1


@pytest.mark.parametrize("station_site", [1, 2])
def test_join_locks_only_the_rows_that_it_returns(cluster, table, station_site):
    cluster.execute(f"INSERT INTO {table} VALUES ({station_site}, -7, 0)")
    query = (f"SELECT w.id FROM {table} s JOIN {table} w ON s.id = -w.station WHERE w.site = 2 "
             f"AND s.site = {station_site} ORDER BY w.id LIMIT 2 FOR UPDATE OF w SKIP LOCKED")
    cluster.execute("EXPLAIN " + query)
    with cluster.connect(1) as first, cluster.connect(3) as second:
        for connection, expected in (first, [(1,), (2,)]), (second, [(3,), (4,)]):
            connection.execute("BEGIN")
            assert connection.execute(query).fetchall() == expected
