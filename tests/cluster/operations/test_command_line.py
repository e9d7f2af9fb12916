"""The command-line contract: local clusters, real nodes and the demo."""
import contextlib
import json
import os
import re
import signal
import socket
import subprocess
import time
from pathlib import Path

import psycopg
import pytest

from local_cluster import EXECUTABLE, compute_port_count, wait_until
from port_reservation import reserve_ports
from servers import run_interlock


def create_rows(cluster):
    cluster.execute("CREATE TABLE items (site integer PRIMARY KEY, quantity integer) "
                    "WITH (site_column = 'site')")
    cluster.execute("INSERT INTO items SELECT n, 0 FROM generate_series(1, %s::integer) AS n",
                    [cluster.site_count])


def try_update(cluster, home_site, row_site):
    try:
        cluster.execute("UPDATE items SET quantity = 1 WHERE site = %s", [row_site], home_site)
        return True
    except psycopg.errors.SerializationFailure:
        return False


def get_roles(cluster, site):
    return {node["node"]: node["role"] for node in cluster.get_nodes(site)}


def test_status_lists_every_node_with_the_leader_first(cluster):
    status = cluster.get_status()
    assert status["user"] and status["database"] and len(status["password"]) >= 20
    assert sorted((node["site"], node["node"]) for node in status["nodes"]) == [
        (site, node) for site in (1, 2, 3) for node in (1, 2, 3)]
    for node in status["nodes"]:
        assert node["data_dir"] in Path(f"/proc/{node['pid']}/cmdline").read_text()
        with psycopg.connect(host=node["host"], port=node["sql_port"], user=status["user"],
                             password=status["password"], dbname=status["database"]) as connection:
            assert connection.execute("SELECT 1").fetchall() == [(1,)]
    for site in cluster.sites:
        wait_until(lambda: list(get_roles(cluster, site).values())
                   == ["leader", "follower", "follower"])


def test_only_the_owner_can_read_secrets_and_data(cluster):
    paths = [cluster.directory / "password", cluster.directory / "cluster.toml",
             *cluster.directory.glob("certificates/*"), Path(cluster.get_nodes(1)[0]["data_dir"])]
    assert len(paths) == 23
    assert [path for path in paths if path.stat().st_mode & 0o077] == []


def test_up_reuses_the_directory_and_its_options(start_cluster):
    cluster = start_cluster(2, 3, rtt_ms="4:8", settings=["site.2.tuner.mode=off"])
    create_rows(cluster)
    status = cluster.get_status()
    cluster.start()
    assert {node["pid"] for node in cluster.get_status()["nodes"]} == {
        node["pid"] for node in status["nodes"]}
    with pytest.raises(RuntimeError, match="running with other options"):
        cluster.run_command("up", "--rtt-ms", "1:2")

    cluster.stop()
    assert {(node["pid"], node["role"]) for node in cluster.get_status()["nodes"]} == {
        (None, "stopped")}
    with pytest.raises(RuntimeError, match="has --sites 2, not 3"):
        cluster.run_command("up", "--sites", 3)
    cluster.run_command("up")
    assert cluster.get_status()["password"] == status["password"]
    assert cluster.execute("SELECT count(*) FROM items") == [(2,)]
    assert cluster.execute(
        "SELECT site, mode FROM interlock_timeouts WHERE locks_held = 0 ORDER BY site") == [
        (1, "cooperative"), (2, "off")]


@pytest.mark.parametrize("port_offset", [0, 3])
def test_up_names_a_port_that_is_taken_and_leaves_no_process(start_cluster, port_offset):
    cluster = start_cluster(is_started=False)
    port = cluster.base_port + port_offset
    with socket.create_server(("127.0.0.1", port)):
        with pytest.raises(RuntimeError, match=f"127.0.0.1:{port}: Address already in use"):
            cluster.start()
    status = cluster.get_status()
    assert status["proxy_pid"] is None and status["nodes"][0]["pid"] is None
    cluster.start()


