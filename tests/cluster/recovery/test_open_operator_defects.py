"""Open bugs of old disks, forced recoveries and imports. The README lists each."""

import shutil
import signal
import time

import pytest

from support import BY_SITE, fetch_value, wait_until
from test_old_disks import (REFUSAL, copy_disks, count_rows_without_site_1, create_legs, list_disks,
                            roll_back_disks)
from test_refused_site import (COUNT_BY_SITE, commit_after_copy, force_recovery,
                               restore_current_disk, start_on_old_disks)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception,
                   reason="BUG-393: a copy from before the upgrade counts as original")
def test_copy_from_before_the_upgrade_serves_no_old_rows(start_cluster):
    cluster = start_cluster(2, is_manual=True)
    create_legs(cluster)
    copy_disks(cluster)
    for _, old_directory in list_disks(cluster):
        (old_directory / "inode").unlink()  # Release 0.3.0 writes none.
    assert cluster.poll_query("INSERT INTO legs VALUES (1, 1), (2, 1)", timeout_s=60)
    roll_back_disks(cluster)
    if count_rows_without_site_1(cluster) == 0:
        pytest.fail("site 2 serves without its acknowledged row")


@pytest.mark.xfail(strict=False, reason="BUG-395: the skip depends only on the disk")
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


@pytest.mark.xfail(strict=False, reason="BUG-396: an emptied node joins the refused leader")
def test_emptied_node_joins_current_disks(start_cluster):
    cluster = start_cluster(2, 3, is_manual=True)
    commit_after_copy(cluster)
    assert cluster.poll_query("INSERT INTO legs VALUES (1, 2), (2, 2)", timeout_s=60)
    start_on_old_disks(cluster)
    leader = wait_until(lambda: next(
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
    cursor = cluster.poll_query(COUNT_BY_SITE, timeout_s=10)
    assert cursor and cursor.fetchone() == (2, 2)


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="BUG-399: the chunks of two earlier imports are not found again")
def test_import_accepts_rows_added_twice_around_similar_rows(start_cluster):
    cluster = start_cluster()
    connection = cluster.connect()
    connection.execute("CREATE TABLE levels (level integer)")
    for digits in ("2212211", "1221221122", "11221221122"):
        result = cluster.import_text("levels", "level\n" + "\n".join(digits), "--chunk-rows", 3)
        assert result.returncode == 0, result.stderr
        assert fetch_value(connection, "SELECT count(*) FROM levels") == len(digits)
