"""A running site gains and loses nodes."""
import json
import shutil
import threading
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from fault_support import check_history, execute_with_retries, run_process
from local_cluster import EXECUTABLE, LocalCluster, compute_port_count, poll_until, wait_until
from port_reservation import reserve_ports
from servers import run_interlock
from support import BY_SITE

REMOVED_EXIT_STATUS = 78
ROW_COUNT = 100  # At each site.


def create_items(cluster):
    execute_with_retries(cluster, "CREATE TABLE items (site int, id int, amount int, "
                                  f"PRIMARY KEY (site, id)) {BY_SITE}")
    execute_with_retries(cluster, f"INSERT INTO items SELECT site, id, 0 FROM "
                                  f"generate_series(1, {cluster.site_count}) site, "
                                  f"generate_series(1, {ROW_COUNT}) id")


def count_items(cluster, site=1):
    return int(execute_with_retries(cluster, "SELECT count(*) FROM items", site)[0][0])


def read_members(cluster, site, column="voters"):
    sql = f"SELECT {column} FROM interlock_members WHERE site = {site}"
    text = wait_until(lambda: execute_with_retries(cluster, sql, site))[0][0]
    return [int(node) for node in text.split(",")] if text else []


def read_progress(cluster):
    return execute_with_retries(cluster, "SELECT interlock_topology_progress()")[0][0]


def run_topology_command(cluster, command, *arguments, check=True):
    return run_interlock("topology", command, "--config", cluster.directory / "cluster.toml",
                         *arguments, check=check)


def format_node_options(config_path, site, node, data_directory):
    return ["--config", config_path, "--site", site, "--node", node, "--data-dir", data_directory]


def copy_config(cluster):
    return shutil.copy(cluster.directory / "cluster.toml", cluster.directory / "old.toml")


def copy_node(cluster, site, node):
    """Kills the node, and returns the options that start it with today's disk and cluster file."""
    cluster.run_command("kill", site=site, node=node)
    directory = shutil.copytree(cluster.get_data_directory(site, node), cluster.directory / "copy")
    cluster.wait_for_leader(site)
    return format_node_options(copy_config(cluster), site, node, directory)


