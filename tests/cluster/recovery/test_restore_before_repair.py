"""A site that is restored to a time between a loss and its repair serves only after that repair."""

import contextlib
import shutil
import subprocess
import time
from datetime import datetime, timezone

import psycopg

from forced_recovery import (commit_statement, count_fares, create_fares, create_wagons,
                             force_recovery_after, is_repaired, replace_with_old_disks,
                             wait_for_recovery_status, wait_until_repaired)
from local_cluster import EXECUTABLE, REPOSITORY, wait_until
from servers import run_cluster, run_interlock
from support import BY_SITE, fetch_value


@contextlib.contextmanager
def run_archiver(cluster, directory):
    """Archives at least until both sites have passed the end of the block."""
    connection = cluster.connect(1, 1)

    def wait_for_archive():
        start_time = fetch_value(connection, "SELECT now()")
        wait_until(lambda: 2 == fetch_value(connection, f"""
            SELECT count(DISTINCT site) FROM interlock_log_readers
            WHERE kind = 'archive' AND lag_ms > idle_ms AND now() - lag_ms * interval '1 ms'
                  > timestamptz '{start_time}' + interval '0.5 s'"""), 120)

    with subprocess.Popen([EXECUTABLE, "archive", "--url", cluster.get_url(1, 1), "--output-dir",
                           directory]) as archiver:
        try:
            wait_for_archive()
            yield
            wait_for_archive()
        finally:
            archiver.kill()


@contextlib.contextmanager
def restore_cluster(directory, restore_time):
    """Yields two sites that are restored from "backup" and "archive" in `directory`."""
    with run_cluster(2, is_started=False) as restored:
        restored.run_command("up", "--restore", directory / "backup", "--archive",
                             directory / "archive", "--to-time", restore_time, "--sites", 2,
                             "--nodes-per-site", 1, "--rtt-ms", "1:1", "--base-port",
                             restored.base_port)
        yield restored


def test_restored_site_repairs_before_it_serves(start_cluster, tmp_path):
    cluster, connection = create_wagons(start_cluster)
    connection.execute(f"CREATE TABLE holds (site int NOT NULL, id int) {BY_SITE}")
    connection.execute("CREATE TABLE fares (id int PRIMARY KEY) WITH (replicated = true)")
    archive, backup = tmp_path / "archive", tmp_path / "backup"
    with run_archiver(cluster, archive):
        run_interlock("backup", "--url", cluster.get_url(1, 1), "--output-dir", backup)
    with force_recovery_after(cluster, is_lost=True):
        connection.execute("TRUNCATE holds")
        connection.execute("INSERT INTO fares VALUES (1)")
        restore_time = fetch_value(connection, "SELECT now() + interval '0.5 s'").isoformat()
    with run_archiver(cluster, archive):
        pass

    with restore_cluster(tmp_path, restore_time) as restored:
        def try_insert():
            with contextlib.suppress(psycopg.Error), restored.connect(2) as connection:
                return connection.execute("INSERT INTO holds VALUES (2, 9)")

        wait_until(try_insert, 120)
        wait_until(lambda: is_repaired(restored), 120)
        connection = restored.connect(2)
        assert connection.execute("SELECT DISTINCT id FROM holds").fetchall() == [(9,)]
        assert connection.execute("TABLE fares").fetchall() == [(1,)]


def is_awaiting_repair(cluster, site):
    try:
        with cluster.connect(site) as connection:
            connection.execute(f"INSERT INTO wagons VALUES ({site})")
    except psycopg.Error as error:
        return "is recovering from the loss" in str(error)
    return False


@contextlib.contextmanager
def restore_before_repair_of_all_sites(start_cluster, directory):
    """Site 2 loses an INSERT into a replicated table, and both sites are forced to recover. Yields
    a cluster that is restored to a time before their repair, once both of its sites serve."""
    cluster, connection = create_fares(start_cluster, 2)
    with run_archiver(cluster, directory / "archive"):
        run_interlock("backup", "--url", cluster.get_url(), "--output-dir", directory / "backup")
    with replace_with_old_disks(cluster, [2]):
        connection = cluster.connect(1)
        commit_statement(connection, "INSERT INTO fares VALUES (1) ON CONFLICT DO NOTHING")
        commit_statement(connection, "SELECT FROM fares FOR UPDATE")
        cluster.run_command("kill", site=2)
        cluster.run_command("restart", "--force-recovery", site=1)
        # Site 1 refuses clients once it has awaited its repair for 5 s.
        wait_until(lambda: is_awaiting_repair(cluster, 1), 120)
        restore_time = datetime.now(timezone.utc).isoformat()
        time.sleep(1)  # The repair follows restore_time.
    assert count_fares(cluster, 2) == [1, 1]
    with run_archiver(cluster, directory / "archive"):
        pass
    with restore_cluster(directory, restore_time) as restored:
        for site in (1, 2):
            wait_until_repaired(restored, site)
        yield restored


def test_copies_are_equal_after_a_restore_of_forced_sites(start_cluster, tmp_path):
    with restore_before_repair_of_all_sites(start_cluster, tmp_path) as restored:
        assert count_fares(restored, 2) == [1, 1]


def test_site_restored_from_an_earlier_release_repairs_before_it_serves(start_cluster):
    """`tools/write_release_fixture --old-site 2 lost_truncation/0.3.0` wrote the fixture."""
    fixture = REPOSITORY / "tests" / "fixtures" / "lost_truncation" / "0.3.0"
    cluster = start_cluster(2, rtt_ms="4:8", uses_driver_defaults=True,
                            settings=["node.require_acceptance=false"])
    cluster.stop()
    for site in cluster.sites:
        data_directory = cluster.directory / f"site{site}-node1"
        shutil.rmtree(data_directory)
        run_interlock("restore", "--backup", fixture / "backup", "--archive", fixture / "archive",
                      "--to-time", (fixture / "restore_time.txt").read_text().strip(),
                      "--config", cluster.directory / "cluster.toml", "--site", site, "--node", 1,
                      "--data-dir", data_directory)

    def try_insert():
        with contextlib.suppress(psycopg.Error), cluster.connect(site=2) as connection:
            return connection.execute("INSERT INTO holds VALUES (2, 9)")

    cluster.run_command("restart", site=2)
    wait_for_recovery_status(cluster, 2, "waiting for")
    assert not try_insert()
    cluster.start()
    wait_until(try_insert, 120)

    def try_schema_change():
        with contextlib.suppress(psycopg.Error), cluster.connect(site=2) as connection:
            return connection.execute("COMMENT ON TABLE holds IS 'repaired'")

    wait_until(try_schema_change, 120)
    with cluster.connect(site=2) as connection:
        assert connection.execute("SELECT DISTINCT id FROM holds").fetchall() == [(9,)]
