"""A site that is restored to a time between a loss and its repair serves only after that repair."""

import contextlib
import shutil
import subprocess

import psycopg

from local_cluster import REPOSITORY
from port_reservation import reserve_ports
from support import BY_SITE, EXECUTABLE, LocalCluster, fetch_value, run_interlock, wait_until
from test_forced_recovery_repair import create_wagons, force_recovery_after, is_repaired


@contextlib.contextmanager
def run_archiver(cluster, directory):
    """Archives at least until both sites have passed the end of the block."""
    connection = cluster.connect()

    def wait_for_archive():
        start_time = fetch_value(connection, "SELECT now()")
        assert wait_until(lambda: 2 == fetch_value(connection, f"""
            SELECT count(DISTINCT site) FROM interlock_log_readers
            WHERE kind = 'archive' AND lag_ms > idle_ms AND now() - lag_ms * interval '1 ms'
                  > timestamptz '{start_time}' + interval '0.5 s'"""), 120)

    with subprocess.Popen([EXECUTABLE, "archive", "--url", cluster.get_url(), "--output-dir",
                           directory]) as archiver:
        try:
            wait_for_archive()
            yield
            wait_for_archive()
        finally:
            archiver.kill()


def test_restored_site_repairs_before_it_serves(start_cluster, tmp_path):
    cluster, connection = create_wagons(start_cluster)
    connection.execute(f"CREATE TABLE holds (site int NOT NULL, id int) {BY_SITE}")
    connection.execute("CREATE TABLE fares (id int PRIMARY KEY) WITH (replicated = true)")
    archive, backup = tmp_path / "archive", tmp_path / "backup"
    with run_archiver(cluster, archive):
        run_interlock("backup", "--url", cluster.get_url(), "--output-dir", backup)
    with force_recovery_after(cluster, is_lost=True):
        connection.execute("TRUNCATE holds")
        connection.execute("INSERT INTO fares VALUES (1)")
        restore_time = fetch_value(connection, "SELECT now() + interval '0.5 s'").isoformat()
    with run_archiver(cluster, archive):
        pass

    with reserve_ports(7) as base_port:
        restored = LocalCluster(tmp_path / "restored", base_port, 2, 1)

        def try_insert():
            with contextlib.suppress(psycopg.Error), restored.connect(2) as connection:
                return connection.execute("INSERT INTO holds VALUES (2, 9)")

        try:
            restored.run_local("up", "--restore", backup, "--archive", archive, "--to-time",
                               restore_time, "--sites", 2, "--nodes-per-site", 1, "--rtt-ms", "1:1",
                               "--base-port", base_port)
            assert wait_until(try_insert, 120)
            assert wait_until(lambda: is_repaired(restored), 120)
            connection = restored.connect(2)
            assert connection.execute("SELECT DISTINCT id FROM holds").fetchall() == [(9,)]
            assert connection.execute("TABLE fares").fetchall() == [(1,)]
        finally:
            restored.close()


def test_site_restored_from_an_earlier_release_repairs_before_it_serves(create_cluster):
    """`tools/write_release_fixture --old-site 2 lost_truncation/0.3.0` wrote the fixture."""
    fixture = REPOSITORY / "tests" / "fixtures" / "lost_truncation" / "0.3.0"
    cluster = create_cluster(site_count=2, nodes_per_site=1)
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
    cluster.wait_for_leader(2)
    is_inserted = wait_until(try_insert, 5)
    cluster.start()
    assert is_inserted or wait_until(try_insert, 120)

    def try_schema_change():
        with contextlib.suppress(psycopg.Error), cluster.connect(site=2) as connection:
            return connection.execute("COMMENT ON TABLE holds IS 'repaired'")

    assert wait_until(try_schema_change, 120)
    with cluster.connect(site=2) as connection:
        assert connection.execute("SELECT DISTINCT id FROM holds").fetchall() == [(9,)]
