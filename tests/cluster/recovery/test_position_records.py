"""A site proves that its disks are current by records outside them, or waits for acceptance."""

import shutil
import signal

import psycopg
import pytest

from local_cluster import erase_position_record, get_position_path, wait_until
from old_disks import (copy_disks, create_legs, force_recovery, kill_site, list_disks, reboot_site,
                       start_site)
from servers import run_interlock
from support import fetch_value

COUNT_ROWS = "SELECT count(*) FROM legs WHERE site = 2"


def wait_for_refusal(cluster, site, query, cause, node=1):
    def is_refused():
        try:
            value = fetch_value(cluster.connect(site, node), query)
        except psycopg.Error as error:
            return cause in str(error)
        pytest.fail(f"site {site} serves, with value={value}")

    wait_until(is_refused, 60)


def wait_for_problem(cluster, text):
    status = ["status", "--config", cluster.config_path]
    wait_until(lambda: text in run_interlock(*status, check=False).stdout, 60)


def wait_for_position_records(cluster, site):
    """A node keeps one from its leader's first message after it has caught up."""
    for node in range(1, cluster.nodes_per_site + 1):
        with open(get_position_path(cluster.get_data_directory(site, node)), "rb", 0) as file:
            wait_until(lambda: file.seek(0) or any(file.read(4)), 60)


def roll_back_volume(directory, old_directory):
    """Unlike a copy of the whole directory, this keeps the inode of `identity`."""
    for name in ("log", "rows"):
        shutil.rmtree(directory / name)
        (old_directory / name).rename(directory / name)


@pytest.mark.parametrize("running_nodes", [(1, 2, 3), (1, 3)])
def test_crashed_site_serves_alone(start_cluster, running_nodes):
    cluster = start_cluster(2, 3, is_manual=True)
    create_legs(cluster)
    assert cluster.poll_query("INSERT INTO legs VALUES (2, 1)", site=2, timeout_s=60)
    wait_for_position_records(cluster, 2)
    for site in (2, 1):
        kill_site(cluster, site)
    for node in running_nodes:
        cluster.start_node(2, node)
    assert cluster.poll_query(COUNT_ROWS, site=2, timeout_s=60).fetchone() == (1,)


@pytest.mark.parametrize("rebooted_nodes", [(1, 2, 3), (2, 3)])
def test_rebooted_site_waits_for_another_site(start_cluster, rebooted_nodes):
    cluster = start_cluster(2, 3, is_manual=True)
    create_legs(cluster)
    assert cluster.poll_query("INSERT INTO legs VALUES (2, 1)", site=2, timeout_s=60)
    for site in (2, 1):
        kill_site(cluster, site)
    for node in rebooted_nodes:
        erase_position_record(cluster.get_data_directory(2, node))
    for _ in range(2):  # Running without acceptance proves nothing.
        kill_site(cluster, 2)
        start_site(cluster, 2)
        for node in (1, 2, 3):
            wait_for_refusal(cluster, 2, COUNT_ROWS, "no other site has accepted", node)
    start_site(cluster, 1)
    assert cluster.poll_query(COUNT_ROWS, site=2, timeout_s=60).fetchone() == (1,)


def test_operator_accepts_a_rebooted_site(start_cluster):
    cluster = start_cluster(2, is_manual=True, settings=["node.require_acceptance=false"])
    create_legs(cluster)
    assert cluster.poll_query("INSERT INTO legs VALUES (2, 1)", site=2, timeout_s=60)
    kill_site(cluster, 1)
    reboot_site(cluster, 2)
    start_site(cluster, 2)
    assert cluster.poll_query(COUNT_ROWS, site=2, timeout_s=60).fetchone() == (1,)


def test_only_site_serves_after_a_reboot(start_cluster):
    cluster = start_cluster(1, 3, is_manual=True)
    assert cluster.poll_query("CREATE TABLE legs AS SELECT 2 AS site", timeout_s=60)
    reboot_site(cluster, 1)
    start_site(cluster, 1)
    assert cluster.poll_query(COUNT_ROWS, timeout_s=60).fetchone() == (1,)


@pytest.mark.parametrize("node_count", [1, 3])
def test_rollback_that_no_other_site_has_seen_needs_an_operator(start_cluster, node_count):
    cluster = start_cluster(2, node_count, is_manual=True)
    create_legs(cluster)
    wait_for_position_records(cluster, 2)
    kill_site(cluster, 1)
    copy_disks(cluster)
    assert cluster.poll_query("INSERT INTO legs VALUES (2, 1)", site=2, timeout_s=60)
    kill_site(cluster, 2)
    for directory, old_directory in list_disks(cluster):
        roll_back_volume(directory, old_directory)
    for site in (1, 2):
        start_site(cluster, site)
    wait_for_problem(cluster, "site 2 runs on old disks")
    wait_for_refusal(cluster, 2, COUNT_ROWS, "site 2 runs on old disks")

    cluster.stop_node(2, 1)
    force_recovery(cluster)
    assert cluster.poll_query(COUNT_ROWS, site=2, timeout_s=60).fetchone() == (0,)


