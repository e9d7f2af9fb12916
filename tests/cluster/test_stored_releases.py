"""The data and the backups that each release wrote open whole in this build."""
import shutil
import tarfile

import pytest

from local_cluster import REPOSITORY, wait_until

pytestmark = pytest.mark.parametrize(
    "fixture", sorted((REPOSITORY / "tests" / "fixtures").glob("*.*.*")),
    ids=lambda path: path.name)


def check_contents(cluster, fixture):
    result = cluster.run_client("psql", "-XAtq", "-v", "ON_ERROR_STOP=1", "-f",
                                fixture / "queries.sql")
    assert result.stdout == (fixture / "expected.txt").read_text()
    with cluster.connect(site=2, user="clerk", password="fixture") as connection:
        assert connection.execute("SELECT count(*) FROM slots").fetchone() == (980,)
    cluster.run_client("psql", "-Xc", "CREATE TABLE upgraded (document jsonb)")
    wait_until(lambda: "cluster version 3 is active"
               in (cluster.directory / "site1-node1.log").read_text())


def read_cluster_id(data_directory):
    return (data_directory / "identity").read_text().split("cluster_id=")[1].split()[0]


def test_data_directories_open(create_cluster, fixture):
    """The fixture has no private keys, so it joins a new cluster under that cluster's id."""
    cluster = create_cluster(site_count=2, nodes_per_site=1)
    cluster.stop()
    data_directories = [cluster.directory / f"site{site}-node1" for site in cluster.sites]
    cluster_id = read_cluster_id(data_directories[0])
    for directory in data_directories:
        shutil.rmtree(directory)
    with tarfile.open(fixture / "data.tar.xz") as archive:
        archive.extractall(cluster.directory)
    for directory in data_directories:
        identity = (directory / "identity").read_text()
        (directory / "identity").write_text(
            identity.replace(read_cluster_id(directory), cluster_id))
    cluster.start()
    check_contents(cluster, fixture)


def test_backup_restores(create_cluster, fixture):
    cluster = create_cluster(site_count=2, start=False)
    cluster.run_command("up", "--restore", fixture / "backup", "--base-port", cluster.base_port,
                        "--rtt-ms", cluster.rtt_ms)
    check_contents(cluster, fixture)
