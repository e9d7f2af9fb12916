"""The repair of a replicated table copies only from a site that has lost nothing."""

import contextlib
import shutil
import time

import psycopg
import pytest

from forced_recovery import (commit_statement, count_fares, create_fares, read_copies, read_fares,
                             replace_with_old_disks, wait_until_repaired)
from local_cluster import poll_until, wait_until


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


def test_complete_copy_survives_if_a_source_is_forced_during_the_repair(start_cluster):
    """Sites 1 and 2 lose rows, and site 2 is forced while site 1 copies from it. Site 3 never
    stops."""
    tables = [f"fares{index}" for index in range(30)]
    cluster = start_cluster(3, 1, rtt_ms="100:100")
    connection = cluster.connect(3)
    commit_statement(connection, ";".join(
        f"CREATE TABLE IF NOT EXISTS {table} (id int PRIMARY KEY) WITH (replicated = true)"
        for table in tables))
    commit_statement(connection, "SELECT FROM fares0 FOR UPDATE")
    time.sleep(1)  # The locks' release reaches the other sites.
    directory = cluster.directory / "site2-node1"
    cluster.run_command("kill", site=2)
    shutil.copytree(directory, cluster.directory / "old2")
    cluster.run_command("restart", site=2)
    with replace_with_old_disks(cluster, [1]):
        commit_statement(connection, ";".join(
            f"INSERT INTO {table} VALUES (1) ON CONFLICT DO NOTHING" for table in tables))
        commit_statement(connection, "SELECT FROM fares0 FOR UPDATE")
    time.sleep(4)  # The repair has begun. Any other delay must give the same result.
    cluster.run_command("kill", site=2)
    shutil.rmtree(directory)
    shutil.move(cluster.directory / "old2", directory)
    cluster.run_command("restart", "--force-recovery", site=2)

    def count_rows(site):
        with contextlib.suppress(psycopg.OperationalError), cluster.connect(site) as connection:
            return connection.execute("SELECT " + " + ".join(
                f"(SELECT count(*) FROM {table})" for table in tables)).fetchone()

    assert [poll_until(lambda: count_rows(site), 300) for site in (1, 2, 3)] == [(30,)] * 3


def lose_commit_decision(start_cluster, stops_site_3=False, forced_sites=(1,)):
    """Site 1 loses an INSERT that site 3 has committed. Site 2 is killed when the statement
    returns, 300 ms before its decision arrives. Returns the cluster."""
    cluster = start_cluster(3, 1, rtt_ms="600:600")
    connection = cluster.connect(1)  # So its old disk has no transaction in doubt.
    commit_statement(connection, "CREATE TABLE IF NOT EXISTS fares (id int PRIMARY KEY) "
                                 "WITH (replicated = true)")
    commit_statement(connection, "SELECT FROM fares FOR UPDATE")
    with replace_with_old_disks(cluster, [1], forced_sites=forced_sites):
        connection = cluster.connect(1)
        commit_statement(connection, "SELECT FROM fares FOR UPDATE")
        time.sleep(1)  # The locks' release reaches the other sites.
        pid = cluster.pids[2, 1]
        commit_statement(connection, "INSERT INTO fares VALUES (1) ON CONFLICT DO NOTHING")
        cluster.kill_process(pid)
        time.sleep(1.5)  # Site 3 logs the decision.
        wait_until(lambda: read_fares(cluster, 3), 60)
        if stops_site_3:
            cluster.run_command("kill", site=3)
    if 2 not in forced_sites:
        cluster.run_command("restart", site=2)
    return cluster


@pytest.mark.parametrize("forced_sites", [[1], [1, 2, 3]], ids=["one_site", "all_sites"])
def test_copies_are_equal_after_a_lost_commit_decision(start_cluster, forced_sites):
    """On a loaded machine the decision can reach site 2 before the signal, with the same result."""
    cluster = lose_commit_decision(start_cluster, forced_sites=forced_sites)
    cluster.wait_until_serving()
    assert read_copies(cluster) == [[(1,), (9,)]] * 3


def test_second_forced_recovery_keeps_the_committed_row(start_cluster):
    """Site 3 has committed the row, and is down during both forced recoveries of site 1."""
    cluster = lose_commit_decision(start_cluster, stops_site_3=True)
    wait_until(lambda: cluster.read_log(1).count("forced recovery from") == 1)
    time.sleep(3)  # Site 2 asks site 1 about the transaction.
    cluster.run_command("restart", "--force-recovery", site=1)
    wait_until(lambda: cluster.read_log(1).count("forced recovery from") == 2)
    time.sleep(3)
    cluster.run_command("restart", site=3)
    cluster.wait_until_serving()
    assert read_copies(cluster) == [[(1,), (9,)]] * 3
