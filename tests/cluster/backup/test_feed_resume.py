"""A change feed that resumes at a cursor prints what an uninterrupted one prints."""
from feed_cursors import fetch_cursor, fetch_first_changes
from forced_recovery import force_recovery, is_repaired
from local_cluster import REPOSITORY, wait_until
from log_readers import run_until_exit
from stored_releases import open_data_directories
from support import BY_SITE, fetch_value


def test_feed_has_whole_transaction_whose_decision_was_lost(start_cluster):
    cluster = start_cluster(2, 3, rtt_ms="700:700")
    connection = cluster.connect(1, 1)
    connection.execute(f"CREATE TABLE wagons (site int PRIMARY KEY) {BY_SITE}")
    survivor = cluster.find_node("follower", 2)
    cursor = fetch_cursor(cluster)
    # Site 2 logs the prepare 350 ms before this returns, and the decision 350 ms after.
    connection.execute("INSERT INTO wagons VALUES (1), (2)")
    cluster.kill_process(cluster.pids[2, survivor])
    assert len(fetch_first_changes(cluster, cursor)) == 2
    connection.execute("TABLE wagons")  # Its round trip brings the acknowledgement to site 1.
    force_recovery(cluster, survivor)
    wait_until(lambda: is_repaired(cluster), 60)
    assert fetch_value(connection, "SELECT count(*) FROM wagons") == 2
    assert [change["site"] for change in fetch_first_changes(cluster, cursor)] == [1, 2]


def test_feed_resumes_after_more_changes_than_the_catalog_history_has(start_cluster):
    cluster = start_cluster(settings=["raft.batch_interval_us=50"])
    connection = cluster.connect()
    connection.execute("CREATE TABLE fares (price integer); CREATE SEQUENCE numbers")
    cursor = fetch_cursor(cluster)
    connection.execute("INSERT INTO fares VALUES (5)")
    connection.execute("DROP TABLE fares")
    for _ in range(66_000 // 200):
        connection.execute("ALTER SEQUENCE numbers CYCLE; ALTER SEQUENCE numbers NO CYCLE;" * 100)
    [change] = fetch_first_changes(cluster, cursor)
    assert (change["table"], change["row"]["price"]) == ("fares", "5")


def test_feed_needs_an_initial_scan_after_a_truncation_at_cluster_version_2(start_cluster):
    """`tools/write_release_fixture truncated_feed/0.3.0-e16a5e8` wrote the fixture."""
    fixture = REPOSITORY / "tests" / "fixtures" / "truncated_feed" / "0.3.0-e16a5e8"
    cluster = open_data_directories(start_cluster, fixture)
    cursor = (fixture / "cursor.txt").read_text().strip()
    assert "--initial-scan" in run_until_exit(cluster, "changes", "--cursor", cursor)


def test_feed_prints_no_row_with_names_of_a_later_change(start_cluster):
    """`tools/write_release_fixture renamed_feed/0.3.0-e16a5e8` wrote the fixture."""
    fixture = REPOSITORY / "tests" / "fixtures" / "renamed_feed" / "0.3.0-e16a5e8"
    cluster = open_data_directories(start_cluster, fixture)
    cursor = (fixture / "cursor.txt").read_text().strip()
    assert "--initial-scan" in run_until_exit(cluster, "changes", "--cursor", cursor)


def test_feed_resumes_across_a_change_that_needs_no_history(start_cluster):
    cluster = start_cluster(2, 1)
    connection = cluster.connect()
    connection.execute(f"CREATE TABLE wagons (site int NOT NULL) {BY_SITE}")
    cursor = fetch_cursor(cluster)
    connection.execute("CREATE ROLE clerk")  # It has no history row either.
    connection.execute("INSERT INTO wagons VALUES (1)")
    connection.execute("ALTER TABLE wagons RENAME TO coaches")
    assert [change["table"] for change in fetch_first_changes(cluster, cursor)] == ["wagons"]
