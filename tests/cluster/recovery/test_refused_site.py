"""A site on old disks gives no answer from its data, and never overwrites its current disks."""

import shutil
import signal
import subprocess
import time

import pytest

from local_cluster import EXECUTABLE, poll_until, wait_until
from old_disks import (COUNT_BY_SITE, REFUSAL, commit_after_copy, copy_disks, create_legs,
                       force_recovery, kill_site, list_disks, reboot_site, restore_current_disk,
                       start_on_old_disks, start_site)
from servers import run_interlock
from support import BY_SITE, try_statement


def has_logged(cluster, text):
    return any(text in cluster.read_log(2, node) for node in range(1, cluster.nodes_per_site + 1))


@pytest.mark.parametrize("mistake", ["old_disks", "bootstrap"])
def test_refused_site_gives_no_backup_scan_or_status(start_cluster, tmp_path, mistake):
    cluster = start_cluster(2, is_manual=True)
    transaction_id = commit_after_copy(cluster)
    # Site 1 has then logged a later position of site 2 than the copy has.
    assert cluster.poll_query("INSERT INTO legs VALUES (1, 2), (2, 2)", timeout_s=60)
    if mistake == "old_disks":
        start_on_old_disks(cluster)
    else:
        kill_site(cluster, 2)
        shutil.rmtree(cluster.get_data_directory(2, 1))
        cluster.create_node(2)
    wait_until(lambda: has_logged(cluster, "this site does not serve"), 60)

    connection = cluster.connect(2)
    assert try_statement(connection, f"SELECT pg_xact_status('{transaction_id}')") == "40001"
    urls = ["--url", cluster.get_url(1), "--url", cluster.get_url(2)]
    backup = run_interlock("backup", *urls, "--output-dir", tmp_path / "backup", check=False)
    assert backup.returncode != 0 and "site 2" in backup.stderr
    scan = subprocess.run(["timeout", "5", EXECUTABLE, "changes", "--initial-scan", *urls],
                          capture_output=True, text=True)
    assert '"cursor"' not in scan.stdout


@pytest.mark.parametrize("is_owner_changed", [False, True])
@pytest.mark.parametrize("is_other_site_up", [True, False])
def test_current_disks_can_return_one_at_a_time(start_cluster, is_other_site_up, is_owner_changed):
    cluster = start_cluster(2, 3, is_manual=True)
    commit_after_copy(cluster)
    assert cluster.poll_query("INSERT INTO legs VALUES (1, 2), (2, 2)", timeout_s=60)
    if not is_other_site_up:
        kill_site(cluster, 1)
    start_on_old_disks(cluster)
    refusal = REFUSAL if is_other_site_up else "are copies"
    wait_until(lambda: has_logged(cluster, refusal), 60)

    for node in (1, 2, 3):
        directory = restore_current_disk(cluster, node)
        if is_owner_changed:  # That makes it a copy.
            subprocess.run(["chown", "-R", f"--reference={directory}", directory], check=True)
        cluster.start_node(2, node)
        if node < 3:
            wait_until(lambda: "disks that may be old" in cluster.read_log(2, node), 60)
    if not is_other_site_up:
        start_site(cluster, 1)
    wait_until(cluster.is_healthy, 60)
    assert cluster.poll_query(COUNT_BY_SITE, timeout_s=60).fetchone() == (2, 2)


def test_old_disks_of_three_nodes_can_be_forced(start_cluster):
    cluster = start_cluster(2, 3, is_manual=True)
    commit_after_copy(cluster)
    assert cluster.poll_query("INSERT INTO legs VALUES (1, 2), (2, 2)", timeout_s=60)
    start_on_old_disks(cluster)
    wait_until(lambda: has_logged(cluster, REFUSAL), 60)

    kill_site(cluster, 2)
    force_recovery(cluster)
    for node in (2, 3):
        cluster.start_node(2, node)
    wait_until(cluster.is_healthy, 60)
    assert cluster.poll_query(COUNT_BY_SITE, timeout_s=60).fetchone() == (2, 0)


