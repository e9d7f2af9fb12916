"""A change feed or archive within its retention limits resumes on any leader."""

import shutil
import subprocess

import pytest

from fault_support import execute_with_retries
from feed_cursors import fetch_cursor, fetch_first_changes
from local_cluster import EXECUTABLE, wait_until
from support import SUCCESS, try_statement


def is_serving(cluster, node):
    return any(status["node"] == node and status["is_serving"] for status in cluster.get_nodes())


def update_archive(cluster, directory):
    """Runs `interlock archive` until it has stored more of the log."""
    def count_bytes():
        return sum(path.stat().st_size for path in directory.glob("site1/*.pages"))

    byte_count = count_bytes()
    with subprocess.Popen([EXECUTABLE, "archive", "--data-dir", cluster.directory,
                           "--output-dir", directory]) as process:
        try:
            wait_until(lambda: process.poll() is not None or count_bytes() > byte_count, 60)
            assert process.poll() is None
        finally:
            process.terminate()


@pytest.mark.parametrize("replaces_disks", [False, True], ids=["control", "replaced_disks"])
def test_readers_resume_after_each_node_restarts(start_cluster, tmp_path, replaces_disks):
    cluster = start_cluster(1, 3,
                            settings=["raft.checkpoint_entries=100", "raft.retained_log_mib=0"])
    connection = cluster.connect(1, 1)
    connection.execute("CREATE TABLE wagons (id integer PRIMARY KEY)")

    def insert_rows(row_ids):
        for row_id in row_ids:
            sql = f"INSERT INTO wagons VALUES ({row_id}) ON CONFLICT DO NOTHING"
            wait_until(lambda: try_statement(connection, sql) == SUCCESS, 60)

    insert_rows(range(400))  # The log loses its start, so an empty node needs a snapshot.
    update_archive(cluster, tmp_path / "archive")
    cursor = fetch_cursor(cluster)
    insert_rows(range(400, 800))
    for node in (1, 2, 3):
        cluster.run_command("kill", site=1, node=node)
        if replaces_disks:
            shutil.rmtree(cluster.directory / f"site1-node{node}")
        cluster.run_command("restart", site=1, node=node)
        wait_until(lambda: is_serving(cluster, node), 60)
    changes = fetch_first_changes(cluster, cursor)
    assert [change["key"] for change in changes] == [{"id": "400"}]
    update_archive(cluster, tmp_path / "archive")


def test_next_leader_knows_a_reader_that_has_its_start_position(start_cluster):
    cluster = start_cluster(1, 3)
    leader = cluster.wait_for_leader(1)
    # A request without a position is the first call of a feed or an archive.
    assert cluster.poll_query("SELECT interlock_call_site(1, 'read_log_page', '', NULL)",
                              node=leader["node"], timeout_s=60)
    cluster.kill_process(leader["pid"])
    wait_until(lambda: not is_serving(cluster, leader["node"]))
    assert execute_with_retries(cluster, "SELECT count(*) FROM interlock_log_readers") == [["1"]]
