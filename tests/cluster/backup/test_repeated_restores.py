"""A site's restore that follows another loss of a log, or that loses an advisory lock."""
import json
import time

import pytest

from forced_recovery import commit_statement, replace_with_old_disks
from log_readers import create_backup, run_archive, wait_for_archive
from support import BY_SITE, SUCCESS, fetch_value, start_call, try_statement


def create_legs(start_cluster, **options):
    cluster = start_cluster(2, **options)
    commit_statement(cluster.connect(), f"CREATE TABLE legs (site int PRIMARY KEY) {BY_SITE}")
    return cluster


def read_legs(cluster):
    cursor = cluster.poll_query("SELECT site FROM legs ORDER BY 1", timeout_s=120)
    return [site for (site,) in cursor]


def replace_site(cluster, directory, site, has_archive=True):
    """Kills and restores `site`, and returns the listed transactions."""
    cluster.run_command("kill", site=site)
    output = cluster.run_command("restore-site", "--backup", directory / "backup",
                                 *(["--archive", directory / "archive"] if has_archive else []),
                                 site=site)
    return [json.loads(line) for line in output.splitlines() if line.startswith("{")]


def test_restore_does_not_apply_a_commit_that_a_forced_recovery_lost(start_cluster, tmp_path):
    cluster = create_legs(start_cluster)
    with run_archive(cluster, tmp_path):
        create_backup(cluster, tmp_path)
        with replace_with_old_disks(cluster, [2]):
            commit_statement(cluster.connect(1), "INSERT INTO legs VALUES (2)")
            wait_for_archive(cluster)
    if read_legs(cluster):
        pytest.fail("the forced recovery has kept the commit")
    try:
        replace_site(cluster, tmp_path, 2)
    except RuntimeError as error:
        if "history" not in str(error):
            raise
        return
    assert read_legs(cluster) == []


def test_backup_of_an_abandoned_history_is_refused(start_cluster, tmp_path):
    cluster = create_legs(start_cluster)
    with replace_with_old_disks(cluster, [2]):
        commit_statement(cluster.connect(1), "INSERT INTO legs VALUES (2)")
        create_backup(cluster, tmp_path)
    assert read_legs(cluster) == []
    with pytest.raises(RuntimeError, match="abandoned history"):
        replace_site(cluster, tmp_path, 2, has_archive=False)


def test_commit_of_a_restored_prepare_is_listed_when_its_home_is_lost(start_cluster, tmp_path):
    """It passes without reaching the case unless the archive ends between prepare and commit."""
    cluster = create_legs(start_cluster, rtt_ms="800:800")
    connection = cluster.connect(1)
    with run_archive(cluster, tmp_path) as archiver:
        create_backup(cluster, tmp_path)
        commit_statement(connection, "TABLE legs")
        wait_for_archive(cluster)
        commit = start_call(commit_statement, connection, "INSERT INTO legs VALUES (1), (2)")
        time.sleep(0.7)  # Site 2 prepares after 0.4 s, and site 1 commits after 0.8 s.
        archiver.kill()
    commit.result()
    for _ in range(2):  # Site 2 acknowledges the decision meanwhile.
        commit_statement(connection, "TABLE legs")

    report = replace_site(cluster, tmp_path, 2) + replace_site(cluster, tmp_path, 1)
    listed_sites = {change["site"] for transaction in report for change in transaction["applied"]
                    if change.get("table") == "legs"}
    assert set(read_legs(cluster)) <= listed_sites


def test_holder_of_a_lost_advisory_lock_does_not_commit_beside_the_next(start_cluster, tmp_path):
    """It passes without reaching the case if the holder's node renews the lock first."""
    cluster = create_legs(start_cluster)
    create_backup(cluster, tmp_path)
    holder, other = cluster.connect(1), cluster.connect(1)
    keys = range(8)  # Each site has some of them.
    for key in keys:
        holder.execute(f"SELECT pg_advisory_lock({key})")
    replace_site(cluster, tmp_path, 2, has_archive=False)
    if any(fetch_value(other, f"SELECT pg_try_advisory_lock({key})") for key in keys):
        assert try_statement(holder, "INSERT INTO legs VALUES (1)") != SUCCESS
