"""A change feed within its retention limits resumes on any leader."""

import shutil

import pytest

from support import SUCCESS, try_statement, wait_until
from test_feed_resume import fetch_cursor, fetch_first_changes


def is_serving(cluster, node):
    return any(status["node"] == node and status["is_serving"] for status in cluster.list_nodes())


@pytest.mark.parametrize("replaces_disks", [
    False,
    pytest.param(True, marks=pytest.mark.xfail(
        strict=True, raises=pytest.fail.Exception,
        reason="BUG-73: a node that was rebuilt from a snapshot lacks the log that a feed needs")),
], ids=["control", "replaced_disks"])
def test_feed_resumes_after_each_node_restarts(start_cluster, replaces_disks):
    cluster = start_cluster(1, 3,
                            settings=["raft.checkpoint_entries=100", "raft.retained_log_mib=0"])
    connection = cluster.connect()
    connection.execute("CREATE TABLE wagons (id integer PRIMARY KEY)")

    def insert_rows(row_ids):
        for row_id in row_ids:
            sql = f"INSERT INTO wagons VALUES ({row_id}) ON CONFLICT DO NOTHING"
            assert wait_until(lambda: try_statement(connection, sql) == SUCCESS, 60)

    insert_rows(range(400))  # The log loses its start, so an empty node needs a snapshot.
    cursor = fetch_cursor(cluster)
    insert_rows(range(400, 800))
    for node in (1, 2, 3):
        cluster.run_local("kill", "--site", 1, "--node", node)
        if replaces_disks:
            shutil.rmtree(cluster.directory / f"site1-node{node}")
        cluster.run_local("restart", "--site", 1, "--node", node)
        assert wait_until(lambda: is_serving(cluster, node), 60)
    changes = fetch_first_changes(cluster, cursor)
    if not changes:
        pytest.fail("the feed ended without a change")
    assert [change["key"] for change in changes] == [{"id": "400"}]
