"""The data, backups, archives and cursors that each release wrote open whole in this build."""
import datetime
import shutil
from decimal import Decimal

import pytest

from local_cluster import EXECUTABLE, REPOSITORY, wait_until
from log_readers import (follow_changes, restore_cluster, run_archive, run_until_exit,
                         wait_for_archive)
from stored_releases import (PREVIOUS_EXECUTABLE, install_data_directories, open_data_directories,
                             wait_for_latest_version)

FIXTURES = sorted((REPOSITORY / "tests" / "fixtures").glob("*.*.*"))
for_each_release = pytest.mark.parametrize("fixture", FIXTURES, ids=lambda path: path.name)
for_each_archive = pytest.mark.parametrize(
    "fixture", [path for path in FIXTURES if (path / "archive").exists()],
    ids=lambda path: path.name)
READ_BALANCES = "SELECT balance FROM accounts ORDER BY site"
ARCHIVED_TRANSFER_COUNT = 200


def check_queries(cluster, fixture):
    result = cluster.run_client("psql", "-XAtq", "-v", "ON_ERROR_STOP=1", "-f",
                                fixture / "queries.sql")
    assert result.stdout == (fixture / "expected.txt").read_text()
    with cluster.connect(site=2, user="clerk", password="fixture") as connection:
        assert connection.execute("SELECT count(*) FROM slots").fetchone() == (980,)


def check_contents(cluster, fixture):
    check_queries(cluster, fixture)
    cluster.run_client("psql", "-Xc", "CREATE TABLE upgraded (document jsonb)")
    wait_for_latest_version(cluster)


@for_each_release
def test_data_directories_open(start_cluster, fixture):
    check_contents(open_data_directories(start_cluster, fixture), fixture)


@pytest.mark.parametrize("site", [1, 2])
def test_rolling_upgrade_follows_the_one_to_the_previous_release_at_once(start_cluster, site):
    """`site` is upgraded first, while the other runs the previous release on older data."""
    fixture = REPOSITORY / "tests" / "fixtures" / "0.3.0"
    cluster = install_data_directories(start_cluster, fixture)
    cluster.executable = PREVIOUS_EXECUTABLE
    cluster.start()
    cluster.executable = EXECUTABLE
    for upgraded_site in (site, 3 - site):
        cluster.run_command("restart", site=upgraded_site)
        cluster.wait_until_serving()
        check_queries(cluster, fixture)
    check_contents(cluster, fixture)


def test_implicit_sequence_keeps_its_layout_when_its_table_is_partitioned(start_cluster):
    cluster = open_data_directories(start_cluster, FIXTURES[0])
    check_contents(cluster, FIXTURES[0])
    cluster.execute("ALTER TABLE events ADD site integer DEFAULT 1, SET (site_column = 'site')")
    for site in cluster.sites:
        with cluster.connect(site=site) as connection:
            connection.execute("INSERT INTO events (name) SELECT 'x' FROM generate_series(1, 10)")
    assert cluster.execute("SELECT count(*) - count(DISTINCT id) FROM events") == [(0,)]


@for_each_release
def test_backup_restores(start_cluster, fixture):
    cluster = start_cluster(2, 3, rtt_ms="4:8", is_started=False, uses_driver_defaults=True)
    cluster.run_command("up", "--restore", fixture / "backup", "--base-port", cluster.base_port,
                        "--rtt-ms", cluster.rtt_ms)
    check_contents(cluster, fixture)


@for_each_archive
def test_archive_restores_and_is_not_continued_by_the_restored_cluster(start_cluster, fixture,
                                                                       tmp_path):
    cluster, _ = restore_cluster(start_cluster, fixture, "latest")
    check_contents(cluster, fixture)
    assert cluster.execute(READ_BALANCES) == [(-50,), (50,)]
    archive = shutil.copytree(fixture / "archive", tmp_path / "archive")
    assert "another history" in run_until_exit(cluster, "archive", "--output-dir", archive)
    cursor = (fixture / "cursor.txt").read_text().strip()
    assert "Empty the copy" in run_until_exit(cluster, "changes", "--cursor", cursor)


@for_each_archive
def test_archive_restores_whole_transactions_at_earlier_times(start_cluster, fixture):
    _, end_time = restore_cluster(start_cluster, fixture, "latest")
    cluster, _ = restore_cluster(start_cluster, fixture,
                                 end_time - datetime.timedelta(seconds=2.3))
    (debit,), (credit,) = cluster.execute(READ_BALANCES)
    assert 0 < credit == -debit < 50


@for_each_archive
def test_archive_mirrors_and_cursor_continue_after_the_upgrade(start_cluster, fixture, tmp_path):
    cluster = open_data_directories(start_cluster, fixture)
    for name in ("archive", "backup"):
        shutil.copytree(fixture / name, tmp_path / name)
    with run_archive(cluster, tmp_path):
        cluster.execute("UPDATE accounts SET balance = balance * 2")
        wait_for_archive(cluster)
    restored, _ = restore_cluster(start_cluster, tmp_path, "latest")
    assert restored.execute(READ_BALANCES) == [(-100,), (100,)]

    cursor = (fixture / "cursor.txt").read_text().strip()
    with follow_changes(cluster, "--cursor", cursor) as feed:
        balances = {"1": 0, "2": 0}
        for count in range(1, ARCHIVED_TRANSFER_COUNT + 1):
            for change in feed.read_changes():
                site = change["key"]["site"]
                balances[site] = (Decimal(change["row"]["balance"]) if "row" in change
                                  else balances[site] + Decimal(change["deltas"]["balance"]))
            assert balances == {"1": -count * Decimal("0.25"), "2": count * Decimal("0.25")}
        assert [change["row"]["balance"] for change in feed.read_changes()] == ["-100.00", "100.00"]

    wait_until(lambda: cluster.execute("SELECT bool_and(is_ready) FROM interlock_mirrors")[0][0])