def test_forced_node_does_not_verify_running_copies(start_cluster):
    """Two copies keep their majority, so no forced election, and no repair, takes place."""
    cluster = start_cluster(2, 3, is_manual=True)
    create_legs(cluster)
    assert cluster.poll_query(f"CREATE TABLE wagons (site int NOT NULL, id bigserial) {BY_SITE}",
                              timeout_s=60)
    assert cluster.poll_query("DELETE FROM wagons WHERE site = 2", site=2, timeout_s=60)
    copy_disks(cluster)
    # These rows survive at site 1, with ids from the counter of site 2.
    insert = "INSERT INTO wagons (site) SELECT {} FROM generate_series(1, 10) RETURNING id"
    used_ids = set(cluster.poll_query(insert.format(1), site=2, timeout_s=60))
    kill_site(cluster, 1)
    start_on_old_disks(cluster)
    marks = [directory / "inode" for directory, _ in list_disks(cluster)]
    wait_until(lambda: all("diverged" in mark.read_text() for mark in marks), 60)
    time.sleep(1)  # The followers end their recovery.

    cluster.stop_node(2, 1)
    force_recovery(cluster)
    cursor = cluster.poll_query(insert.format(2), site=2, node=2, timeout_s=6)
    assert cursor is None

    kill_site(cluster, 2)
    force_recovery(cluster)
    for node in (2, 3):
        cluster.start_node(2, node)
    start_site(cluster, 1)
    assert not used_ids & set(cluster.poll_query(insert.format(2), site=2, node=2, timeout_s=60))


def test_forced_copies_need_no_acceptance_by_every_site(start_cluster):
    cluster = start_cluster(3, 3, is_manual=True)
    commit_after_copy(cluster)
    kill_site(cluster, 3)
    start_on_old_disks(cluster)
    marks = [directory / "inode" for directory, _ in list_disks(cluster)]
    wait_until(lambda: all("diverged" in mark.read_text() for mark in marks), 60)

    kill_site(cluster, 2)
    force_recovery(cluster)
    for node in (2, 3):
        cluster.start_node(2, node)
    wait_until(lambda: not any("diverged" in mark.read_text() for mark in marks), 60)
    status = ["status", "--config", cluster.directory / "cluster.toml"]
    wait_until(lambda: "every site: site 3" in run_interlock(*status, check=False).stdout, 60)
    start_site(cluster, 3)
    assert cluster.poll_query("SELECT count(*) FROM legs WHERE site = 2", site=2, timeout_s=60)


def test_forced_current_disk_ignores_a_running_old_one(start_cluster):
    cluster = start_cluster(2, 3, is_manual=True)
    commit_after_copy(cluster)
    assert cluster.poll_query("INSERT INTO legs VALUES (1, 2), (2, 2)", timeout_s=60)
    start_on_old_disks(cluster)
    wait_until(lambda: has_logged(cluster, REFUSAL), 60)

    for node in (1, 2):
        restore_current_disk(cluster, node)
    cluster.start_node(2, 2)
    force_recovery(cluster)
    assert cluster.poll_query(COUNT_BY_SITE, timeout_s=60).fetchone() == (2, 2)


def test_copy_that_missed_the_acceptance_ends_a_blocked_recovery(start_cluster):
    cluster = start_cluster(2, 3, is_manual=True)
    create_legs(cluster)
    for site in (1, 2):
        reboot_site(cluster, site)
    for directory, old_directory in list_disks(cluster):
        shutil.copytree(directory.rename(old_directory), directory)
    start_site(cluster, 2)
    marks = [directory / "inode" for directory, _ in list_disks(cluster)]
    wait_until(lambda: all("diverged" in mark.read_text() for mark in marks), 60)
    time.sleep(1)  # The followers end their recovery.
    cluster.stop_node(2, 3)
    start_site(cluster, 1)
    assert cluster.poll_query("INSERT INTO legs VALUES (1, 1), (2, 1)", site=2, timeout_s=60)

    for node in (1, 2):
        cluster.stop_node(2, node, signal.SIGKILL)
    start_site(cluster, 2)
    assert cluster.poll_query(COUNT_BY_SITE, timeout_s=60).fetchone() == (1, 1)


