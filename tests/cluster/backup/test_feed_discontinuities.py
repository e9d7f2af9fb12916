"""A feed exits with the remedy where it cannot continue without a gap, and only there."""
import json
import subprocess

import pytest
from psycopg.conninfo import make_conninfo

from fault_support import run_process
from local_cluster import poll_until
from log_readers import follow_changes, make_command, run_until_exit
from support import BY_SITE, start_call

CREATE_FARES = "CREATE TABLE fares (id integer PRIMARY KEY); INSERT INTO fares VALUES (1)"


def run_feed(cluster, *options):
    return run_process(make_command(cluster, "changes", *options), stdout=subprocess.PIPE,
                       stderr=subprocess.PIPE, text=True)


def test_feed_ends_when_its_database_is_replaced(start_cluster):
    cluster = start_cluster(2)
    cluster.execute("CREATE DATABASE staging")
    url = make_conninfo(cluster.get_url(), dbname="staging")
    with run_feed(cluster, "--url", url) as feed:
        cursor = json.loads(feed.stdout.readline())["cursor"]
        cluster.execute("DROP DATABASE staging WITH (FORCE)")
        cluster.execute("CREATE DATABASE staging")
        cluster.connect(dbname="staging").execute(CREATE_FARES)
        _, errors = feed.communicate(timeout=60)
    assert feed.returncode == 1 and "it was dropped" in errors and "--initial-scan" in errors
    assert "--cursor is of the database" in run_until_exit(cluster, "changes", "--url", url,
                                                           "--cursor", cursor)


def test_cursor_of_another_database_is_refused(start_cluster):
    cluster = start_cluster()
    cluster.execute("CREATE DATABASE staging")
    with follow_changes(cluster) as feed:
        assert "--cursor is of the database" in run_until_exit(
            cluster, "changes", "--database=staging", "--cursor", feed.cursor)


@pytest.mark.parametrize("site", [2, 3])
def test_feed_names_the_remedy_after_a_forced_removal(start_cluster, site):
    cluster = start_cluster(3)
    with run_feed(cluster) as feed:
        feed.stdout.readline()
        cluster.run_command("kill", site=site)
        cluster.remove_site(site, "--force")
        _, errors = feed.communicate(timeout=60)
    assert f"site {site} was removed before" in errors and "--initial-scan" in errors


def test_recent_cursor_resumes_across_a_retirement(start_cluster):
    """The consumer stalls for a third of the minute for which a feed keeps the log, then fails."""
    cluster = start_cluster(3)
    cluster.execute(f"CREATE TABLE orders (site integer PRIMARY KEY) {BY_SITE}")
    with follow_changes(cluster) as feed:
        cluster.execute("INSERT INTO orders VALUES (1)")
        removal = start_call(cluster.remove_site, 3)
        assert not poll_until(removal.done, 20)
    with follow_changes(cluster, "--cursor", feed.cursor) as feed:
        assert [change["key"] for change in feed.read_changes()] == [{"site": "1"}]
        removal.result()
