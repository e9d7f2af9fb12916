"""Nodes fail, restart and lose disks while the history checker's clients run."""
import itertools
import shutil
import time

import psycopg
import pytest

from fault_support import (check_history, connect_to_node, execute_with_retries, get_node, read_log,
                           wait_for_commits)
from faults.client import FEATURES
from faults.injector import FAULTS, Injector
from local_cluster import get_endpoint, wait_until

# Longer than the timeouts after which a site is unreachable and its leases expire.
FAULT_SECONDS = 4
SHORT_LOG = ["raft.checkpoint_entries=100", "raft.retained_log_mib=1"]


@pytest.mark.parametrize("has_mirrors", [False, True])
def test_history_has_no_anomaly_under_every_fault(start_cluster, has_mirrors):
    cluster = start_cluster(3, 3, rtt_ms="20:40")
    features = tuple(feature for feature in FEATURES if has_mirrors or feature != "mirrors")
    with check_history(cluster, features) as injector:
        for inject_fault, site in zip(FAULTS.values(), itertools.cycle(cluster.sites)):
            with inject_fault(injector, site):
                time.sleep(FAULT_SECONDS)
            wait_for_commits(cluster, cluster.sites)


@pytest.mark.parametrize("fault_name", ["kill_leader", "pause_leader"])
def test_site_commits_without_its_leader(start_cluster, fault_name):
    cluster = start_cluster(2, 3, rtt_ms="4:8")
    with check_history(cluster) as injector:
        for _ in range(2):
            with FAULTS[fault_name](injector, 1):
                wait_for_commits(cluster, cluster.sites)


def test_deposed_leader_never_answers_from_its_own_rows(start_cluster):
    cluster = start_cluster(1, 3, uses_driver_defaults=True)
    cluster.execute("CREATE TABLE items (id integer PRIMARY KEY, value integer); "
                    "INSERT INTO items VALUES (1, 0)")
    leader = cluster.wait_for_leader(1)["node"]
    queries = ["SELECT value FROM items WHERE id = 1", "SELECT max(value) FROM items",
               "BEGIN; SELECT value FROM items WHERE id = 1",
               "BEGIN READ ONLY; SELECT value FROM items"]
    readers = [cluster.connect(node=leader) for _ in queries]
    cluster.run_command("partition", site=1, node=leader)
    # The others elect a leader after about 0.5 s, and the old one resigns only after 1.5 s.
    other = next(node for node in cluster.get_nodes(1) if node["node"] != leader)
    with connect_to_node(cluster, other) as writer:
        writer.fetch_rows("UPDATE items SET value = 1 WHERE id = 1")
    for reader, query in zip(readers, queries):
        reader.pgconn.send_query(query.encode())
    time.sleep(0.5)
    cluster.run_command("heal")
    for reader in readers:
        for result in iter(reader.pgconn.get_result, None):
            assert result.ntuples == 0 or result.get_value(0, 0) == b"1"
        reader.close()


def test_site_resumes_after_a_graceful_restart_while_a_node_is_down(start_cluster):
    cluster = start_cluster(1, 3)
    cluster.execute("CREATE TABLE items (id integer PRIMARY KEY)")
    leader, follower, missing = (node["node"] for node in cluster.get_nodes(1))
    cluster.run_command("kill", site=1, node=missing)
    time.sleep(0.2)
    for row_id, node in enumerate((follower, leader, follower)):
        cluster.run_command("restart", site=1, node=node)
        wait_until(lambda: sum(entry["is_serving"] for entry in cluster.get_nodes(1)) == 2)
        execute_with_retries(cluster, f"INSERT INTO items VALUES ({row_id})")
    assert execute_with_retries(cluster, "SELECT count(*) FROM items") == [["3"]]


def test_rolling_restart_leaves_no_outcome_unknown(start_cluster):
    cluster = start_cluster(2, 3, rtt_ms="4:8")
    with check_history(cluster) as injector:
        for site in cluster.sites:
            for _ in range(2):
                with injector.restart_node(cluster.wait_for_leader(site)):
                    wait_for_commits(cluster, [site])
            with injector.restart_node(injector.get_follower(site)):
                wait_for_commits(cluster, [site])
    for path in (cluster.directory / "history").glob("clients*"):
        assert '"outcome":"unknown"' not in path.read_text()


