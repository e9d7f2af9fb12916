"""A backup, an archive or a feed never combines the sites of two clusters."""

import subprocess

import pytest

from support import BY_SITE, EXECUTABLE, run_interlock


def restore_cluster(start_cluster, backup):
    cluster = start_cluster(2, is_manual=True, is_bootstrapped=False)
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