def test_only_node_serves_again_with_its_current_disk(start_cluster):
    cluster = start_cluster(is_manual=True)
    directory = cluster.get_data_directory(1, 1)
    assert cluster.poll_query("CREATE TABLE legs (site integer)", timeout_s=60)
    cluster.stop_node(1)
    old_directory = shutil.copytree(directory, cluster.directory / "old")
    cluster.start_node(1)
    assert cluster.poll_query("INSERT INTO legs VALUES (2)", timeout_s=60)
    cluster.stop_node(1, 1, signal.SIGKILL)
    current_directory = directory.rename(cluster.directory / "current")
    old_directory.rename(directory)
    cluster.start_node(1)
    wait_for_problem(cluster, "site 1 runs on old disks")

    cluster.stop_node(1)
    shutil.rmtree(directory)
    current_directory.rename(directory)
    cluster.start_node(1)
    assert cluster.poll_query(COUNT_ROWS, timeout_s=60).fetchone() == (1,)


def test_change_of_permissions_after_a_crash_makes_no_copy(start_cluster):
    cluster = start_cluster(2, is_manual=True)
    create_legs(cluster)
    for site in (1, 2):
        kill_site(cluster, site)
    (cluster.get_data_directory(2, 1) / "identity").chmod(0o640)
    start_site(cluster, 2)
    assert cluster.poll_query(COUNT_ROWS, site=2, timeout_s=60).fetchone() == (0,)


def wait_for_old_disk_refusal(cluster, site):
    start_site(cluster, site)
    wait_for_refusal(cluster, site, COUNT_ROWS, f"site {site} runs on old disks")


def test_longer_log_from_before_a_forced_recovery_is_old(start_cluster):
    cluster = start_cluster(is_manual=True, settings=["raft.checkpoint_entries=100"])
    directory = cluster.get_data_directory(1, 1)
    assert cluster.poll_query("CREATE TABLE legs (site integer)", timeout_s=60)
    cluster.stop_node(1)
    first_directory = shutil.copytree(directory, cluster.directory / "first")
    cluster.start_node(1)
    assert cluster.poll_query("DELETE FROM legs", timeout_s=60)
    connection = cluster.connect()
    for _ in range(300):
        connection.execute("INSERT INTO legs VALUES (1)")
    cluster.stop_node(1)
    second_directory = shutil.copytree(directory, cluster.directory / "second")

    roll_back_volume(directory, first_directory)
    force_recovery(cluster, site=1)
    assert cluster.poll_query("INSERT INTO legs VALUES (2)", timeout_s=60)
    cluster.stop_node(1)
    roll_back_volume(directory, second_directory)
    wait_for_old_disk_refusal(cluster, 1)


def test_snapshot_from_before_an_earlier_reboot_is_old(start_cluster):
    cluster = start_cluster(is_manual=True)
    directory = cluster.get_data_directory(1, 1)
    assert cluster.poll_query("CREATE TABLE legs (site integer)", timeout_s=60)
    reboot_site(cluster, 1)
    old_directory = shutil.copytree(directory, cluster.directory / "old")
    cluster.start_node(1)
    assert cluster.poll_query("INSERT INTO legs VALUES (2)", timeout_s=60)
    kill_site(cluster, 1)
    shutil.rmtree(directory)
    old_directory.rename(directory)
    wait_for_old_disk_refusal(cluster, 1)


def test_replaced_disks_are_old_when_they_return(start_cluster):
    cluster = start_cluster(2, 3, is_manual=True)
    create_legs(cluster)
    for node, (directory, old_directory) in enumerate(list_disks(cluster), 1):
        cluster.stop_node(2, node)
        directory.rename(old_directory)
        cluster.start_node(2, node)
        wait_until(cluster.is_healthy, 60)
    assert cluster.poll_query("INSERT INTO legs VALUES (1, 1), (2, 1)", site=2, timeout_s=60)
    for site in (1, 2):
        kill_site(cluster, site)
    for directory, old_directory in list_disks(cluster):
        shutil.rmtree(directory)
        old_directory.rename(directory)
    wait_for_old_disk_refusal(cluster, 2)


def test_site_serves_alone_after_graceful_reboots_beside_a_missing_node(start_cluster):
    cluster = start_cluster(2, 3, is_manual=True)
    create_legs(cluster)
    wait_for_position_records(cluster, 1)
    kill_site(cluster, 2)
    cluster.stop_node(1, 3, signal.SIGKILL)
    for node in (1, 2, 1):
        # Both running nodes serve then, so the one that stays can be the witness.
        for running_node in (1, 2):
            assert cluster.poll_query("DELETE FROM legs WHERE site = 1", 1, running_node, 60)
        cluster.stop_node(1, node)
        erase_position_record(cluster.get_data_directory(1, node))
        cluster.start_node(1, node)
    assert cluster.poll_query("INSERT INTO legs VALUES (1, 1)", timeout_s=60)
