"""A feed that starts between a forced recovery and its repair copies every row."""

import json
import subprocess

import pytest

from forced_recovery import commit_statement, replace_with_old_disks
from local_cluster import EXECUTABLE, wait_until
from support import BY_SITE

LOCK_ALL = "SELECT FROM legs FOR UPDATE"


def read_copied_ids(feed_path):
    """Returns the ids that a copy of `legs` has after the complete lines of `feed_path`."""
    ids = set()
    for line in feed_path.read_text().split("\n")[:-1]:
        for change in json.loads(line).get("changes", []):
            if change.get("table") != "legs":
                continue
            if change["operation"] == "upsert":
                ids.add(int(change["key"]["id"]))
            elif change["operation"] == "delete":
                ids.discard(int(change["key"]["id"]))
            elif change["operation"] in ("truncate", "drop"):
                ids.clear()
    return ids


@pytest.mark.parametrize("change", ["ALTER TABLE legs ALTER weight TYPE numeric(8, 2)",
                                    "TRUNCATE legs"], ids=["rewrite", "truncation"])
def test_initial_scan_before_repair_has_every_row(start_cluster, tmp_path, change):
    """Site 1 loses `change`. The feed starts while the repair needs site 3, which is down."""
    cluster = start_cluster(3, rtt_ms="100:100")
    connection = cluster.connect(3)
    commit_statement(
        connection,
        f"CREATE TABLE legs (site int, id int, weight int, PRIMARY KEY (site, id)) {BY_SITE}")
    commit_statement(connection, "INSERT INTO legs VALUES (1, 1, 1), (2, 2, 2), (3, 3, 3)")
    commit_statement(connection, LOCK_ALL)
    with replace_with_old_disks(cluster, [1]):
        for sql in (LOCK_ALL, change, "INSERT INTO legs VALUES (3, 4, 4)", LOCK_ALL):
            commit_statement(connection, sql)
        cluster.run_command("kill", site=3)

    urls = [argument for site in (1, 2, 3) for argument in ("--url", cluster.get_url(site))]
    feed_path = tmp_path / "feed"
    with feed_path.open("w") as output:
        feed = subprocess.Popen([EXECUTABLE, "changes", "--initial-scan", *urls], stdout=output)
    try:
        cluster.run_command("restart", site=3)
        connection = cluster.connect(1)
        commit_statement(connection, LOCK_ALL)
        wait_until(lambda: '"cursor"' in feed_path.read_text(), 120)
        commit_statement(connection, "INSERT INTO legs VALUES (1, 9, 9)")
        wait_until(lambda: 9 in read_copied_ids(feed_path), 120)
        rows = connection.execute("SELECT id FROM legs")
        assert read_copied_ids(feed_path) == {row_id for row_id, in rows}
    finally:
        feed.kill()
        feed.wait()
