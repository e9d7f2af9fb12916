"""Opens the data directories in tests/fixtures."""
import os
import shutil
import tarfile
from pathlib import Path

from local_cluster import EXECUTABLE, erase_position_record

PREVIOUS_EXECUTABLE = Path(os.environ.get("INTERLOCK_PREVIOUS_EXECUTABLE", EXECUTABLE))


def wait_for_latest_version(cluster):
    """The type xid needs cluster version 5. A node's log may have an earlier run's activation."""
    assert cluster.poll_query("SELECT '1'::xid", node=1, timeout_s=60)


def read_cluster_id(data_directory):
    return (data_directory / "identity").read_text().split("cluster_id=")[1].split()[0]


def install_data_directories(start_cluster, fixture, site_count=2, settings=()):
    """The fixture has no private keys, so it joins a new cluster under that cluster's id."""
    cluster = start_cluster(site_count, rtt_ms="4:8", uses_driver_defaults=True, settings=settings)
    cluster.stop()
    data_directories = [cluster.directory / f"site{site}-node1" for site in cluster.sites]
    cluster_id = read_cluster_id(data_directories[0])
    for directory in data_directories:
        erase_position_record(directory)
        shutil.rmtree(directory)
    with tarfile.open(fixture / "data.tar.xz") as archive:
        archive.extractall(cluster.directory)
    for directory in data_directories:
        identity = (directory / "identity").read_text()
        (directory / "identity").write_text(
            identity.replace(read_cluster_id(directory), cluster_id))
    return cluster


def open_data_directories(start_cluster, fixture):
    cluster = install_data_directories(start_cluster, fixture)
    cluster.start()
    return cluster