@pytest.mark.parametrize("arguments, expected_message", [
    (["up", "--set", "tuner.colour=red"], "tuner.colour"),
    (["up", "--set", "tuner.mode=fast"], "fast"),
    (["up", "--set", "site.9.tuner.mode=off"], "site.9"),
    (["up", "--rtt-ms", "120:80"], "120:80"),
    (["up", "--sites", "0"], "--sites"),
    (["up", "--base-port", "65530"], "--base-port"),
    (["status"], "does not contain a local cluster"),
])
def test_invalid_arguments_create_nothing(tmp_path, arguments, expected_message):
    result = run_interlock("local", *arguments, "--data-dir", tmp_path / "cluster", check=False)
    assert result.returncode != 0 and expected_message in result.stderr
    assert list(tmp_path.iterdir()) == []


def test_up_refuses_a_directory_with_other_files(tmp_path):
    (tmp_path / "notes.txt").touch()
    assert "not empty" in run_interlock("local", "up", "--data-dir", tmp_path, check=False).stderr


def test_kill_restart_pause_and_resume(start_cluster):
    cluster = start_cluster(2, 3, rtt_ms="4:8")
    create_rows(cluster)
    leader = cluster.wait_for_leader(2)["node"]
    cluster.run_command("kill", site=2, node=leader)
    assert get_roles(cluster, 2)[leader] == "stopped"
    assert cluster.wait_for_leader(2)["node"] != leader
    cluster.run_command("restart", site=2, node=leader)
    cluster.wait_until_serving()

    cluster.run_command("pause", site=2)
    wait_until(lambda: set(get_roles(cluster, 2).values()) == {"paused"})
    assert not try_update(cluster, home_site=1, row_site=2)
    cluster.run_command("resume", site=2)
    wait_until(lambda: try_update(cluster, home_site=1, row_site=2))

    with pytest.raises(RuntimeError, match="site"):
        cluster.run_command("kill", site=3)


def test_partition_cuts_off_one_site_until_heal(start_cluster):
    cluster = start_cluster(3, rtt_ms="40:60", uses_driver_defaults=True)
    create_rows(cluster)
    with cluster.connect(1) as connection:
        start_time = time.monotonic()
        connection.execute("SELECT * FROM items WHERE site = 2")
        assert time.monotonic() - start_time > 0.039

    cluster.run_command("partition", site=3)
    assert not try_update(cluster, home_site=1, row_site=3)
    assert not try_update(cluster, home_site=3, row_site=1)
    assert try_update(cluster, home_site=1, row_site=2)
    assert try_update(cluster, home_site=3, row_site=3)
    cluster.run_command("heal")
    wait_until(lambda: try_update(cluster, home_site=1, row_site=3))


def test_init_bootstrap_node_and_status(tmp_path):
    with contextlib.ExitStack() as stack:
        port = stack.enter_context(reserve_ports(6))
        config = tmp_path / "config" / "cluster.toml"
        assert run_interlock("init", "--output-dir", config.parent, "--site", f"127.0.0.1:{port}",
                             "--site", f"127.0.0.1:{port + 3}", check=False).returncode == 0
        assert "2 of 2 nodes are not serving" in run_interlock("status", "--config", config,
                                                               check=False).stderr

        certify = ["certify", f"--config={config}", "--site=1", "--node=1"]
        assert run_interlock(*certify, check=False).returncode == 1
        for path in config.parent.glob("certificates/site1-node1.*"):
            path.unlink()
        assert run_interlock(*certify, check=False).returncode == 0

        processes = []
        for site in (1, 2):
            options = [f"--config={config}", f"--site={site}", "--node=1",
                       f"--data-dir={tmp_path}/site{site}"]
            assert run_interlock("bootstrap", *options, check=False).returncode == 0
            assert run_interlock("bootstrap", *options, check=False).returncode == 1
            processes.append(stack.enter_context(subprocess.Popen([EXECUTABLE, "node", *options])))
            stack.callback(processes[-1].kill)
        wait_until(lambda: run_interlock("status", "--config", config, check=False).returncode == 0)
        status = json.loads(run_interlock("status", "--config", config, "--json",
                                          check=False).stdout)
        assert [node["role"] for node in status["nodes"]] == ["leader", "leader"]

        psycopg.connect(host="127.0.0.1", port=port, user="admin", dbname="interlock",
                        password=(config.parent / "password").read_text().strip(),
                        sslmode="verify-full",
                        sslrootcert=config.parent / "certificates" / "ca.crt").close()
        for process in processes:
            process.terminate()
            assert process.wait(60) == 0