def test_forced_copy_that_had_a_leader_joins_an_unused_copy(start_cluster):
    cluster = start_cluster(3, 3, is_manual=True)
    commit_after_copy(cluster)
    _, old_directory = list(list_disks(cluster))[1]
    unused_copy = shutil.copytree(old_directory, cluster.directory / "unused")
    kill_site(cluster, 3)
    start_on_old_disks(cluster)
    marks = [directory / "inode" for directory, _ in list_disks(cluster)]
    wait_until(lambda: all("diverged" in mark.read_text() for mark in marks), 60)

    kill_site(cluster, 2)
    shutil.rmtree(cluster.get_data_directory(2, 2))
    unused_copy.rename(cluster.get_data_directory(2, 2))
    cluster.start_node(2, 2)
    force_recovery(cluster)
    start_site(cluster, 3)  # The recovery job needs every site.
    cursor = cluster.poll_query(COUNT_BY_SITE, site=2, timeout_s=60)
    assert cursor and cursor.fetchone() == (1, 0)


def test_second_forced_recovery_from_one_copy_repeats_no_id(start_cluster):
    """Rows with ids from the counter of site 2 survive at site 1."""
    cluster = start_cluster(2, is_manual=True)
    directory, copy = cluster.get_data_directory(2, 1), cluster.directory / "copy"
    assert cluster.poll_query(f"CREATE TABLE wagons (site int NOT NULL, id bigserial) {BY_SITE}")
    assert cluster.poll_query("SELECT FROM wagons FOR UPDATE", site=2)
    insert = "INSERT INTO wagons (site) SELECT 1 FROM generate_series(1, 10)"
    cluster.stop_node(2)
    directory.rename(copy)
    for _ in range(2):
        shutil.copytree(copy, directory)
        force_recovery(cluster)
        if not cluster.poll_query(insert, site=2, timeout_s=6):
            # That attempt has the earlier recovery's term. Its refusal advises this one.
            cluster.stop_node(2)
            force_recovery(cluster)
            assert cluster.poll_query(insert, site=2)
        counts = cluster.poll_query("SELECT count(*), count(DISTINCT id) FROM wagons").fetchone()
        cluster.stop_node(2)
        shutil.rmtree(directory)
    assert counts == (20, 20)


def test_emptied_node_joins_current_disks(start_cluster):
    cluster = start_cluster(2, 3, is_manual=True)
    commit_after_copy(cluster)
    assert cluster.poll_query("INSERT INTO legs VALUES (1, 2), (2, 2)", timeout_s=60)
    start_on_old_disks(cluster)
    leader = poll_until(lambda: next(
        (node for node in (1, 2, 3) if REFUSAL in cluster.read_log(2, node)
         and "are copies" in cluster.read_log(2, node)), None), 60)
    time.sleep(1)  # The followers end their recovery.
    current_node, emptied_node = (node for node in (1, 2, 3) if node != leader)

    restore_current_disk(cluster, current_node)
    cluster.start_node(2, current_node)
    cluster.stop_node(2, emptied_node, signal.SIGKILL)
    shutil.rmtree(cluster.get_data_directory(2, emptied_node))
    cluster.start_node(2, emptied_node)
    time.sleep(3)  # It hears the old leader, and that one's refusal.
    restore_current_disk(cluster, leader)
    cluster.start_node(2, leader)
    cursor = cluster.poll_query(COUNT_BY_SITE, timeout_s=60)
    assert cursor and cursor.fetchone() == (2, 2)


@pytest.mark.xfail(strict=False, reason="K-6: an unaccepted leader overwrites a current disk")
def test_current_disks_return_one_at_a_time_beside_rolled_back_volumes(start_cluster):
    """Without the file `inode`, a copy looks like a rolled-back volume."""
    cluster = start_cluster(2, 3, is_manual=True)
    commit_after_copy(cluster)
    kill_site(cluster, 1)
    for _, old_directory in list_disks(cluster):
        (old_directory / "inode").unlink()
    start_on_old_disks(cluster)
    status = ["status", "--config", cluster.config_path]
    wait_until(lambda: "no other site has accepted" in run_interlock(*status, check=False).stdout)

    for node in (1, 2, 3):
        restore_current_disk(cluster, node)
        cluster.start_node(2, node)
        poll_until(lambda: "caught up" in cluster.read_log(2, node).split("listening on")[-1], 5)
    start_site(cluster, 1)
    cursor = cluster.poll_query(COUNT_BY_SITE, timeout_s=15)
    assert cursor and cursor.fetchone() == (1, 1)
