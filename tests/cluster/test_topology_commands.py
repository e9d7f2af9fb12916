"""The procedures of docs/topology.md, with interruptions and an operator's mistakes."""
import contextlib
import fcntl
import json
import os
import re
import subprocess

import psycopg
import pytest

from fault_support import execute_with_retries, run_process
from local_cluster import EXECUTABLE, wait_until
from log_readers import follow_changes
from port_reservation import reserve_ports
from topology_support import (REMOVED_EXIT_STATUS, ROW_COUNT, copy_config, count_items,
                              create_items, format_node_options, get_config_path, insert_items,
                              read_progress, read_voters, run_interlock, run_topology_command)


@pytest.fixture
def small_cluster(create_cluster):
    cluster = create_cluster(site_count=2, nodes_per_site=1)
    create_items(cluster, [1])
    return cluster


def reserve_host(cluster):
    return f"127.0.0.1:{cluster.reserve_node_ports(1)}"


def test_real_cluster_gains_a_site_moves_it_and_retires_the_first(tmp_path):
    config_path = tmp_path / "config" / "cluster.toml"
    config_option = f"--config={config_path}"

    def get_options(site, node):
        return format_node_options(config_path, site, node, tmp_path / f"site{site}-node{node}")

    with contextlib.ExitStack() as stack:
        def start_node(site, node):
            return stack.enter_context(run_process([EXECUTABLE, "node", *get_options(site, node)]))

        def connect(port):
            return psycopg.connect(host="127.0.0.1", port=port, user="admin", dbname="interlock",
                                   password=(config_path.parent / "password").read_text().strip(),
                                   autocommit=True)

        port = stack.enter_context(reserve_ports(9))
        run_interlock("init", "--output-dir", config_path.parent, f"--site=127.0.0.1:{port}")
        run_interlock("bootstrap", *get_options(1, 1))
        removed_processes = [start_node(1, 1)]
        wait_until(lambda: subprocess.run([EXECUTABLE, "status", config_option]).returncode == 0)
        with connect(port) as connection:
            connection.execute("CREATE TABLE tariffs (id int PRIMARY KEY) WITH (replicated = true)")
            connection.execute("INSERT INTO tariffs VALUES (7)")

        add_site = ["topology", "add-site", config_option, f"--nodes=127.0.0.1:{port + 3}"]
        assert "interlock bootstrap" in run_interlock(*add_site, "--no-wait")
        run_interlock("bootstrap", *get_options(2, 1))
        removed_processes.append(start_node(2, 1))
        assert "Site 2 is active" in run_interlock(*add_site)
        text = config_path.read_text()
        run_interlock(*add_site)
        assert config_path.read_text() == text
        assert "already been bootstrapped" in run_interlock("bootstrap", *get_options(2, 1),
                                                            exit_status=1)

        move_site = ["topology", "change-nodes", config_option, "--site=2", "--remove=1",
                     f"--add=127.0.0.1:{port + 6}"]
        instructions = run_interlock(*move_site, "--no-wait")
        assert "site2-node2.crt" in instructions and "bootstrap" not in instructions
        assert "not a founding node" in run_interlock("bootstrap", *get_options(2, 2),
                                                      exit_status=1)
        with connect(port + 3) as connection:  # It serves until the new node can.
            connection.execute("INSERT INTO tariffs VALUES (8)")
        start_node(2, 2)
        assert "with active node 2." in run_interlock(*move_site)

        assert "Site 1 is retired" in run_interlock("topology", "remove-site", config_option,
                                                    "--site=1")
        assert [process.wait(60) for process in removed_processes] == [REMOVED_EXIT_STATUS] * 2
        nodes = json.loads(run_interlock("status", config_option, "--json"))["nodes"]
        assert [(node["site"], node["node"]) for node in nodes] == [(2, 2)]
        with connect(port + 6) as connection:
            assert connection.execute("SELECT sum(id) FROM tariffs").fetchone() == (15,)


def test_site_does_not_join_until_it_reaches_every_site(small_cluster, tmp_path):
    cluster = small_cluster
    run_topology_command(cluster, "add-site", "--nodes", reserve_host(cluster), "--no-wait")
    # The last wan_port is that of site 2.
    wrong_config_path = cluster.directory / "wrong.toml"
    wrong_config_path.write_text(
        re.sub(r"(?s)(.*wan_port = )\d+", rf"\g<1>{cluster.reserve_node_ports(1)}",
               get_config_path(cluster).read_text()))
    wrong_options, options = (format_node_options(path, 3, 1, tmp_path / "node")
                              for path in (wrong_config_path, get_config_path(cluster)))
    run_interlock("bootstrap", *options)
    with run_process([EXECUTABLE, "node", *wrong_options]):
        wait_until(lambda: read_progress(cluster) in ("", "connections between sites 3 and 2"))
        assert cluster.execute("SELECT count(*) FROM items", site=2) == [(ROW_COUNT,)]
    with run_process([EXECUTABLE, "node", *options]):
        run_topology_command(cluster, "wait")
        assert cluster.execute("SELECT interlock_site_count()") == [(3,)]


