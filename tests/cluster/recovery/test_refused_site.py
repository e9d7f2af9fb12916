"""A site on old disks gives no answer from its data, and never overwrites its current disks."""

import shutil
import signal
import subprocess
import time

import pytest

from support import BY_SITE, EXECUTABLE, run_interlock, try_statement, wait_until
from test_old_disks import REFUSAL, copy_disks, create_legs, kill_site, list_disks, start_site

COUNT_BY_SITE = "SELECT sum((site = 1)::integer), sum((site = 2)::integer) FROM legs"


def commit_after_copy(cluster):
    """Returns the id of a transaction at both sites, which the copies of site 2 lack."""
    create_legs(cluster)
    copy_disks(cluster)
    return cluster.poll_query("INSERT INTO legs VALUES (1, 1), (2, 1) "
                              "RETURNING pg_current_xact_id()::text", 2, timeout_s=60).fetchone()[0]


def start_on_old_disks(cluster):
    kill_site(cluster, 2)
    for directory, old_directory in list_disks(cluster):
        directory.rename(directory.with_suffix(".current"))
        old_directory.rename(directory)
    start_site(cluster, 2)


def restore_current_disk(cluster, node):
    cluster.stop_node(2, node)
    directory = cluster.get_data_directory(2, node)
    shutil.rmtree(directory)
    return directory.with_suffix(".current").rename(directory)


def force_recovery(cluster):
    process = subprocess.Popen(
        [EXECUTABLE, "node", *cluster.get_node_options(2, 1), "--force-recovery"])
    cluster.processes[2, 1], cluster.pids[2, 1] = process, process.pid


def has_logged(cluster, text):
    return any(text in cluster.read_log(2, node) for node in range(1, cluster.node_count + 1))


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
    assert wait_until(lambda: has_logged(cluster, "this site does not serve"), 60)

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
    assert wait_until(lambda: has_logged(cluster, refusal), 60)

    for node in (1, 2, 3):
        directory = restore_current_disk(cluster, node)
        if is_owner_changed:  # That makes it a copy.
            subprocess.run(["chown", "-R", f"--reference={directory}", directory], check=True)
        cluster.start_node(2, node)
        if node < 3:
            assert wait_until(lambda: "disks that may be old" in cluster.read_log(2, node), 60)
    if not is_other_site_up:
        start_site(cluster, 1)
    assert wait_until(cluster.is_healthy, 60)
    assert cluster.poll_query(COUNT_BY_SITE, timeout_s=60).fetchone() == (2, 2)


def test_old_disks_of_three_nodes_can_be_forced(start_cluster):
    cluster = start_cluster(2, 3, is_manual=True)
    commit_after_copy(cluster)
    assert cluster.poll_query("INSERT INTO legs VALUES (1, 2), (2, 2)", timeout_s=60)
    start_on_old_disks(cluster)
    assert wait_until(lambda: has_logged(cluster, REFUSAL), 60)

    kill_site(cluster, 2)
    force_recovery(cluster)
    for node in (2, 3):
        cluster.start_node(2, node)
    assert wait_until(cluster.is_healthy, 60)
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
    assert wait_until(lambda: all("diverged" in mark.read_text() for mark in marks), 60)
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
    assert wait_until(lambda: all("diverged" in mark.read_text() for mark in marks), 60)

    kill_site(cluster, 2)
    force_recovery(cluster)
    for node in (2, 3):
        cluster.start_node(2, node)
    assert wait_until(lambda: not any("diverged" in mark.read_text() for mark in marks), 60)
    assert cluster.poll_query("SELECT count(*) FROM legs WHERE site = 2", site=2, timeout_s=60)


def test_forced_current_disk_ignores_a_running_old_one(start_cluster):
    cluster = start_cluster(2, 3, is_manual=True)
    commit_after_copy(cluster)
    assert cluster.poll_query("INSERT INTO legs VALUES (1, 2), (2, 2)", timeout_s=60)
    start_on_old_disks(cluster)
    assert wait_until(lambda: has_logged(cluster, REFUSAL), 60)

    for node in (1, 2):
        restore_current_disk(cluster, node)
    cluster.start_node(2, 2)
    force_recovery(cluster)
    assert cluster.poll_query(COUNT_BY_SITE, timeout_s=60).fetchone() == (2, 2)


def test_copy_that_missed_the_acceptance_ends_a_blocked_recovery(start_cluster):
    cluster = start_cluster(2, 3, is_manual=True)
    create_legs(cluster)
    for site in (1, 2):
        kill_site(cluster, site)
    for directory, old_directory in list_disks(cluster):
        shutil.copytree(directory.rename(old_directory), directory)
    start_site(cluster, 2)
    marks = [directory / "inode" for directory, _ in list_disks(cluster)]
    assert wait_until(lambda: all("diverged" in mark.read_text() for mark in marks), 60)
    time.sleep(1)  # The followers end their recovery.
    cluster.stop_node(2, 3)
    start_site(cluster, 1)
    assert cluster.poll_query("INSERT INTO legs VALUES (1, 1), (2, 1)", site=2, timeout_s=60)

    for node in (1, 2):
        cluster.stop_node(2, node, signal.SIGKILL)
    start_site(cluster, 2)
    assert cluster.poll_query(COUNT_BY_SITE, timeout_s=60).fetchone() == (1, 1)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception,
                   reason="BUG-432: a forced copy that has had a leader ignores another copy")
def test_forced_copy_that_had_a_leader_joins_an_unused_copy(start_cluster):
    cluster = start_cluster(3, 3, is_manual=True)
    commit_after_copy(cluster)
    _, old_directory = list(list_disks(cluster))[1]
    unused_copy = shutil.copytree(old_directory, cluster.directory / "unused")
    kill_site(cluster, 3)
    start_on_old_disks(cluster)
    marks = [directory / "inode" for directory, _ in list_disks(cluster)]
    assert wait_until(lambda: all("diverged" in mark.read_text() for mark in marks), 60)

    kill_site(cluster, 2)
    shutil.rmtree(cluster.get_data_directory(2, 2))
    unused_copy.rename(cluster.get_data_directory(2, 2))
    cluster.start_node(2, 2)
    force_recovery(cluster)
    query = "SELECT count(*) FROM legs WHERE site = 2"
    if cluster.poll_query(query, site=2, timeout_s=15) is None:
        pytest.fail("the site does not serve")
