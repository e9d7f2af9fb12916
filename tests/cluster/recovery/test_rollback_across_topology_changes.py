"""Old disks do not serve by a cluster file from before their cluster grew."""

import contextlib
import shutil

import psycopg
import pytest

from local_cluster import erase_position_record, wait_until
from port_reservation import reserve_ports
from region_cluster import run_region_cluster
from support import fetch_value


def wait_for_refusal(cluster, cause):
    def is_refused():
        with contextlib.suppress(psycopg.OperationalError), cluster.connect(1, 1) as connection:
            try:
                row_count = fetch_value(connection, "SELECT count(*) FROM items WHERE site = 1")
            except psycopg.errors.SerializationFailure as error:
                return cause in str(error)
            pytest.fail(f"site 1 serves, with row_count={row_count}")

    wait_until(is_refused, 60)


def test_first_site_waits_for_a_site_that_was_added():
    with reserve_ports(3) as added_port, run_region_cluster([[1]], "none") as cluster:
        first_config_path = shutil.copy(cluster.config_path, cluster.directory / "first.toml")
        cluster.site_count, cluster.regions[2, 1] = 2, 2
        cluster.run_topology("add-site", "--no-wait", "--nodes", f"127.0.0.1:{added_port}")
        cluster.create_node(2, 1)
        cluster.run_topology("wait")
        cluster.insert_items(1)
        cluster.take_snapshots([(1, 1)])
        cluster.insert_items(2)
        cluster.kill_nodes(cluster.regions)
        erase_position_record(cluster.get_data_directory(1, 1))
        cluster.roll_back_disks([(1, 1)])
        cluster.config_path = first_config_path
        cluster.start_node(1, 1)
        wait_for_refusal(cluster, "no other site has accepted")


def test_only_node_does_not_serve_from_before_its_site_had_others():
    with run_region_cluster([[1]], "none") as cluster:
        first_config_path = shutil.copy(cluster.config_path, cluster.directory / "first.toml")
        cluster.take_snapshots([(1, 1)])
        cluster.change_nodes(1, added_regions=[1, 1])
        cluster.insert_items(1)
        cluster.kill_nodes(cluster.regions)
        cluster.roll_back_disks([(1, 1)])
        cluster.config_path = first_config_path
        cluster.start_node(1, 1)
        wait_for_refusal(cluster, "site 1 runs on old disks")
        cluster.config_path = cluster.directory / "cluster.toml"
        cluster.start_nodes([(1, 2), (1, 3)])
        assert cluster.run_query("SELECT id FROM items") == [(1,)]
