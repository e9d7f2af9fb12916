"""A backup, an archive, a feed or an import never combines the sites of two clusters."""

import subprocess

import pytest

from local_cluster import EXECUTABLE
from servers import run_interlock
from support import BY_SITE, fetch_value


def restore_cluster(start_cluster, backup):
    cluster = start_cluster(2, is_manual=True, is_started=False)
    for site in (1, 2):
        cluster.create_node(site, backup=backup)
    assert cluster.poll_query("INSERT INTO legs VALUES (1, 1), (2, 1)", timeout_s=60)
    return cluster


@pytest.mark.parametrize("is_other_restored", [False, True])
def test_commands_refuse_urls_of_two_clusters(start_cluster, tmp_path, is_other_restored):
    """The cluster was restored from a backup of the other one, or both from the same backup."""
    other_cluster = start_cluster(2)
    other_cluster.connect().execute(f"CREATE TABLE legs (site int, id int) {BY_SITE}")
    run_interlock("backup", "--url", other_cluster.get_url(), "--output-dir", tmp_path / "first")
    if is_other_restored:
        other_cluster = restore_cluster(start_cluster, tmp_path / "first")
    cluster = restore_cluster(start_cluster, tmp_path / "first")

    urls = ["--url", cluster.get_url(1), "--url", other_cluster.get_url(2)]
    for arguments in (["backup", "--output-dir", tmp_path / "second"],
                      ["archive", "--output-dir", tmp_path / "archive"],
                      ["changes", "--initial-scan"]):
        result = subprocess.run([EXECUTABLE, *arguments, *urls], capture_output=True, text=True,
                                timeout=120)
        assert result.returncode != 0 and "different clusters" in result.stderr
        assert result.stdout == ""
    run_interlock("backup", "--url", cluster.get_url(1), "--url", cluster.get_url(2),
                  "--output-dir", tmp_path / "second")


def import_slots(tmp_path, urls):
    path = tmp_path / "slots.csv"
    path.write_text("id\n" + "".join(f"{index}\n" for index in range(1, 401)))
    return run_interlock("import", "--table", "slots", "--chunk-rows", 20, "--jobs", 4, path,
                         *(f"--url={url}" for url in urls), check=False)


@pytest.mark.parametrize("has_progress_table", [False, True])
def test_import_writes_to_one_cluster(start_cluster, tmp_path, has_progress_table):
    clusters = [start_cluster(), start_cluster()]
    for cluster in clusters:
        cluster.connect().execute("CREATE TABLE slots (id serial); CREATE TABLE fees (id integer)")
        if has_progress_table:
            cluster.import_text("fees", "id\n1\n").check_returncode()
    result = import_slots(tmp_path, [cluster.get_url() for cluster in clusters])
    assert fetch_value(clusters[1].connect(), "SELECT count(*) FROM slots") == 0
    # The first cluster's jobs may have taken every chunk before another job started.
    assert result.returncode == 0 or "different clusters" in result.stderr
    import_slots(tmp_path, [clusters[0].get_url()]).check_returncode()
    assert fetch_value(clusters[0].connect(), "SELECT count(*) FROM slots") == 400
    # With no chunk left, only the advance of the sequence uses the second URL.
    import_slots(tmp_path, [cluster.get_url() for cluster in clusters])
    assert fetch_value(clusters[1].connect(), "SELECT nextval('slots_id_seq')") == 1


def test_import_accepts_urls_of_one_cluster(start_cluster, tmp_path):
    cluster = start_cluster(2)
    connection = cluster.connect()
    connection.execute("CREATE TABLE slots (id serial)")
    for _ in range(2):
        result = import_slots(tmp_path, [cluster.get_url(1), cluster.get_url(2)])
        assert result.returncode == 0, result.stderr
        assert fetch_value(connection, "SELECT count(*) FROM slots") == 400
    assert fetch_value(connection, "SELECT count(*) FROM import_progress WHERE line = 0") == 0
