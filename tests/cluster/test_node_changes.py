"""A running site gains and loses nodes."""
import json
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from fault_support import execute_with_retries, read_log, run_process
from local_cluster import EXECUTABLE, wait_until
from topology_support import (REMOVED_EXIT_STATUS, ROW_COUNT, copy_config, copy_node, count_items,
                              create_items, format_node_options, get_config_path, insert_items,
                              read_progress, read_voters, run_interlock, run_topology_command)

CLIENT_MIGRATION_SECONDS = 4


def test_site_grows_from_1_to_3_to_5_nodes_and_shrinks_again(create_cluster):
    cluster = create_cluster(site_count=2, nodes_per_site=1)
    create_items(cluster, cluster.sites)
    update_count = 0

    def check_site(expected_voters):
        """The site must survive the loss of any minority, so this kills one with its leader."""
        nonlocal update_count
        assert read_voters(cluster, 1) == cluster.members[1] == expected_voters
        execute_with_retries(cluster, "UPDATE items SET amount = amount + 1", site=2)
        update_count += 1
        for node in cluster.get_nodes(1)[:len(expected_voters) // 2]:
            cluster.run_command("kill", site=1, node=node["node"])
        assert execute_with_retries(cluster, "SELECT sum(amount) FROM items") == [
            [str(2 * ROW_COUNT * update_count)]]
        cluster.start()

    assert cluster.add_nodes(1) + cluster.add_nodes(1) == [2, 3]
    check_site([1, 2, 3])
    cluster.add_nodes(1, 2)
    check_site([1, 2, 3, 4, 5])
    cluster.remove_nodes(1, 1, 4)
    check_site([2, 3, 5])
    cluster.remove_nodes(1, 2, 3)
    check_site([5])
    with pytest.raises(RuntimeError, match="no node left"):
        cluster.remove_nodes(1, 5)

    cluster.stop()
    cluster.start()
    check_site([5])


def test_only_site_moves_to_new_nodes_while_a_client_commits(create_cluster):
    cluster = create_cluster(site_count=1)
    create_items(cluster, [1])
    old_nodes = cluster.get_nodes(1)
    base_port = cluster.reserve_node_ports(3)
    ports = [node["sql_port"] for node in old_nodes] + [base_port + index for index in range(3)]
    parameters = cluster.get_connection_parameters() | {
        "host": ",".join(["127.0.0.1"] * len(ports)), "port": ",".join(map(str, ports))}
    stop_event = threading.Event()
    acknowledged_ids = []

    def insert_rows():
        row_id = ROW_COUNT
        while not stop_event.is_set():
            try:
                with psycopg.connect(**parameters, autocommit=True) as connection:
                    while not stop_event.wait(0.005):
                        row_id += 1
                        connection.execute("INSERT INTO items VALUES (1, %s, 0)", [row_id])
                        acknowledged_ids.append(row_id)
            except psycopg.OperationalError:
                stop_event.wait(0.05)

    with ThreadPoolExecutor(1) as executor:
        client = executor.submit(insert_rows)
        try:
            cluster.change_topology("add-node", "--site=1", "--replace=1,2,3", added_node_count=3,
                                    base_port=base_port)
            earlier_count = len(acknowledged_ids)
            wait_until(lambda: len(acknowledged_ids) > earlier_count > 0)
        finally:
            stop_event.set()
        client.result()

    assert read_voters(cluster, 1) == [4, 5, 6]
    assert {row_id for row_id, in cluster.execute("SELECT id FROM items")} >= set(acknowledged_ids)
    for node in old_nodes:
        assert f"site 1 node {node['node']} was removed" in read_log(cluster, node)


def test_leaving_node_finishes_a_transaction_and_refuses_new_clients(create_cluster):
    cluster = create_cluster(site_count=1)
    create_items(cluster, [1])
    node = cluster.get_nodes(1)[-1]
    parameters = cluster.get_connection_parameters(1, node["node"])
    with psycopg.connect(**parameters) as connection:
        connection.execute("INSERT INTO items VALUES (1, 0, 0)")
        run_topology_command(cluster, "change-nodes", "--site=1", "--remove", node["node"],
                             "--no-wait")
        wait_until(lambda: "refusing clients" in read_log(cluster, node))
        connection.commit()
        with pytest.raises(psycopg.OperationalError, match="is leaving site 1"):
            psycopg.connect(**parameters)
        with pytest.raises(psycopg.OperationalError):
            connection.execute("SELECT 1")
    cluster.remove_nodes(1, node["node"])
    assert count_items(cluster) == ROW_COUNT + 1


def test_removal_that_would_leave_only_a_dead_node_keeps_clients_and_is_canceled(create_cluster):
    cluster = create_cluster(site_count=1)
    create_items(cluster, [1])
    cluster.run_command("kill", site=1, node=3)
    cluster.wait_for_leader(1)
    run_topology_command(cluster, "change-nodes", "--site=1", "--remove=1,2", "--no-wait")
    # The leaving nodes may refuse clients until they notice that node 3 is silent.
    wait_until(lambda: any("node 3, without which" in read_log(cluster, node)
                           for node in cluster.get_nodes(1)))
    assert count_items(cluster) == ROW_COUNT
    assert "with active nodes 1, 2, 3." in run_topology_command(cluster, "cancel")


def test_site_does_not_move_to_a_node_that_other_sites_cannot_reach(create_cluster, tmp_path):
    cluster = create_cluster(site_count=2, nodes_per_site=1)
    create_items(cluster, [2])
    port = cluster.reserve_node_ports(2)
    node = {"host": "127.0.0.1", "sql_port": port, "peer_port": port + 1, "http_port": port + 2,
            "wan_host": "127.0.0.1", "wan_port": port + 3}  # Nothing listens on wan_port.
    cluster.execute("SELECT interlock_change_nodes(0, 2, %s, '{1}')", [json.dumps([node])])
    wait_until(lambda: "epoch 1" in run_topology_command(cluster, "refresh"))
    options = format_node_options(get_config_path(cluster), 2, 2, tmp_path / "node")
    with run_process([EXECUTABLE, "node", *options]):
        wait_until(lambda: read_progress(cluster) == "connections between node 2 and site 1")
        time.sleep(CLIENT_MIGRATION_SECONDS + 1)
        assert read_voters(cluster, 2) == [1, 2]
        assert count_items(cluster, site=1) == ROW_COUNT
        assert "with active node 1." in run_topology_command(cluster, "cancel")


def test_removed_node_that_returns_with_its_old_disk_exits(create_cluster):
    cluster = create_cluster(site_count=1)
    create_items(cluster, [1])
    options = copy_node(cluster, 1, 3)
    cluster.add_nodes(1, replaced_nodes=[3])
    with pytest.raises(RuntimeError, match="site 1 node 3 was removed"):
        cluster.run_command("restart", site=1, node=3)
    assert "site 1 node 3 was removed" in run_interlock("node", *options,
                                                        exit_status=REMOVED_EXIT_STATUS)
    assert read_voters(cluster, 1) == [1, 2, 4]
    assert count_items(cluster) == ROW_COUNT


def test_removed_node_does_not_start_again_even_if_no_peer_runs(create_cluster):
    cluster = create_cluster(site_count=1)
    options = format_node_options(copy_config(cluster), 1, 3, cluster.directory / "site1-node3")
    cluster.remove_nodes(1, 3)
    cluster.stop()
    assert "was removed" in run_interlock("node", *options, exit_status=REMOVED_EXIT_STATUS)


def test_node_that_was_down_learns_the_changes_despite_its_old_cluster_file(create_cluster):
    cluster = create_cluster(site_count=1)
    create_items(cluster, [1])
    options = copy_node(cluster, 1, 3)
    parameters = cluster.get_connection_parameters(1, 3)
    # Afterwards its file names no running node.
    cluster.add_nodes(1, 2, replaced_nodes=[1, 2])
    insert_items(cluster, cluster.add_site(1))

    def read_count():
        try:
            with psycopg.connect(**parameters) as connection:
                return connection.execute("SELECT count(*) FROM items").fetchone()[0]
        except psycopg.OperationalError:
            return None

    with run_process([EXECUTABLE, "node", *options]):
        assert wait_until(read_count) == 2 * ROW_COUNT
        cluster.remove_nodes(1, 4, 5)  # It must now lead, and reach the new site.
        assert wait_until(read_count) == count_items(cluster, site=2) == 2 * ROW_COUNT


def test_node_numbers_above_nine_have_sessions_of_their_own(create_cluster):
    cluster = create_cluster(site_count=1, nodes_per_site=1)
    base_port = cluster.reserve_node_ports(8)
    hosts = ",".join(f"127.0.0.1:{base_port + 3 * index}" for index in range(8))
    run_topology_command(cluster, "change-nodes", "--site=1", "--add", hosts, "--no-wait")
    run_topology_command(cluster, "cancel")
    assert cluster.add_nodes(1) == [10]
    with cluster.connect(1, 10) as victim, cluster.connect(1, 1) as observer:
        assert observer.execute(
            "SELECT site, node, pg_terminate_backend(pid) FROM pg_stat_activity WHERE pid = %s",
            [victim.info.backend_pid]).fetchall() == [(1, 10, True)]
