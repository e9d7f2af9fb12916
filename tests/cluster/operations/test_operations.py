"""The procedures of docs/operations.md."""
import shutil

import pytest


@pytest.fixture
def site(start_cluster):
    """A cluster of one site with three nodes, and 1,000 rows."""
    cluster = start_cluster(1, 3)
    cluster.execute("CREATE TABLE items (id integer PRIMARY KEY)")
    cluster.execute("INSERT INTO items SELECT generate_series FROM generate_series(1, 1000)")
    return cluster


def erase_disk(cluster, node):
    cluster.run_command("kill", site=1, node=node)
    shutil.rmtree(cluster.directory / f"site1-node{node}")


def check_rows(cluster):
    cluster.wait_until_serving()
    assert cluster.execute("SELECT count(*) FROM items") == [(1000,)]


def test_replacing_every_node_in_turn_keeps_the_data(site):
    for node in (1, 2, 3):
        erase_disk(site, node)
        site.run_command("restart", site=1, node=node)
        check_rows(site)


def test_restarting_a_whole_site_with_one_empty_disk_keeps_the_data(site):
    erase_disk(site, 1)
    site.run_command("restart", site=1)
    check_rows(site)


def test_forced_recovery_continues_from_the_last_disk(site):
    leader = site.wait_for_leader(1)["node"]
    empty_node, missing_node = {1, 2, 3} - {leader}
    site.kill_all_nodes()
    for node in (empty_node, missing_node):
        erase_disk(site, node)
    site.run_command("restart", site=1, node=empty_node)
    site.run_command("restart", "--force-recovery", site=1, node=leader)
    site.wait_for_leader(1)

    site.run_command("restart", site=1, node=missing_node)
    check_rows(site)
    site.run_command("restart", site=1, node=leader)
    check_rows(site)