def test_demo_checks_its_data_and_cleans_up_after_an_interrupt(tmp_path):
    with reserve_ports(compute_port_count(2, 1)) as port:
        command = [EXECUTABLE, "demo", "--sites=2", "--nodes-per-site=1", f"--base-port={port}",
                   "--clients=5", "--seconds=300"]
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True,
                              env=os.environ | {"TMPDIR": str(tmp_path)}) as demo:
            try:
                psql_command = next(line for line in demo.stdout if "psql:" in line)
                next(line for line in demo.stdout if "commits/s" in line)
                next(line for line in demo.stdout if int(line.split()[1]) > 0)
                query = psql_command.split(":", 1)[1].strip() + " -Atc 'SELECT 6 * 7'"
                assert subprocess.check_output(query, shell=True, text=True) == "42\n"
            finally:
                demo.send_signal(signal.SIGINT)
            assert "acknowledged bookings are stored" in demo.stdout.read()
        assert demo.returncode == 0
        assert list(tmp_path.iterdir()) == []
        socket.create_server(("127.0.0.1", port)).close()


def test_demo_keeps_every_booking_when_it_destroys_a_region(tmp_path):
    with reserve_ports(compute_port_count(3, 1, "standby")) as port:
        command = [EXECUTABLE, "demo", "--sites=3", "--nodes-per-site=1", f"--base-port={port}",
                   "--clients=5", "--seconds=300", "--destroy-region=1"]
        environment = os.environ | {"TMPDIR": str(tmp_path)}
        refusal = subprocess.run([*command, "--survival=none"], capture_output=True, text=True,
                                 env=environment)
        assert refusal.returncode != 0 and "needs --survival" in refusal.stderr
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True, env=environment) as demo:
            try:
                next(line for line in demo.stdout if "Region 1 is destroyed" in line)
                assert len(list(tmp_path.glob("*/site?-node?/"))) == 4
            finally:
                demo.send_signal(signal.SIGINT)
            assert "acknowledged bookings are stored" in demo.stdout.read()
        assert demo.returncode == 0
        assert list(tmp_path.iterdir()) == []


def list_path_options(*command):
    """Yields each command, with each of its options whose help text names a file or a directory."""
    text = run_interlock(*command, "--help").stdout
    options, _, subcommands = text.partition("Subcommands:")
    pattern = r"^  (--[a-z-]+|files) TEXT(.*(?:\n {6}.*)*)"
    for name, description in re.findall(pattern, options, re.M):
        if re.search(r"director|file|node's data|local cluster", description):
            yield [*command, name] if name.startswith("-") else [*command]
    for name in re.findall(r"^  ([a-z-]+) ", subcommands, re.M):
        yield from list_path_options(*command, name)


def test_every_path_option_refuses_a_url(tmp_path):
    commands = list(list_path_options())
    assert ["backup", "--output-dir"] in commands and ["import"] in commands and len(commands) > 30
    for command in commands:
        result = subprocess.run([EXECUTABLE, *command, "s3://user:secret@bucket/name"],
                                cwd=tmp_path, capture_output=True, text=True, timeout=60)
        assert result.returncode != 0 and '"s3://..." is a URL' in result.stderr, command
    assert list(tmp_path.iterdir()) == []


def test_command_fails_if_its_output_is_not_written(start_cluster):
    with open("/dev/full", "w") as output:
        result = subprocess.run([EXECUTABLE, "local", "status", "--json", "--data-dir",
                                 start_cluster().directory], stdout=output, stderr=subprocess.PIPE)
    assert result.returncode == 1 and b"No space left on device" in result.stderr
