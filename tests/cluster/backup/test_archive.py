"""An archive stays within one history, restores exactly what it says, and outlasts faults."""
import datetime
import shutil
import time

import pytest

from fault_support import execute_with_retries
from local_cluster import erase_position_record, wait_until
from log_readers import (create_backup, follow_changes, read_clock, restore_cluster, run_archive,
                         run_until_exit, wait_for_archive)
from support import BY_SITE

# The log is truncated as soon as nothing needs it.
SHORT_LOG = ["raft.checkpoint_entries=100", "raft.retained_log_mib=0"]


def create_pair_cluster(start_cluster, **options):
    cluster = start_cluster(**{"site_count": 2, "rtt_ms": "4:8"} | options)
    execute_with_retries(
        cluster, f"CREATE TABLE pairs (site int, id int, PRIMARY KEY (site, id)) {BY_SITE}")
    return cluster


def insert_pairs(cluster, ids):
    for pair_id in ids:
        execute_with_retries(cluster, f"INSERT INTO pairs VALUES (1, {pair_id}), (2, {pair_id}) "
                                      "ON CONFLICT DO NOTHING", site=pair_id % 2 + 1)


def read_pair_ids(cluster):
    rows = execute_with_retries(cluster, "SELECT id, count(*) FROM pairs GROUP BY id ORDER BY id")
    assert all(row_count == "2" for _, row_count in rows)
    return [int(pair_id) for pair_id, _ in rows]


def insert_rows(cluster, site, ids):
    """Commits one transaction for each id, which writes only at `site`."""
    with cluster.connect(site) as connection:
        for row_id in ids:
            connection.execute(f"INSERT INTO pairs VALUES ({site}, {row_id})")


def assert_readers_are_refused(cluster, directory, cursor):
    files = {path: path.read_bytes() for path in directory.glob("archive/site2/*")}
    assert "another history" in run_until_exit(cluster, "changes", "--cursor", cursor)
    errors = run_until_exit(cluster, "archive", "--output-dir", directory / "archive")
    assert "another history" in errors and "Start a new archive" in errors
    assert files == {path: path.read_bytes() for path in directory.glob("archive/site2/*")}


def test_restored_and_other_clusters_refuse_the_readers(start_cluster, tmp_path):
    cluster = create_pair_cluster(start_cluster)
    with run_archive(cluster, tmp_path), follow_changes(cluster) as feed:
        create_backup(cluster, tmp_path)
        insert_pairs(cluster, range(3))
        wait_for_archive(cluster)
    restored, _ = restore_cluster(start_cluster, tmp_path, "latest")
    for other in (restored, create_pair_cluster(start_cluster)):
        insert_pairs(other, range(10, 30))
        assert_readers_are_refused(other, tmp_path, feed.cursor)

    # One site's files from the restored cluster, which has the same backup, do not fit either.
    (tmp_path / "later").mkdir()
    with run_archive(restored, tmp_path / "later"):
        wait_for_archive(restored)
    shutil.rmtree(tmp_path / "archive" / "site2")
    shutil.copytree(tmp_path / "later" / "archive" / "site2", tmp_path / "archive" / "site2")
    with pytest.raises(RuntimeError, match="another history of site 2"):
        restore_cluster(start_cluster, tmp_path, "latest")


def test_cluster_on_old_disks_refuses_the_readers(start_cluster, tmp_path):
    """Both histories have the same ids and terms, and the second has the longer log."""
    cluster = create_pair_cluster(start_cluster)
    cluster.stop()
    data_directories = [cluster.directory / f"site{site}-node1" for site in cluster.sites]
    for directory in data_directories:
        shutil.copytree(directory, tmp_path / directory.name)
    cluster.start()
    with run_archive(cluster, tmp_path), follow_changes(cluster) as feed:
        insert_pairs(cluster, range(3))
        for _ in range(3):
            feed.read_changes()
        wait_for_archive(cluster)
    cluster.stop()
    for directory in data_directories:
        erase_position_record(directory)
        shutil.rmtree(directory)
        shutil.move(tmp_path / directory.name, directory)
    cluster.start()
    for site in cluster.sites:
        insert_rows(cluster, site, range(100, 400))
    assert_readers_are_refused(cluster, tmp_path, feed.cursor)


