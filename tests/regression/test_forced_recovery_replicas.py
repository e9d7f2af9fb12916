"""The repair of a replicated table copies only from a site that has lost nothing."""

import contextlib
import time

import psycopg
import pytest

from support import BY_SITE, fetch_value, wait_until
from test_forced_recovery_repair import commit_statement, replace_with_old_disks


def create_fares(start_cluster, site_count):
    """Returns a cluster of one-node sites, and a connection to its last site."""
    cluster = start_cluster(site_count, 1)
    connection = cluster.connect(site_count)
    connection.execute(f"CREATE TABLE wagons (site int NOT NULL) {BY_SITE}")
    connection.execute("CREATE TABLE fares (id int PRIMARY KEY) WITH (replicated = true)")
    return cluster, connection


def wait_until_repaired(cluster, site):
    def try_insert():
        with contextlib.suppress(psycopg.Error), cluster.connect(site) as connection:
            return connection.execute(f"INSERT INTO wagons VALUES ({site})")

    assert wait_until(try_insert, 120)


def count_fares(cluster, site_count):
    sites = range(1, site_count + 1)
    for site in sites:
        wait_until_repaired(cluster, site)
    return [fetch_value(cluster.connect(site), "SELECT count(*) FROM fares") for site in sites]


def lose_fare_at_site_1(start_cluster, site_count):
    """Forces sites 1 and 2 to recover together. Returns the cluster."""
    cluster, connection = create_fares(start_cluster, site_count)
    with replace_with_old_disks(cluster, [1], forced_sites=[2, 1]):
        commit_statement(connection, "INSERT INTO fares VALUES (1) ON CONFLICT DO NOTHING")
        wait_until_repaired(cluster, 2)
    return cluster


def test_two_forced_sites_copy_from_the_third(start_cluster):
    assert count_fares(lose_fare_at_site_1(start_cluster, 3), 3) == [1, 1, 1]


@pytest.mark.parametrize("old_sites", [[1], [2], [1, 2]], ids=["first", "second", "both"])
def test_copies_are_equal_if_all_sites_are_forced(start_cluster, old_sites):
    site_count = len(old_sites) + 1
    sites = range(1, site_count + 1)
    cluster, connection = create_fares(start_cluster, site_count)
    connection.execute("INSERT INTO fares VALUES (1), (2)")
    with replace_with_old_disks(cluster, old_sites, forced_sites=sites):
        for site in sites:
            wait_until_repaired(cluster, site)
        connection = cluster.connect(1)
        commit_statement(connection, "INSERT INTO fares VALUES (3) ON CONFLICT DO NOTHING")
        commit_statement(connection, "DELETE FROM fares WHERE id = 1")
        commit_statement(connection, "SELECT FROM fares FOR UPDATE")
    assert count_fares(cluster, site_count) == [2] * site_count
    for site in sites:
        assert cluster.connect(site).execute("TABLE fares ORDER BY id").fetchall() == [(2,), (3,)]


def test_complete_copy_survives_if_all_sites_are_forced(start_cluster):
    assert count_fares(lose_fare_at_site_1(start_cluster, 2), 2) == [1, 1]


def lose_commit_decision(start_cluster, forced_sites, late_site):
    """Site 1 loses an INSERT that site 3 has committed. Site 2 is killed when the statement
    returns, 300 ms before its decision arrives. Site 1 serves before `late_site` is started.
    Returns the cluster."""
    cluster = start_cluster(3, 1, rtt_ms="600:600")
    connection = cluster.connect(1)  # So its old disk has no transaction in doubt.
    commit_statement(connection, "CREATE TABLE IF NOT EXISTS fares (id int PRIMARY KEY, "
                     "price int UNIQUE) WITH (replicated = true)")
    commit_statement(connection, "SELECT FROM fares FOR UPDATE")
    with replace_with_old_disks(cluster, [1], forced_sites=forced_sites):
        connection = cluster.connect(1)
        commit_statement(connection, "SELECT FROM fares FOR UPDATE")
        time.sleep(1)  # The locks' release reaches the other sites.
        pid = cluster.pids[2, 1]
        commit_statement(connection, "INSERT INTO fares VALUES (1, 50) ON CONFLICT DO NOTHING")
        cluster.kill_process(pid)
        time.sleep(1.5)  # Site 3 logs the decision.
        assert wait_until(lambda: read_fares(cluster, 3), 60)
        if late_site == 3:
            cluster.run_local("kill", "--site", 3)
    if 2 not in forced_sites and late_site != 2:
        cluster.run_local("restart", "--site", 2)
    if late_site:
        assert wait_until(lambda: read_fares(cluster, 1) is not None, 120)
        cluster.run_local("restart", "--site", late_site)
    return cluster


def read_fares(cluster, site, condition="true"):
    """Returns None after an error."""
    with contextlib.suppress(psycopg.OperationalError), cluster.connect(site) as connection:
        return connection.execute(f"SELECT * FROM fares WHERE {condition} ORDER BY id").fetchall()


def read_copies(cluster):
    """Returns the rows of each site, once it has applied a later write."""
    def read_current_copy(site):
        rows = read_fares(cluster, site) or []
        return rows if any(row[0] == 9 for row in rows) else None

    commit_statement(cluster.connect(1), "INSERT INTO fares VALUES (9) ON CONFLICT DO NOTHING")
    return [wait_until(lambda: read_current_copy(site), 60)
            for site in range(1, cluster.site_count + 1)]


@pytest.mark.parametrize(
    "forced_sites, late_site", [([1], None), ([1], 2), ([1], 3), ([1, 2, 3], None)],
    ids=["one_site", "prepared_site_down", "committed_site_down", "all_sites"])
def test_copies_are_equal_after_a_lost_commit_decision(start_cluster, forced_sites, late_site):
    """On a loaded machine the decision can reach site 2 before the signal. Its copy then needs no
    repair, so this makes several attempts."""
    for _ in range(5):
        cluster = lose_commit_decision(start_cluster, forced_sites, late_site)
        for site in (1, 2, 3):
            for condition in ("true", "price = 50"):
                assert wait_until(lambda: read_fares(cluster, site, condition) == [(1, 50)], 120)
        assert read_copies(cluster) == [[(1, 50), (9, None)]] * 3
        if wait_until(lambda: any('"fares\\" at site 2 equal to' in cluster.read_log(site)
                                  for site in (1, 2, 3)), 10):
            return
    pytest.fail("site 2 had the decision in each of 5 attempts")
