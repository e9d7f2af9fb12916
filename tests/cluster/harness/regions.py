"""Helpers for the tests of a region's loss."""
import shutil

from fault_support import execute_with_retries
from local_cluster import wait_until


def read_survival(cluster, columns="region, is_protected", site=1):
    return execute_with_retries(
        cluster, f"SELECT {columns} FROM interlock_survival ORDER BY site", site)


def wait_for_protection(cluster, regions):
    """Waits until each site is protected, and serves in its element of `regions`."""
    wait_until(lambda: read_survival(cluster) == [[str(region), "t"] for region in regions])


def list_regions(cluster, site):
    return sorted(node["region"] for node in cluster.get_nodes(site))


def wait_for_takeover(cluster, site, lost_region):
    return wait_until(lambda: [node for node in cluster.get_nodes(site) if node["is_serving"]
                               and node["role"] == "leader" and node["region"] != lost_region])[0]


def destroy_region(cluster, region):
    cluster.run_command("kill", f"--region={region}")
    for node in cluster.get_region_nodes(region):
        shutil.rmtree(node["data_dir"])
