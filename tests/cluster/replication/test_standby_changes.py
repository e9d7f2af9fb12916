"""Changes of a site's nodes and of its home keep the promise of survival "standby"."""
import itertools
import time

import pytest

from local_cluster import wait_until
from region_cluster import CREATE_ITEMS, run_region_cluster
from support import SUCCESS, start_call, try_statement

LAYOUT = [[1, 2], [2, 3], [3, 1]]


def wait_for_pending_step(cluster, expected):
    wait_until(lambda: cluster.run_query(
        "SELECT waiting_for FROM interlock_members WHERE site = 1") == [(expected,)], 30)


def test_standby_stays_until_its_replacement_has_caught_up():
    with run_region_cluster(LAYOUT) as cluster:
        cluster.insert_items(1)
        new_nodes = cluster.start_change(1, [2], [2])
        wait_for_pending_step(cluster, "standby node 3 to start and catch up")
        cluster.destroy_region(1)
        assert cluster.read_ids(1, site=2) == [1]
        cluster.start_nodes(new_nodes)
        assert cluster.read_ids(1, site=3) == [1]


def test_replacement_of_a_standby_can_take_over_as_soon_as_the_change_ends():
    with run_region_cluster(LAYOUT) as cluster:
        cluster.insert_items(1)
        cluster.change_nodes(1, [2], [2])
        cluster.destroy_region(1)
        cluster.kill_nodes([(1, 2), (1, 3)])
        cluster.start_node(1, 3)
        assert cluster.read_ids(1, site=2) == [1]


def test_each_added_standby_must_catch_up():
    with run_region_cluster(LAYOUT) as cluster:
        first_node, second_node = cluster.start_change(1, [2, 2])
        cluster.start_node(*first_node)
        wait_for_pending_step(cluster, "standby node 4 to start and catch up")
        cluster.start_node(*second_node)
        cluster.run_topology("wait")


def test_witnesses_keep_the_entries_that_no_standby_has_while_a_move_waits():
    with run_region_cluster([[1, 1, 1, 2, 4], [2, 3], [3, 2]]) as cluster:
        cluster.kill_nodes([(1, 5)])
        cluster.run_query("SELECT interlock_move_site(0, 1, 4)")  # It waits for node 5.
        cluster.kill_nodes([(1, 4)])
        for number in range(20):
            cluster.insert_items(number)
            time.sleep(0.1)  # The witnesses learn what they may drop with the later segments.
        cluster.destroy_region(1)
        cluster.start_node(1, 4)
        assert cluster.read_ids(1, site=2) == list(range(20))


def test_new_standby_in_the_region_of_an_earlier_takeover_stays_a_standby():
    with run_region_cluster(LAYOUT) as cluster:
        cluster.kill_nodes([(1, 1)])
        cluster.insert_items(1, site=2)
        cluster.start_node(1, 1)
        cluster.change_nodes(1, removed_nodes=[2])
        cluster.change_nodes(1, [2])
        cluster.wait_until_protected()
        assert cluster.read_survival() == [(1, True), (2, True), (3, True)]


def test_first_new_node_gives_the_home_region_of_a_site_that_replaces_all_nodes():
    with run_region_cluster(LAYOUT) as cluster:
        cluster.change_nodes(1, [4, 2], [1, 2])
        assert cluster.read_survival("region, home_region", site=2)[0] == (4, 4)
        wait_until(lambda: cluster.read_survival("is_protected", site=2) == [(True,)] * 3)


@pytest.mark.xfail(strict=True, raises=RuntimeError,
                   reason="REG-5: the removal and the other site's takeover wait for each other")
def test_site_that_is_lost_with_the_home_region_of_another_is_removed_by_force():
    with run_region_cluster([[1, 4], [2, 3], [3, 4], [4, 1]]) as cluster:
        cluster.insert_items(1)
        cluster.kill_nodes(cluster.list_region_nodes(2) + cluster.list_region_nodes(3))
        wait_until(lambda: "site 2 is unreachable" in cluster.read_log(1, 1))
        cluster.run_topology("remove-site", "--site=2", "--force")
        assert cluster.read_ids(3, site=1) == [1]


def test_site_with_writers_moves_over_a_round_trip_of_800_ms(start_cluster):
    cluster = start_cluster(3, 1, rtt_ms="800:800", survival="standby")
    assert cluster.poll_query(CREATE_ITEMS, timeout_s=60)
    numbers = itertools.count()

    def insert_until_error(connection):
        for number in numbers:
            if try_statement(connection, f"INSERT INTO items VALUES (1, {number})") != SUCCESS:
                return

    for connection in [cluster.connect() for _ in range(10)]:
        start_call(insert_until_error, connection)
        time.sleep(0.08)  # The commits are spread over a round trip.
    assert cluster.poll_query("SELECT interlock_move_site(0, 1, 2)", timeout_s=60)
    wait_until(lambda: [node for node in cluster.get_nodes(1) if node["region"] == 2
                        and node["role"] == "leader" and node["is_serving"]], 60)
