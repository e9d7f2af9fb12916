"""Other sites never combine their data with a site that has lost commits, unless it is forced."""

import contextlib
import shutil
import subprocess

import psycopg
import pytest

from local_cluster import EXECUTABLE, poll_until, wait_until
from old_disks import (REFUSAL, copy_disks, count_rows_without_site_1, create_legs, kill_site,
                       list_disks, reboot_site, roll_back_disks, start_site)
from support import fetch_value


@pytest.mark.parametrize("node_count", [1, 3])
def test_old_disks_are_refused_after_their_log_has_grown(start_cluster, node_count):
    cluster = start_cluster(2, node_count, is_manual=True)
    create_legs(cluster)
    copy_disks(cluster)
    assert cluster.poll_query("INSERT INTO legs VALUES (1, 1), (2, 1)", timeout_s=60)
    roll_back_disks(cluster)

    def count_refusals():
        return sum(cluster.read_log(2, node).count(REFUSAL) for node in range(1, node_count + 1))

    # Each start adds entries, so the later terms begin past the index that site 1 has seen.
    for _ in range(6):
        refusal_count = count_refusals()
        for site in (2, 1):
            start_site(cluster, site)
        assert poll_until(lambda: count_refusals() > refusal_count, 60), "".join(
            cluster.read_log(*address) for address in cluster.processes)
        for site in (1, 2):
            kill_site(cluster, site)


def test_mirror_drops_commits_that_a_forced_recovery_lost(start_cluster):
    """The mirror has flushed the lost rows, and its checkpoint is from before them.

    The deletions make it merge its first run, which writes a manifest without a new checkpoint.
    """
    cluster = start_cluster(2, is_manual=True, settings=["mirror.memory_mib=32"])
    create_legs(cluster)
    assert cluster.poll_query("ALTER TABLE legs SET (mirrored = true)", timeout_s=60)
    mirror_directory = cluster.get_data_directory(1, 1) / "mirrors" / "site-2"

    def is_mirror_current():
        return cluster.poll_query("SELECT count(*) FROM interlock_mirrors WHERE lag_ms < 1000",
                                  timeout_s=60).fetchone() == (2,)

    def has_stored_lost_rows():
        manifest_time = (mirror_directory / "manifest").stat().st_mtime_ns
        with contextlib.suppress(FileNotFoundError):
            return any(path.stat().st_mtime_ns <= manifest_time
                       for path in set(mirror_directory.glob("*.runs")) - earlier_paths)

    wait_until(is_mirror_current, 60)
    copy_disks(cluster)
    earlier_paths = set(mirror_directory.glob("*.runs"))
    for statement in ("INSERT INTO legs SELECT 2, -n FROM generate_series(1, 3000) n",
                      "DELETE FROM legs WHERE site = 2"):
        assert cluster.poll_query(statement, site=2, timeout_s=60)
    assert cluster.poll_query("INSERT INTO legs SELECT 2, n, md5(n::text) || repeat('x', 4000) "
                              "FROM generate_series(1, 5000) n", site=2, timeout_s=60)
    wait_until(has_stored_lost_rows, 60)
    roll_back_disks(cluster)

    process = subprocess.Popen(
        [EXECUTABLE, "node", *cluster.get_node_options(2, 1), "--force-recovery"])
    cluster.processes[2, 1], cluster.pids[2, 1] = process, process.pid
    start_site(cluster, 1)
    wait_until(is_mirror_current, 60)
    reader = cluster.connect(1)
    reader.execute("SET interlock.max_staleness = '10s'")
    assert fetch_value(reader, "SELECT count(*) FROM legs WHERE site = 2") == 0