@pytest.mark.parametrize("fault_name", ["erase_disk", "roll_back_disk"])
def test_node_catches_up_by_snapshot_under_load(start_cluster, fault_name):
    cluster = start_cluster(2, 3, rtt_ms="4:8", settings=SHORT_LOG)
    execute_with_retries(cluster, "CREATE TABLE filler (id integer PRIMARY KEY, value text)")
    with check_history(cluster) as injector:
        follower = injector.get_follower(1)
        with getattr(injector, fault_name)(follower):
            for first_id in range(0, 200, 10):
                execute_with_retries(cluster, "INSERT INTO filler SELECT id, repeat('x', 200000) "
                                     f"FROM generate_series({first_id}, {first_id + 9}) AS id")
                wait_for_commits(cluster, [1])
        assert "installed a snapshot" in read_log(cluster, follower)

        # It counts again, and holds every row: the site continues from its disk alone.
        others = [node for node in cluster.get_nodes(1) if node["node"] != follower["node"]]
        for node in others:
            with injector.erase_disk(node):
                wait_for_commits(cluster, [1])
    assert execute_with_retries(cluster, "SELECT count(*) FROM filler") == [["200"]]


def create_site_with_lagging_node(start_cluster):
    """Returns a cluster and its killed nodes. Only the first two hold the row with id 2."""
    cluster = start_cluster(1, 3, uses_driver_defaults=True)
    injector = Injector(cluster)
    execute_with_retries(cluster, "CREATE TABLE items (id integer PRIMARY KEY)")
    execute_with_retries(cluster, "INSERT INTO items VALUES (1)")
    with injector.restart_node(injector.get_follower(1)):
        nodes = cluster.get_nodes(1)
    for node in nodes[1:]:  # Each has caught up after its restart, so all hold the first row.
        with injector.restart_node(node):
            pass
    injector.run_command("kill", nodes[2])
    execute_with_retries(cluster, "INSERT INTO items VALUES (2)")
    injector.run_command("kill", *nodes[:2])
    return cluster, injector, nodes


def assert_recovery_is_blocked(cluster, node, missing_nodes):
    numbers = sorted(missing["node"] for missing in missing_nodes)
    wait_until(lambda: f"recovery is blocked: nodes {numbers}" in read_log(cluster, node))
    assert "--force-recovery" in read_log(cluster, node)
    assert not get_node(cluster, node)["is_serving"]


def test_empty_and_old_disks_wait_for_the_node_that_has_the_write(start_cluster):
    cluster, injector, (intact, erased, lagging) = create_site_with_lagging_node(start_cluster)
    shutil.rmtree(erased["data_dir"])
    injector.run_command("restart", erased, lagging)
    assert_recovery_is_blocked(cluster, lagging, [intact, erased])
    with connect_to_node(cluster, lagging) as connection:
        start_time = time.monotonic()
        answer = connection.execute_batch(["SELECT id FROM items"])
        assert (answer.results, answer.error_code) == ([], "40001")
        assert time.monotonic() - start_time < 30
    injector.run_command("restart", intact)
    assert execute_with_retries(cluster, "SELECT id FROM items ORDER BY id") == [["1"], ["2"]]


def test_recovering_node_answers_nothing_from_its_own_users_or_tables(start_cluster):
    cluster = start_cluster(1, 3)
    injector = Injector(cluster)
    execute_with_retries(cluster, "CREATE USER former PASSWORD 'secret'")
    execute_with_retries(cluster, "CREATE TABLE dropped (id integer)")
    with injector.restart_node(injector.get_follower(1)):
        *others, lagging = cluster.get_nodes(1)
    injector.run_command("kill", lagging)
    for sql in ("DROP USER former", "DROP TABLE dropped", "CREATE TABLE created (id integer)"):
        execute_with_retries(cluster, sql)
    injector.run_command("kill", *others)
    injector.run_command("restart", lagging)
    assert_recovery_is_blocked(cluster, lagging, others)

    host, port = get_endpoint(lagging).rsplit(":", 1)
    with pytest.raises(psycopg.OperationalError, match="could not read the list of users"):
        psycopg.connect(host=host, port=port, dbname="interlock", user="former", password="secret")
    with connect_to_node(cluster, lagging) as connection:
        for sql in ("SELECT * FROM created", "SELECT tablename FROM pg_tables"):
            answer = connection.execute_batch([sql])
            assert (answer.results, answer.error_code) == ([], "40001"), sql


def test_forced_recovery_reports_what_it_loses(start_cluster):
    cluster, injector, (absent, erased, lagging) = create_site_with_lagging_node(start_cluster)
    shutil.rmtree(erased["data_dir"])
    injector.run_command("restart", erased, lagging)
    assert_recovery_is_blocked(cluster, lagging, [absent, erased])
    cluster.run_command("restart", "--force-recovery", site=1, node=erased["node"])
    assert cluster.wait_for_leader(1)["node"] == lagging["node"]
    assert "is lost, even if it was acknowledged" in read_log(cluster, lagging)
    execute_with_retries(cluster, "INSERT INTO items VALUES (3)")

    # The absent node returns with the lost row, and must not bring it back, even from its own disk.
    with injector.restart_node(absent):
        pass
    for node in (erased, lagging):
        with injector.erase_disk(node):
            pass
    assert execute_with_retries(cluster, "SELECT id FROM items ORDER BY id") == [["1"], ["3"]]
