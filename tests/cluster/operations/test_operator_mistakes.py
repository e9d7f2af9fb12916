"""Data that does not belong together is refused with its cause, and the rest keeps serving."""
import re
import shutil
import subprocess

import psycopg
import pytest

from local_cluster import EXECUTABLE, wait_until
from support import BY_SITE

TRANSFER = ("UPDATE accounts SET balance = balance - 50 WHERE site = 1;"
            "UPDATE accounts SET balance = balance + 50 WHERE site = 2")


def create_accounts(start_cluster, nodes_per_site=1):
    cluster = start_cluster(2, nodes_per_site, rtt_ms="4:8")
    cluster.execute(f"CREATE TABLE accounts (site integer PRIMARY KEY, balance int) {BY_SITE}")
    cluster.execute("INSERT INTO accounts VALUES (1, 100), (2, 100)")
    return cluster


def get_data_directory(cluster, site, node=1):
    return cluster.directory / f"site{site}-node{node}"


def create_backup(cluster, directory):
    subprocess.run([EXECUTABLE, "backup", "--data-dir", cluster.directory, "--output-dir",
                    directory], check=True)
    return directory


def run_node_command(cluster, site, node, *command):
    return subprocess.run(
        [EXECUTABLE, *command, "--config", cluster.directory / "cluster.toml", f"--site={site}",
         f"--node={node}", "--data-dir", get_data_directory(cluster, site, node)],
        capture_output=True, text=True, timeout=30)


def replace_data(cluster, site, node, *command):
    cluster.run_command("kill", site=site, node=node)
    shutil.rmtree(get_data_directory(cluster, site, node))
    run_node_command(cluster, site, node, *command).check_returncode()
    cluster.run_command("restart", site=site, node=node)


def wait_for_problem(cluster, site, node=1):
    return wait_until(lambda: next((entry["problem"] for entry in cluster.get_nodes(site)
                                    if entry["node"] == node and not entry["is_serving"]), None))


def check_second_site_is_refused(cluster, cause):
    with pytest.raises(psycopg.errors.SerializationFailure, match=cause):
        cluster.execute("SELECT balance FROM accounts WHERE site = 2", site=2)
    assert re.search(cause, wait_for_problem(cluster, 2))
    assert cluster.get_nodes(1)[0]["is_serving"]
    assert cluster.execute("SELECT balance FROM accounts WHERE site = 1") == [(50,)]


def test_one_site_cannot_be_bootstrapped_or_restored_again(start_cluster, tmp_path):
    cluster = create_accounts(start_cluster)
    backup = create_backup(cluster, tmp_path / "backup")
    cluster.execute(TRANSFER)
    cluster.stop()  # What site 1 knows of site 2 must be on its disk.
    original = shutil.copytree(get_data_directory(cluster, 2), tmp_path / "original")
    cluster.start()
    replace_data(cluster, 2, 1, "bootstrap")
    check_second_site_is_refused(cluster, "bootstrapped or restored again")
    replace_data(cluster, 2, 1, "restore", "--backup", backup)
    # Both are true. The second holds once the restored site has logged its new id.
    check_second_site_is_refused(
        cluster, "not restored from the same backup|bootstrapped or restored again")

    # The copy lacks only the last term, which the operator accepts.
    cluster.run_command("kill", site=2)
    shutil.rmtree(get_data_directory(cluster, 2))
    shutil.copytree(original, get_data_directory(cluster, 2))
    cluster.run_command("restart", site=2)
    check_second_site_is_refused(cluster, "runs on old disks")
    cluster.run_command("restart", "--force-recovery", site=2)
    cluster.start()
    assert cluster.execute("SELECT sum(balance) FROM accounts", site=2) == [(200,)]


def test_sites_and_nodes_must_be_restored_from_one_backup(start_cluster, tmp_path):
    original = create_accounts(start_cluster)
    first = create_backup(original, tmp_path / "first")
    original.execute(TRANSFER)
    second = create_backup(original, tmp_path / "second")

    cluster = start_cluster(2, 3, rtt_ms="4:8", is_started=False)
    cluster.run_command("up", "--restore", second, "--base-port", cluster.base_port,
                        "--rtt-ms", cluster.rtt_ms)
    replace_data(cluster, 1, 3, "restore", "--backup", first)
    assert "different bootstraps or backups" in wait_for_problem(cluster, 1, 3)

    cluster.kill_all_nodes()
    for site, backup in ((1, first), (2, second)):
        for node in (1, 2, 3):
            replace_data(cluster, site, node, "restore", "--backup", backup)
    for site in cluster.sites:
        assert "not restored from the same backup" in wait_for_problem(cluster, site)


def test_numbers_of_sites_and_nodes_cannot_be_edited(start_cluster):
    cluster = create_accounts(start_cluster, nodes_per_site=3)
    path = cluster.directory / "cluster.toml"
    text = path.read_text()
    cluster.run_command("kill", site=1, node=1)
    for edited, actual in ((text[:text.rindex("[[sites]]")], "site_count=1 node_count=3"),
                           (re.sub(r".*node = [23],.*\n", "", text), "site_count=2 node_count=1")):
        path.write_text(edited)
        error = run_node_command(cluster, 1, 1, "node").stderr
        path.write_text(text)
        assert f"with site_count=2 node_count=3, but the cluster file has {actual}" in error

    # An empty disk has no record, so the other nodes must notice.
    shutil.rmtree(get_data_directory(cluster, 1))
    path.write_text(text[:text.rindex("[[sites]]")])
    try:
        cluster.run_command("restart", site=1, node=1)
    finally:
        path.write_text(text)
    assert "lists 2 sites" in wait_for_problem(cluster, 1)


def test_site_of_one_node_grows_with_a_forced_recovery(start_cluster):
    cluster = start_cluster(1, 3)
    path = cluster.directory / "cluster.toml"
    text = path.read_text()
    cluster.stop()
    for node in (1, 2, 3):
        shutil.rmtree(get_data_directory(cluster, 1, node))
    path.write_text(re.sub(r".*node = [23],.*\n", "", text))
    run_node_command(cluster, 1, 1, "bootstrap").check_returncode()
    cluster.run_command("up")
    cluster.execute("CREATE TABLE items (id integer); INSERT INTO items VALUES (7)")
    cluster.stop()

    path.write_text(text)
    assert "once with --force-recovery" in run_node_command(cluster, 1, 1, "node").stderr
    cluster.run_command("restart", "--force-recovery", site=1, node=1)
    cluster.start()
    cluster.run_command("kill", site=1, node=1)
    cluster.wait_for_leader(1)
    assert cluster.execute("SELECT id FROM items") == [(7,)]