@pytest.mark.parametrize("node_count", [1, 3])
def test_old_disks_serve_no_old_rows_while_other_sites_are_down(start_cluster, node_count):
    cluster = start_cluster(2, node_count, is_manual=True)
    create_legs(cluster)
    assert cluster.poll_query("INSERT INTO legs VALUES (2, 0)", site=2, timeout_s=60)
    copy_disks(cluster)
    assert cluster.poll_query("INSERT INTO legs VALUES (1, 1), (2, 1)", timeout_s=60)
    roll_back_disks(cluster)
    for _ in range(2):
        assert count_rows_without_site_1(cluster) is None
        kill_site(cluster, 2)


@pytest.mark.parametrize("node_count", [1, 3])
def test_current_copies_serve_once_they_have_been_accepted(start_cluster, node_count):
    cluster = start_cluster(2, node_count, is_manual=True)
    create_legs(cluster)
    assert cluster.poll_query("INSERT INTO legs VALUES (1, 1), (2, 1)", timeout_s=60)
    kill_site(cluster, 2)
    for directory, old_directory in list_disks(cluster):
        shutil.copytree(directory, old_directory)
    roll_back_disks(cluster)
    for site in (1, 2):
        start_site(cluster, site)
    wait_until(cluster.is_healthy, 60)
    for site in (1, 2):
        kill_site(cluster, site)
    assert count_rows_without_site_1(cluster) == 1


def test_old_disks_are_refused_after_many_leaders(start_cluster):
    cluster = start_cluster(2, is_manual=True)
    create_legs(cluster)
    copy_disks(cluster)
    assert cluster.poll_query("INSERT INTO legs VALUES (1, 1), (2, 1)", timeout_s=60)
    roll_back_disks(cluster)
    for start_count in range(1, 41):
        start_site(cluster, 2)
        wait_until(lambda: cluster.read_log(2).count("are copies") >= start_count, 60)
        cluster.stop_node(2)
    for site in (1, 2):
        start_site(cluster, site)
    wait_until(lambda: REFUSAL in cluster.read_log(2), 60)


@pytest.mark.parametrize("is_copy_from_0_3_0", [False, True])
def test_unnoticed_rollback_never_serves(start_cluster, is_copy_from_0_3_0):
    """A snapshot of a volume keeps the inode of `identity`. Release 0.3.0 did not record it."""
    cluster = start_cluster(2, is_manual=True)
    create_legs(cluster)
    copy_disks(cluster)
    assert cluster.poll_query("INSERT INTO legs VALUES (1, 1), (2, 1)", timeout_s=60)
    (directory, old_directory), = list_disks(cluster)
    if is_copy_from_0_3_0:
        (old_directory / "inode").unlink()
        roll_back_disks(cluster)
    else:
        for site in (1, 2):
            reboot_site(cluster, site)
        for name in ("log", "rows"):
            shutil.rmtree(directory / name)
            (old_directory / name).rename(directory / name)
    assert count_rows_without_site_1(cluster, "no other site has accepted") is None
    start_site(cluster, 1)
    wait_until(lambda: REFUSAL in cluster.read_log(2), 60)
    with pytest.raises(psycopg.Error, match="site 2 runs on old disks"):
        cluster.connect(2).execute("SELECT count(*) FROM legs WHERE site = 2")


@pytest.mark.parametrize("is_rolled_back", [True, False])
def test_restarted_site_waits_for_a_required_acceptance(start_cluster, is_rolled_back):
    cluster = start_cluster(2, is_manual=True, settings=["node.require_acceptance=true"])
    create_legs(cluster)
    copy_disks(cluster)
    assert cluster.poll_query("INSERT INTO legs VALUES (1, 1), (2, 1)", timeout_s=60)
    (directory, old_directory), = list_disks(cluster)
    for site in (1, 2):
        kill_site(cluster, site)
    if is_rolled_back:
        reboot_site(cluster, 2)
        for name in ("log", "rows"):
            shutil.rmtree(directory / name)
            (old_directory / name).rename(directory / name)
    query = "SELECT count(*) FROM legs WHERE site = 2"

    def is_refused(cause):
        try:
            row_count = fetch_value(cluster.connect(2), query)
        except psycopg.Error as error:
            return cause in str(error)
        pytest.fail(f"site 2 serves, with row_count={row_count}")

    start_site(cluster, 2)
    wait_until(lambda: is_refused("node.require_acceptance"), 60)
    start_site(cluster, 1)
    if is_rolled_back:
        wait_until(lambda: is_refused("site 2 runs on old disks"), 60)
    else:
        assert cluster.poll_query(query, site=2, timeout_s=60).fetchone() == (1,)
        kill_site(cluster, 1)
        assert cluster.poll_query(query, site=2, timeout_s=60).fetchone() == (1,)