def test_site_grows_from_1_to_3_to_5_nodes_and_shrinks_again(start_cluster):
    cluster = start_cluster(2, 1)
    create_items(cluster)

    def check_site(expected_voters):
        """The site must survive the loss of any minority, so this kills one with its leader."""
        nodes = [node["node"] for node in cluster.get_nodes(1)]
        assert read_members(cluster, 1) == sorted(nodes) == expected_voters
        execute_with_retries(cluster, f"UPDATE items SET amount = {sum(nodes)}", site=2)
        for node in nodes[:len(nodes) // 2]:
            cluster.run_command("kill", site=1, node=node)
        assert execute_with_retries(cluster, "SELECT sum(amount) FROM items") == [
            [str(2 * ROW_COUNT * sum(nodes))]]
        cluster.start()

    cluster.add_nodes(1)
    cluster.add_nodes(1)
    check_site([1, 2, 3])
    cluster.add_nodes(1, 2)
    check_site([1, 2, 3, 4, 5])
    cluster.remove_nodes(1, 1, 4)
    check_site([2, 3, 5])
    cluster.remove_nodes(1, 2, 3)
    check_site([5])
    cluster.stop()
    cluster.start()
    check_site([5])


def test_history_has_no_anomaly_while_a_site_replaces_its_leader(start_cluster):
    cluster = start_cluster(3, 3)
    with check_history(cluster) as injector:
        cluster.add_nodes(2, 2)
        injector.remove_node(cluster.wait_for_leader(2))


def test_only_site_moves_to_new_nodes_while_a_client_commits(start_cluster):
    cluster = start_cluster(1, 3)
    create_items(cluster)
    base_port = cluster.reserve_node_ports(3)
    ports = [node["sql_port"] for node in cluster.get_nodes()] + [*range(base_port, base_port + 3)]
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
            wait_until(lambda: acknowledged_ids)
            cluster.add_nodes(1, 3, replaced_nodes=[1, 2, 3], base_port=base_port)
            earlier_count = len(acknowledged_ids)
            wait_until(lambda: len(acknowledged_ids) > earlier_count)
        finally:
            stop_event.set()
        client.result()

    assert read_members(cluster, 1) == [4, 5, 6]
    stored_ids = {int(row[0]) for row in execute_with_retries(cluster, "SELECT id FROM items")}
    assert stored_ids >= set(acknowledged_ids)
    assert sorted(cluster.get_stopped_nodes()) == [(1, 1), (1, 2), (1, 3)]


def test_leaving_node_finishes_a_transaction_and_refuses_new_clients(start_cluster):
    cluster = start_cluster(1, 3)
    create_items(cluster)
    node = cluster.find_node("follower")
    parameters = cluster.get_connection_parameters(1, node)
    connection = cluster.connect(1, node, autocommit=False)
    other_connection = cluster.connect(1, node, autocommit=False)  # It delays the removal.
    other_connection.execute("SELECT 1")
    connection.execute("INSERT INTO items VALUES (1, 0, 0)")
    cluster.execute("SELECT interlock_change_nodes(0, 1, '[]', ARRAY[%s::int])", [node])
    wait_until(lambda: "this node is leaving its site" in cluster.read_log(1, node))
    connection.commit()
    with pytest.raises(psycopg.OperationalError, match="this node is leaving its site"):
        psycopg.connect(**parameters)
    other_connection.close()
    cluster.remove_nodes(1, node)  # It follows the running change.
    assert count_items(cluster) == ROW_COUNT + 1


def test_removal_that_would_leave_only_a_dead_node_keeps_clients_and_is_canceled(start_cluster):
    cluster = start_cluster(1, 3)
    create_items(cluster)
    cluster.run_command("kill", site=1, node=3)
    wait_until(lambda: execute_with_retries(
        cluster, "SELECT unavailable_nodes FROM interlock_sites") == [["3"]])
    run_topology_command(cluster, "change-nodes", "--site=1", "--remove=1,2", "--no-wait")
    wait_until(lambda: read_progress(cluster).startswith("node 3, without which"))
    assert count_items(cluster) == ROW_COUNT
    assert "has active nodes 1, 2, 3." in run_topology_command(cluster, "cancel").stdout


def test_site_does_not_move_to_a_node_that_other_sites_cannot_reach(start_cluster, tmp_path):
    cluster = start_cluster(2, 1)
    create_items(cluster)
    port = cluster.reserve_node_ports(2)
    node = {"host": "127.0.0.1", "sql_port": port, "peer_port": port + 1, "http_port": port + 2,
            "wan_host": "127.0.0.1", "wan_port": port + 3}  # Nothing listens on wan_port.
    cluster.execute("SELECT interlock_change_nodes(0, 2, %s, '{1}')", [json.dumps([node])])
    wait_until(lambda: "epoch 1" in run_topology_command(cluster, "refresh").stdout)
    options = format_node_options(cluster.directory / "cluster.toml", 2, 2, tmp_path / "node")
    with run_process([EXECUTABLE, "node", *options]):
        wait_until(lambda: read_progress(cluster) == "connections between node 2 and site 1")
        assert not poll_until(lambda: read_members(cluster, 2) != [1, 2], 2)
        assert count_items(cluster) == 2 * ROW_COUNT
        assert "has active node 1." in run_topology_command(cluster, "cancel").stdout


def test_removed_node_exits_with_its_old_disk_and_with_its_last(start_cluster):
    cluster = start_cluster(1, 3)
    create_items(cluster)
    options = copy_node(cluster, 1, 3)
    cluster.add_nodes(1, replaced_nodes=[3])
    with pytest.raises(RuntimeError, match="site 1 node 3 was removed"):
        cluster.run_command("restart", site=1, node=3)
    result = run_interlock("node", *options, check=False)
    assert result.returncode == REMOVED_EXIT_STATUS
    assert "site 1 node 3 was removed" in result.stderr
    assert read_members(cluster, 1) == [1, 2, 4]
    assert count_items(cluster) == ROW_COUNT

    cluster.stop()  # Its directory now has the mark, so it needs no peer.
    assert run_interlock("node", *options, check=False).returncode == REMOVED_EXIT_STATUS


def test_node_that_was_down_learns_the_changes_despite_its_old_cluster_file(start_cluster):
    cluster = start_cluster(1, 3)
    create_items(cluster)
    options = copy_node(cluster, 1, 3)
    cluster.add_nodes(1, 2, replaced_nodes=[1, 2])  # Afterwards its file names no running node.
    execute_with_retries(cluster, "INSERT INTO items VALUES (1, 0, 0)")
    with run_process([EXECUTABLE, "node", *options]):
        count_sql = "SELECT count(*) FROM items"
        assert cluster.poll_query(count_sql, 1, 3, 60).fetchone() == (ROW_COUNT + 1,)
        cluster.remove_nodes(1, 4, 5)  # It must now lead.
        assert cluster.poll_query(count_sql, 1, 3, 60).fetchone() == (ROW_COUNT + 1,)


def test_learner_does_not_vouch_for_copied_disks(start_cluster, tmp_path):
    cluster = start_cluster(2, 1)
    create_items(cluster)
    port = cluster.reserve_node_ports(2)
    run_topology_command(cluster, "change-nodes", "--site=2", "--no-wait",
                         f"--add=127.0.0.1:{port},127.0.0.1:{port + 3}")
    cluster.run_command("restart", site=2, node=2)  # It stays a learner, as node 3 never starts.
    wait_until(lambda: "caught up with leader" in cluster.read_log(2, 2))
    cluster.run_command("kill", site=2, node=1)
    directory = cluster.get_data_directory(2, 1)
    shutil.copytree(directory, tmp_path / "copy")
    cluster.run_command("restart", site=2, node=1)
    execute_with_retries(cluster, "UPDATE items SET amount = 1", site=2)

    cluster.run_command("kill", site=1)
    cluster.run_command("kill", site=2, node=1)
    shutil.rmtree(directory)
    shutil.move(tmp_path / "copy", directory)
    cluster.run_command("restart", site=2, node=1)
    assert not cluster.poll_query("SELECT amount FROM items WHERE site = 2", 2, 1, 5)


def test_node_numbers_above_nine_have_sessions_of_their_own(start_cluster):
    cluster = start_cluster(1, 1)
    base_port = cluster.reserve_node_ports(8)
    hosts = ",".join(f"127.0.0.1:{base_port + 3 * index}" for index in range(8))
    run_topology_command(cluster, "change-nodes", "--site=1", "--add", hosts, "--no-wait")
    run_topology_command(cluster, "cancel")
    cluster.add_nodes(1)
    victim = cluster.connect(1, 10)
    assert cluster.connect(1, 1).execute(
        "SELECT site, node, pg_terminate_backend(pid) FROM pg_stat_activity WHERE pid = %s",
        [victim.info.backend_pid]).fetchall() == [(1, 10, True)]


def test_new_node_takes_the_ports_after_those_of_the_cluster(tmp_path):
    port_count = compute_port_count(1, 1)
    with reserve_ports(port_count + 3) as port:
        cluster = LocalCluster(tmp_path / "cluster", port, site_count=1, nodes_per_site=1)
        cluster.start()
        try:
            output = cluster.run_command("add-node", site=1)
        finally:
            cluster.stop()
    assert f"node 2 has sql_port={port + port_count} " in output


def test_mistaken_command_is_refused_and_changes_nothing(start_cluster):
    cluster = start_cluster(2, 2)
    cluster.remove_nodes(2, 1)
    config_text = (cluster.directory / "cluster.toml").read_text()
    free_ports = f"--base-port={cluster.reserve_node_ports(8)}"
    for command, arguments, message in [
            ("add-node", ["--site=3", free_ports], "site 3 does not exist"),
            ("add-node", ["--site=1", "--nodes=8", free_ports], "a site can have 9 nodes"),
            ("add-node", ["--site=1", "--region=2", free_ports], "must be in one region"),
            ("add-node", ["--site=1", "--replace=7", free_ports], "site 1 has no node 7"),
            ("add-node", ["--site=1", "--base-port", cluster.base_port], "in use"),
            ("remove-node", ["--site=1", "--node=3"], "site 1 has no node 3"),
            ("remove-node", ["--site=1", "--node=1,2"], "site 1 would have no node left"),
            ("remove-node", ["--site=2", "--node=1"], "site 2 node 1 was already removed")]:
        with pytest.raises(RuntimeError, match=message):
            cluster.run_command(command, *arguments)
    for command, arguments, message in [
            ("cancel", [], "no change of the topology is running"),
            ("change-nodes", ["--site=1"], "--add or --remove"),
            ("change-nodes", ["--site=1", "--add=a b"], "invalid address"),
            ("change-nodes", ["--site=1", f"--add=127.0.0.1:{cluster.base_port}"], "are both")]:
        assert message in run_topology_command(cluster, command, *arguments, check=False).stderr
    assert "already been bootstrapped" in run_interlock("bootstrap", *format_node_options(
        cluster.directory / "cluster.toml", 1, 1, cluster.directory / "new"), check=False).stderr

    connection = cluster.connect()
    connection.execute("CREATE USER clerk PASSWORD 'secret'")
    for sql, sqlstate in [
            ("SELECT interlock_change_nodes(0, 1, '[]', '{1}')", "55000"),
            ("SELECT interlock_change_nodes(2, 1, '[{}]', '{}')", "22023"),
            ("SELECT interlock_change_nodes(2, 1, '[]', '{NULL}')", "22004"),
            ("SELECT interlock_change_nodes(2, 1, '[]', '{64}')", "22023"),
            ("BEGIN; SELECT interlock_change_nodes(2, 1, '[]', '{1}')", "25001"),
            ("SET ROLE clerk; SELECT interlock_change_nodes(2, 1, '[]', '{1}')", "42501")]:
        with pytest.raises(psycopg.Error) as error:
            cluster.connect().execute(sql)
        assert error.value.sqlstate == sqlstate, sql
    assert (cluster.directory / "cluster.toml").read_text() == config_text
    assert connection.execute("SELECT epoch, site, node, node_state, region "
                              "FROM interlock_topology").fetchall() == [
        (2, 1, 1, "active", 1), (2, 1, 2, "active", 1), (2, 2, 1, "removed", 2),
        (2, 2, 2, "active", 2)]


def test_backup_of_a_moved_site_restores_with_a_new_file_and_with_its_own(start_cluster, tmp_path):
    cluster = start_cluster(2, 1)
    create_items(cluster)
    cluster.add_nodes(2, replaced_nodes=[1])
    backup = tmp_path / "backup"
    run_interlock("backup", "--data-dir", cluster.directory, "--output-dir", backup)
    cluster.add_nodes(1, replaced_nodes=[1])
    cluster.stop()

    new_cluster = start_cluster(2, 1, is_started=False)
    new_cluster.run_command("up", "--restore", backup, "--nodes-per-site=1", "--rtt-ms=10",
                            "--base-port", new_cluster.base_port)
    new_cluster.add_nodes(2)
    assert read_members(new_cluster, 2) == [1, 2]
    assert count_items(new_cluster) == 2 * ROW_COUNT

    for site in cluster.sites:
        shutil.rmtree(directory := cluster.get_data_directory(site, 2))
        run_interlock("restore", "--backup", backup, *format_node_options(
            cluster.directory / "cluster.toml", site, 2, directory))
    cluster.start()
    cluster.add_nodes(1)
    assert read_members(cluster, 1) == [2, 3]
    assert count_items(cluster) == 2 * ROW_COUNT


def test_forced_recovery_counts_the_current_voters(start_cluster):
    cluster = start_cluster(2, 1)
    create_items(cluster)
    cluster.add_nodes(2, 3, replaced_nodes=[1])
    cluster.run_command("kill", site=2)
    cluster.run_command("restart", site=2, node=3)
    cluster.run_command("restart", "--force-recovery", site=2, node=4)
    assert count_items(cluster, site=2) == 2 * ROW_COUNT
    cluster.add_nodes(2, replaced_nodes=[2])
    assert read_members(cluster, 2) == [3, 4, 5]


def test_nodes_rejoin_after_a_forced_recovery_from_before_their_addition(start_cluster, tmp_path):
    cluster = start_cluster(1, 1)
    create_items(cluster)
    cluster.run_command("kill", site=1)
    shutil.copytree(cluster.get_data_directory(1, 1), tmp_path / "copy")
    cluster.start()
    cluster.add_nodes(1, 2)
    cluster.run_command("kill", site=1)
    for node in (1, 2, 3):
        shutil.rmtree(cluster.get_data_directory(1, node))
    shutil.move(tmp_path / "copy", cluster.get_data_directory(1, 1))
    cluster.run_command("restart", site=1)
    wait_until(lambda: "predates a change of the site's nodes" in cluster.read_log(1, 1))
    cluster.run_command("restart", "--force-recovery", site=1, node=1)
    cluster.wait_until_serving()
    assert read_members(cluster, 1) == [1, 2, 3]
    assert count_items(cluster) == ROW_COUNT
