"""A restored site lacks imported rows, and another site still records their chunks."""
import pytest

from log_readers import create_backup
from site_faults import restore_sites
from support import BY_SITE

TEXT = "site,id\n1,1\n2,2\n"


def test_import_does_not_skip_lost_rows(start_cluster, tmp_path):
    cluster = start_cluster(2, rtt_ms="2")
    cluster.execute(f"CREATE TABLE wagons (site integer NOT NULL, id integer) {BY_SITE}")
    create_backup(cluster, tmp_path)
    assert cluster.import_text("wagons", TEXT).returncode == 0
    restore_sites(cluster, tmp_path, 2)
    refusal = cluster.import_text("wagons", TEXT)
    assert refusal.returncode == 1 and "a site has lost commits" in refusal.stderr

    cluster.execute("DELETE FROM wagons")
    for _ in range(2):  # A run that began after the loss can be resumed.
        result = cluster.import_text("wagons", TEXT)
        assert result.returncode == 0, result.stderr
        assert cluster.execute("TABLE wagons ORDER BY id") == [(1, 1), (2, 2)]


def test_statement_of_the_refusal_lets_the_import_resume(start_cluster, tmp_path):
    cluster = start_cluster(2, rtt_ms="2")
    cluster.execute(f"CREATE TABLE wagons (site integer NOT NULL, id integer) {BY_SITE}")
    assert cluster.import_text("wagons", TEXT).returncode == 0
    create_backup(cluster, tmp_path)
    restore_sites(cluster, tmp_path, 2)
    cluster.execute(cluster.import_text("wagons", TEXT).stderr.split("first run: ")[1])
    assert cluster.import_text("wagons", TEXT + "2,3\n").returncode == 0
    assert cluster.execute("TABLE wagons ORDER BY id") == [(1, 1), (2, 2), (2, 3)]


@pytest.mark.xfail(strict=True, reason="the restored site has lost every record of the file")
def test_import_does_not_repeat_surviving_rows(start_cluster, tmp_path):
    cluster = start_cluster(2, rtt_ms="2")
    cluster.execute(f"CREATE TABLE wagons (site integer NOT NULL, id integer) {BY_SITE}")
    create_backup(cluster, tmp_path)
    assert cluster.import_text("wagons", TEXT).returncode == 0
    restore_sites(cluster, tmp_path, 1)  # It has import_progress.
    cluster.import_text("wagons", TEXT)
    assert cluster.execute("SELECT id FROM wagons WHERE site = 2") == [(2,)]