def test_restore_has_exactly_the_commits_before_the_time(start_cluster, tmp_path):
    """The archiver receives all of them long after that time."""
    cluster = create_pair_cluster(start_cluster)
    with run_archive(cluster, tmp_path):
        create_backup(cluster, tmp_path)
    times = []
    for pair_id in range(4):
        insert_pairs(cluster, [pair_id])
        times.append(read_clock())
    with run_archive(cluster, tmp_path):
        wait_for_archive(cluster)
    cluster.stop()
    for pair_id in (1, 2):
        restored, printed_time = restore_cluster(start_cluster, tmp_path, times[pair_id])
        assert (read_pair_ids(restored), printed_time) == (list(range(pair_id + 1)), times[pair_id])
    with pytest.raises(RuntimeError, match="ends at"):
        restore_cluster(start_cluster, tmp_path, read_clock() + datetime.timedelta(seconds=1))


def test_printed_time_precedes_a_commit_that_a_restarted_site_has_not_closed(start_cluster,
                                                                             tmp_path):
    """The logical clock of site 2 omits its downtime until it hears site 1."""
    cluster = create_pair_cluster(start_cluster)
    with run_archive(cluster, tmp_path):
        create_backup(cluster, tmp_path)
        insert_pairs(cluster, [1])
        wait_for_archive(cluster)
        cluster.run_command("partition", site=2)
        cluster.run_command("kill", site=2)
        time.sleep(10)
        insert_rows(cluster, 1, [2])
        commit_time = read_clock()
        cluster.run_command("restart", site=2)
        for site in cluster.sites:
            wait_for_archive(cluster, [site])
    restored, printed_time = restore_cluster(start_cluster, tmp_path, "latest")
    has_commit = restored.execute("SELECT count(*) FROM pairs WHERE id = 2") == [(1,)]
    assert has_commit == (printed_time > commit_time)


def test_restore_of_latest_names_the_site_whose_archive_ends_early(start_cluster, tmp_path):
    cluster = create_pair_cluster(start_cluster)
    with run_archive(cluster, tmp_path):
        wait_for_archive(cluster)
    shutil.copytree(tmp_path / "archive" / "site2", tmp_path / "early")
    early_manifest = (tmp_path / "archive" / "archive.json").read_text()
    insert_pairs(cluster, [1])
    with run_archive(cluster, tmp_path):
        create_backup(cluster, tmp_path)
        wait_for_archive(cluster)
    shutil.rmtree(tmp_path / "archive" / "site2")
    shutil.move(tmp_path / "early", tmp_path / "archive" / "site2")
    (tmp_path / "archive" / "archive.json").write_text(early_manifest)
    with pytest.raises(RuntimeError, match="of site 2 ends before the backup of site 1"):
        restore_cluster(start_cluster, tmp_path, "latest")