def test_closed_site_whose_nodes_are_lost_is_retired_by_force(small_cluster):
    cluster = small_cluster
    removal = ["remove-site", "--site=2"]
    assert "only a closed site" in run_topology_command(cluster, *removal, "--force", exit_status=1)
    with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState, match="site 2 is active"):
        cluster.execute("SELECT interlock_abandon_site(0, 2)")
    with follow_changes(cluster):
        pass  # The closed site waits for this stopped feed.
    run_topology_command(cluster, *removal, "--no-wait")
    wait_until(lambda: "change feed" in read_progress(cluster))
    cluster.run_command("kill", site=2)
    wait_until(lambda: "site 2 does not answer" in read_progress(cluster))
    run_topology_command(cluster, *removal, "--force")
    assert cluster.add_site() == 3
    assert count_items(cluster, site=3) == ROW_COUNT


def test_canceled_changes_leave_gaps(small_cluster):
    cluster = small_cluster
    assert "no change" in run_topology_command(cluster, "cancel", exit_status=1)
    host = reserve_host(cluster)
    run_topology_command(cluster, "add-site", "--nodes", host, "--no-wait")
    assert count_items(cluster) == ROW_COUNT
    with pytest.raises(RuntimeError, match="a change of site 3 is running"):
        cluster.add_nodes(1)
    assert "Site 3 is retired" in run_topology_command(cluster, "cancel")

    with run_process([EXECUTABLE, "topology", "change-nodes", "--config", get_config_path(cluster),
                      "--site=1", "--add", host, "--remove=1"],
                     stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as command:
        assert any("waiting for" in line and "node 2" in line for line in command.stdout)
        assert "with active node 1." in run_topology_command(cluster, "cancel")
        assert command.wait(60) == 1 and "canceled" in command.stderr.read()

    assert cluster.add_site() == 4
    assert cluster.add_nodes(1) == [3]
    assert read_voters(cluster, 1) == [1, 3]
    assert count_items(cluster, site=4) == ROW_COUNT


def test_interrupted_local_commands_can_be_repeated(small_cluster):
    cluster = small_cluster
    # The lock holds the command between the start of its change and the write of the file.
    with contextlib.ExitStack() as stack:
        descriptor = os.open(cluster.directory, os.O_RDONLY)
        stack.callback(os.close, descriptor)
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        with run_process([EXECUTABLE, "local", "add-site", "--data-dir", cluster.directory,
                          "--base-port", cluster.reserve_node_ports(1)]):
            wait_until(lambda: execute_with_retries(
                cluster, "SELECT 1 FROM interlock_topology WHERE site = 3"))
    cluster.change_topology("add-site")

    run_topology_command(cluster, "change-nodes", "--site=1", "--add", reserve_host(cluster),
                         "--remove=1", "--no-wait")
    cluster.change_topology("add-node", "--site=1", "--replace=1")
    assert cluster.members == {1: [2], 2: [1], 3: [1]}
    insert_items(cluster, 3)
    assert count_items(cluster) == 2 * ROW_COUNT


def test_change_finishes_without_its_command_after_a_crash_of_all_nodes(small_cluster):
    cluster = small_cluster
    run_topology_command(cluster, "add-site", "--nodes", reserve_host(cluster), "--no-wait")
    cluster.kill_all_nodes()
    cluster.start()
    run_topology_command(cluster, "wait")
    assert count_items(cluster, site=3) == ROW_COUNT


def test_outdated_cluster_file_is_reported_and_refreshed(small_cluster):
    cluster = small_cluster
    old_path = copy_config(cluster)
    old_text = old_path.read_text()
    cluster.add_nodes(1)
    cluster.remove_site(2)
    text = get_config_path(cluster).read_text()
    assert "interlock topology refresh" in run_interlock("status", "--config", old_path,
                                                         exit_status=1)
    run_interlock("topology", "refresh", "--config", old_path)
    assert old_path.read_text() == text
    run_interlock("status", "--config", old_path)

    get_config_path(cluster).write_text(old_text)
    try:
        cluster.start()
        assert get_config_path(cluster).read_text() == text
    finally:
        get_config_path(cluster).write_text(text)


def test_mistakes_are_refused_before_anything_changes(small_cluster):
    cluster = small_cluster
    cluster.add_nodes(1)
    path = get_config_path(cluster)
    text = path.read_text()

    def get_error(*arguments):
        return run_topology_command(cluster, *arguments, exit_status=1)

    assert "site 7 does not exist" in get_error("remove-site", "--site=7")
    assert "site 1 has no node 7" in get_error("change-nodes", "--site=1", "--remove=7")
    assert "are both 127.0.0.1" in get_error("add-site", f"--nodes=127.0.0.1:{cluster.base_port}")
    (cluster.directory / "certificates" / "ca.key").unlink()
    assert "ca.key is missing" in get_error("add-site", "--nodes", reserve_host(cluster))

    edited_path = cluster.directory / "edited.toml"
    edited_path.write_text(re.sub(r".*node = 2,.*\n", "", text))
    assert "edited by hand" in run_interlock(
        "node", *format_node_options(edited_path, 1, 1, cluster.directory / "unused"),
        exit_status=1)
    run_topology_command(cluster, "refresh")
    assert path.read_text() == text