def test_rebuilt_node_does_not_verify_old_copies(start_cluster):
    cluster = start_cluster(2, 3, is_manual=True, settings=["raft.checkpoint_entries=100"])
    create_legs(cluster)
    connection = cluster.connect(2)
    for _ in range(300):  # The site gets a checkpoint.
        connection.execute("INSERT INTO legs VALUES (2, 0); DELETE FROM legs WHERE site = 2")
    kill_site(cluster, 2)
    for node in (1, 2):
        shutil.copytree(cluster.get_data_directory(2, node), cluster.directory / f"old{node}")
    start_site(cluster, 2)
    assert cluster.poll_query("INSERT INTO legs VALUES (1, 1), (2, 1)", timeout_s=60)
    for site in (1, 2):
        reboot_site(cluster, site)
    for node in (1, 2, 3):
        shutil.rmtree(cluster.get_data_directory(2, node))
    for node in (1, 2):
        shutil.move(cluster.directory / f"old{node}", cluster.get_data_directory(2, node))
    start_site(cluster, 2)
    sql = "SELECT count(*) FROM legs WHERE site = 2"
    assert cluster.poll_query(sql, site=2, timeout_s=12) is None, "served before the restart"
    cluster.stop_node(2, 3)
    cluster.start_node(2, 3)
    assert cluster.poll_query(sql, site=2, timeout_s=12) is None


def test_operator_accepts_copies_without_their_inode_files(start_cluster):
    cluster = start_cluster(2, is_manual=True, settings=["node.require_acceptance=false"])
    create_legs(cluster)
    assert cluster.poll_query("INSERT INTO legs VALUES (2, 1)", site=2, timeout_s=60)
    kill_site(cluster, 2)
    for directory, old_directory in list_disks(cluster):
        shutil.copytree(directory, old_directory, ignore=shutil.ignore_patterns("inode"))
    roll_back_disks(cluster)
    assert count_rows_without_site_1(cluster) == 1


def test_copy_over_the_original_files_is_noticed(start_cluster):
    cluster = start_cluster(2, is_manual=True)
    create_legs(cluster)
    copy_disks(cluster)
    assert cluster.poll_query("INSERT INTO legs VALUES (1, 1), (2, 1)", timeout_s=60)
    for site in (1, 2):
        reboot_site(cluster, site)
    (directory, old_directory), = list_disks(cluster)
    for name in ("log", "rows"):
        shutil.rmtree(directory / name)
    subprocess.run(["cp", "-a", f"{old_directory}/.", directory], check=True)
    assert count_rows_without_site_1(cluster) is None


@pytest.mark.parametrize("copied_nodes", [(1,), (1, 2)])
def test_site_serves_alone_with_some_copied_nodes(start_cluster, copied_nodes):
    cluster = start_cluster(2, 3, is_manual=True)
    create_legs(cluster)
    assert cluster.poll_query("INSERT INTO legs VALUES (2, 1)", site=2, timeout_s=60)
    for site in (2, 1):
        kill_site(cluster, site)
    for node in copied_nodes:
        directory, old_directory = list_disks(cluster)[node - 1]
        directory.rename(old_directory)
        shutil.copytree(old_directory, directory)
    start_site(cluster, 2)
    assert cluster.poll_query("SELECT count(*) FROM legs WHERE site = 2", site=2,
                              timeout_s=60).fetchone() == (1,)