def test_damage_is_refused_and_an_interrupted_write_is_not(start_cluster, tmp_path):
    cluster = create_pair_cluster(start_cluster)
    with run_archive(cluster, tmp_path):
        create_backup(cluster, tmp_path)
        insert_pairs(cluster, range(5))
        for _ in range(2):
            wait_for_archive(cluster)
    cluster.stop()
    path, = tmp_path.glob("archive/site2/*.pages")
    content, page_offsets = path.read_bytes(), [0]
    while (offset := page_offsets[-1]) < len(content):
        page_offsets.append(offset + 4 + int.from_bytes(content[offset:offset + 4], "little"))
    content = content[:page_offsets[-2]]  # The archiver may have been killed in its last write.
    middle, last = page_offsets[len(page_offsets) // 2 - 1], page_offsets[-3]

    def flip_bit(offset):
        return content[:offset] + bytes([content[offset] ^ 1]) + content[offset + 1:]
    for damaged in [*map(flip_bit, (middle, middle + 3, middle + 20, last, last + 3, last + 20)),
                    content[:middle] + bytes(16) + content[middle + 16:]]:
        path.write_bytes(damaged)
        with pytest.raises(RuntimeError, match="is corrupt at byte"):
            restore_cluster(start_cluster, tmp_path, "latest")
    for tail in (content[last:last + 21], content[last:last + 21] + bytes(4096)):
        path.write_bytes(content + tail)
        assert read_pair_ids(restore_cluster(start_cluster, tmp_path, "latest")[0]) == [*range(5)]


def test_every_replica_keeps_the_log_for_stopped_readers(start_cluster, tmp_path):
    cluster = create_pair_cluster(start_cluster, nodes_per_site=3, settings=SHORT_LOG)
    cluster.wait_until_serving()
    with run_archive(cluster, tmp_path), follow_changes(cluster) as feed:
        create_backup(cluster, tmp_path)
    insert_rows(cluster, 2, range(400))
    leader = cluster.wait_for_leader(2)["node"]
    cluster.run_command("restart", site=2, node=leader)
    assert cluster.wait_for_leader(2)["node"] != leader
    assert execute_with_retries(
        cluster, "SELECT kind, retained_entries > 400 FROM interlock_log_readers WHERE site = 2 "
                 "ORDER BY kind", site=2) == [["archive", "t"], ["backup", "f"], ["changes", "t"]]
    with run_archive(cluster, tmp_path), follow_changes(cluster, "--cursor", feed.cursor) as feed:
        assert [int(feed.read_changes()[0]["row"]["id"]) for _ in range(400)] == [*range(400)]
        wait_for_archive(cluster)
    assert cluster.execute("SELECT count(*) FROM interlock_log_readers WHERE site = 1") == [(3,)]
    restored, _ = restore_cluster(start_cluster, tmp_path, "latest")
    assert restored.execute("SELECT count(*) FROM pairs") == [(400,)]


@pytest.mark.parametrize("is_dropped", [False, True], ids=["over_the_limit", "dropped"])
def test_reader_that_fell_behind_is_told_so(start_cluster, is_dropped):
    cluster = create_pair_cluster(
        start_cluster, settings=SHORT_LOG + ([] if is_dropped else ["raft.reader_log_mib=0"]))
    with follow_changes(cluster) as feed:
        pass
    if is_dropped:
        (reader_id,), = wait_until(lambda: cluster.execute(
            "SELECT reader_id FROM interlock_log_readers GROUP BY 1 HAVING min(idle_ms) > 500"))
        assert cluster.execute("SELECT interlock_drop_log_reader(%s)", [reader_id]) == [(2,)]
    # A checkpoint is written in the background, and the next starts only after it.
    insert_rows(cluster, 1, range(400))
    create_backup(cluster, cluster.directory)
    assert "fell too far behind" in run_until_exit(cluster, "changes", "--cursor", feed.cursor)


def test_readers_leave_a_paused_node(start_cluster, tmp_path):
    cluster = start_cluster(1, 3)
    nodes = cluster.get_nodes(1)
    parameters = cluster.get_connection_parameters() | {
        "host": ",".join(node["host"] for node in nodes),
        "port": ",".join(str(node["sql_port"]) for node in nodes), "sslmode": "require"}
    url = " ".join(f"{key}={value}" for key, value in parameters.items())
    with (run_archive(cluster, tmp_path, "--url", url),
          follow_changes(cluster, "--url", url) as feed):
        cluster.run_command("pause", site=1, node=nodes[0]["node"])
        execute_with_retries(cluster, "CREATE TABLE items (id int)")
        assert feed.read_changes()[0]["table"] == "items"
        wait_for_archive(cluster)


def test_archive_and_stopped_feed_continue_after_their_site_moves(start_cluster, tmp_path):
    cluster = create_pair_cluster(start_cluster, settings=SHORT_LOG)
    with follow_changes(cluster) as feed:
        insert_pairs(cluster, [0])
        feed.read_changes()
    with run_archive(cluster, tmp_path):
        create_backup(cluster, tmp_path)
        insert_rows(cluster, 2, range(1, 301))
        cluster.add_nodes(2, replaced_nodes=[1])
        insert_rows(cluster, 1, range(1, 301))
        wait_for_archive(cluster)
    with follow_changes(cluster, "--cursor", feed.cursor) as resumed_feed:
        changes = [resumed_feed.read_changes() for _ in range(600)]
    assert len({str(change) for change in changes}) == 600
    restored, _ = restore_cluster(start_cluster, tmp_path, "latest")
    assert read_pair_ids(restored) == list(range(301))
