"""Changes of permissions leave a node's files as they are, and copies of them are noticed."""

import json
import os
import signal
import subprocess

import pytest

from local_cluster import erase_position_record, wait_until
from servers import run_interlock
from support import BY_SITE

READ_OWN_SITE = "SELECT count(*) FROM slots WHERE site = 1"


def start_without_third_site(start_cluster):
    cluster = start_cluster(3, is_manual=True)
    assert cluster.poll_query(f"CREATE TABLE slots (site integer PRIMARY KEY) {BY_SITE}",
                              timeout_s=60)
    assert cluster.poll_query(READ_OWN_SITE, timeout_s=60)
    cluster.stop_node(3)
    return cluster, cluster.get_data_directory(1, 1)


@pytest.mark.parametrize("moment", ["before_stop", "after_stop", "before_crash"])
def test_site_serves_after_chmod_while_another_site_is_down(start_cluster, moment):
    cluster, directory = start_without_third_site(start_cluster)
    mark = (directory / "inode").read_text()
    if moment == "after_stop":
        cluster.stop_node(1)
    subprocess.run(["chmod", "-Rf", "u+r", directory])  # The node may delete a file meanwhile.
    if moment == "before_stop":
        cluster.stop_node(1)
    elif moment == "before_crash":
        wait_until(lambda: (directory / "inode").read_text() != mark, 60)
        cluster.stop_node(1, signal_number=signal.SIGKILL)
    cluster.start_node(1)
    assert cluster.poll_query(READ_OWN_SITE, timeout_s=60)


@pytest.mark.parametrize("overwrites_files", [False, True])
def test_status_names_the_cause_of_a_refused_copy(start_cluster, overwrites_files):
    cluster, directory = start_without_third_site(start_cluster)
    cluster.stop_node(1)
    copy = directory.with_suffix(".copy")
    subprocess.run(["cp", "-a", directory, copy], check=True)
    if overwrites_files:
        cluster.start_node(1)
        assert cluster.poll_query(READ_OWN_SITE, timeout_s=60)
        cluster.stop_node(1)
        subprocess.run(["cp", "-a", copy / "inode", copy / "identity", directory], check=True)
    else:
        directory.rename(directory.with_suffix(".original"))
        copy.rename(directory)
    erase_position_record(directory)  # It would prove that the copy is current.
    cluster.start_node(1)

    def read_status():
        status = run_interlock("status", "--config", cluster.config_path, "--json", check=False)
        return json.loads(status.stdout)["nodes"][0]

    wait_until(lambda: "are copies" in (read_status().get("problem") or ""), 60)
    cluster.start_node(3)
    wait_until(cluster.is_healthy, 60)


def test_node_starts_below_a_directory_that_it_cannot_list(start_cluster):
    """Another user's directory with mode 0711 has this effect."""
    cluster = start_cluster(is_manual=True)
    cluster.stop_node(1)
    if os.geteuid() == 0:
        cluster.command_prefix = ["setpriv", "--bounding-set=-dac_override,-dac_read_search"]
    cluster.directory.chmod(0o311)
    try:
        cluster.start_node(1)
        assert cluster.poll_query("SELECT 1", timeout_s=60), cluster.read_log()[-400:]
    finally:
        cluster.directory.chmod(0o700)


def test_node_survives_sighup(start_cluster):
    cluster = start_cluster(is_manual=True)
    process = cluster.processes[1, 1]
    process.send_signal(signal.SIGHUP)
    assert cluster.poll_query("SELECT 1", timeout_s=60)
    cluster.stop_node(1)
    assert process.returncode == 0
