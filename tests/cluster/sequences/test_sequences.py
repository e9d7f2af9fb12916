"""Sequences across nodes, sites and failovers. statements/sequence.sql compares with PostgreSQL."""
from concurrent.futures import ThreadPoolExecutor

import pytest

from local_cluster import wait_until
from support import BY_SITE, RETRYABLE_ERRORS

LAYOUTS = {"partitioned": BY_SITE, "fixed": ""}


def create_orders(cluster, name, layout):
    cluster.execute(f"CREATE TABLE {name} (site integer, id bigserial, PRIMARY KEY (site, id)) "
                    f"{LAYOUTS[layout]}")


def insert_order(connection, name):
    return connection.execute(f"INSERT INTO {name} VALUES (1) RETURNING id").fetchone()[0]


@pytest.mark.parametrize("layout", LAYOUTS)
def test_values_rise_across_the_nodes_of_each_site(cluster, table_name, layout):
    create_orders(cluster, table_name, layout)

    def insert_orders(site):
        connections = [cluster.connect(site, node) for node in (1, 2, 3)]
        ids = [insert_order(connection, table_name) for connection in 15 * connections]
        for connection in connections:
            connection.close()
        return ids

    with ThreadPoolExecutor(6) as executor:
        id_lists = list(executor.map(insert_orders, [1, 2, 3, 1, 2, 3]))
    assert all(ids == sorted(ids) for ids in id_lists)
    assert len({value for ids in id_lists for value in ids}) == 6 * 45
    expected = list(range(1, 271, 3)) if layout == "partitioned" else list(range(1, 91))
    assert sorted(id_lists[0] + id_lists[3]) == expected


@pytest.mark.parametrize("layout", LAYOUTS)
@pytest.mark.parametrize("sql", ["SELECT setval('{0}_id_seq', 5000000)",
                                 "SELECT interlock_advance_sequence('{0}_id_seq', 5000000)",
                                 "ALTER SEQUENCE {0}_id_seq RESTART 5000001"])
def test_advance_applies_at_every_site_and_in_open_transactions(cluster, table_name, layout, sql):
    create_orders(cluster, table_name, layout)
    with cluster.connect(1) as first, cluster.connect(2) as second, cluster.connect(3) as third:
        connections = (first, second, third)
        for connection in connections:
            connection.execute("BEGIN")
            insert_order(connection, table_name)
        cluster.execute(sql.format(table_name), site=2)
        ids = {insert_order(connection, table_name) for connection in connections}
    assert len(ids) == 3 and min(ids) == 5000001


def test_alteration_continues_after_the_values_of_every_site(cluster, table_name):
    cluster.execute(f"CREATE SEQUENCE {table_name}")
    take_value = f"SELECT nextval('{table_name}')"
    assert [cluster.execute(take_value, site=site)[0][0] for site in (1, 3)] == [1, 2000001]
    cluster.execute(f"SELECT interlock_advance_sequence('{table_name}', 0)")
    cluster.execute(f"ALTER SEQUENCE {table_name} INCREMENT 5")
    assert cluster.execute(take_value) == [(2000006,)]


def test_values_rise_across_failovers_and_need_no_other_site(start_cluster):
    cluster = start_cluster(2, 3, rtt_ms="4:8")
    cluster.execute("CREATE SEQUENCE s")
    cluster.run_command("kill", site=1)

    def take_value():
        try:
            return cluster.execute("SELECT nextval('s')", site=2)[0][0]
        except RETRYABLE_ERRORS:
            return None

    values = []
    for _ in range(3):
        values += [wait_until(take_value) for _ in range(3)]
        leader = cluster.wait_for_leader(2)["node"]
        cluster.run_command("kill", site=2, node=leader)
        cluster.run_command("restart", site=2, node=leader)
    assert values == sorted(set(values))
