"""Regions decide the delays, partitions and failures of a local cluster."""
import re
import shutil

import pytest

from fault_support import execute_with_retries
from local_cluster import wait_until


def list_unreachable_sites(cluster, site):
    sql = f"SELECT unreachable_sites FROM interlock_sites WHERE site = {site}"
    return [row[0] for row in execute_with_retries(cluster, sql, site)]


def place_site(cluster, site, region):
    """Edits the cluster file of a stopped cluster."""
    path = cluster.directory / "cluster.toml"
    sections = path.read_text().split("[[sites]]")
    sections[site] = re.sub(r"node = \d+,", rf"\g<0> region = {region},", sections[site])
    path.write_text("[[sites]]".join(sections))


def test_commands_act_on_every_node_of_a_region(start_cluster):
    cluster = start_cluster(3, 1)
    assert [node["region"] for node in cluster.get_nodes()] == [1, 2, 3]
    cluster.stop()
    place_site(cluster, 3, region=2)
    cluster.start()
    assert [node["region"] for node in cluster.get_nodes()] == [1, 2, 2]

    def list_roles():
        return [node["role"] for node in cluster.get_nodes()]

    cluster.run_command("pause", "--region=2")
    wait_until(lambda: list_roles() == ["leader", "paused", "paused"])
    cluster.run_command("resume", "--region=2")
    cluster.run_command("kill", "--region=2")
    assert list_roles() == ["leader", "stopped", "stopped"]
    cluster.run_command("restart", "--region=2")
    cluster.wait_until_serving()

    cluster.run_command("partition", "--region=2")
    assert [node["is_partitioned"] for node in cluster.get_nodes()] == [False, True, True]
    wait_until(lambda: list_unreachable_sites(cluster, 1) == ["2,3"])
    wait_until(lambda: list_unreachable_sites(cluster, 2) == ["1"])
    cluster.run_command("heal")
    cluster.run_command("partition", site=3)
    wait_until(lambda: list_unreachable_sites(cluster, 2) == ["3"])

    # Sites of one region need no proxy.
    cluster.run_command("heal")
    cluster.kill_process(cluster.get_status()["proxy_pid"])
    wait_until(lambda: list_unreachable_sites(cluster, 2) == ["1"])

    for arguments, message in [(["--region=3"], "no node in region 3"),
                               (["--region=2", "--site=1"], "Exactly 1 option"),
                               (["--region=2", "--node=1"], "requires --site"),
                               ([], "Exactly 1 option")]:
        with pytest.raises(RuntimeError, match=message):
            cluster.run_command("kill", *arguments)


def test_destroyed_region_starts_empty_and_does_not_serve(start_cluster):
    cluster = start_cluster(2, 3)
    cluster.run_command("kill", "--region=2")
    for node in cluster.get_nodes(2):
        shutil.rmtree(node["data_dir"])
    cluster.run_command("restart", "--region=2")
    wait_until(lambda: "recovery is blocked" in cluster.read_log(2, 1))
    assert [(node["role"], node["is_serving"]) for node in cluster.get_nodes(2)] == [
        ("recovering", False)] * 3
