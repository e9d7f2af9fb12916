"""A running local cluster gains and loses sites."""
import psycopg
import pytest

from fault_support import execute_with_retries
from http_client import fetch_path, fetch_status, get_credentials
from local_cluster import wait_until
from topology_support import (REMOVED_EXIT_STATUS, ROW_COUNT, copy_node, count_items, create_items,
                              get_config_path, insert_items, run_interlock)


def wait_for_mirrors(cluster):
    expected = [[str(site), str(source)]
                for site in cluster.sites for source in cluster.sites if site != source]
    wait_until(lambda: expected == execute_with_retries(
        cluster, "SELECT site, source_site FROM interlock_mirrors WHERE is_ready ORDER BY 1, 2"))


def test_new_site_has_mirrors_and_is_mirrored_until_it_retires(create_cluster):
    cluster = create_cluster(site_count=2, nodes_per_site=1)
    create_items(cluster, cluster.sites, ", mirrored = true")
    assert cluster.add_site(3) == 3
    insert_items(cluster, 3)
    wait_for_mirrors(cluster)
    for site, source_site in ((1, 3), (3, 1), (3, 2)):
        query = f"SELECT count(*) FROM items WHERE site = {source_site}"
        with cluster.connect(site) as connection:
            connection.execute("SET interlock.max_staleness = '1h'")
            wait_until(lambda: connection.execute(query).fetchone() == (ROW_COUNT,))
            cluster.run_command("partition", site=3)
            assert connection.execute(query).fetchone() == (ROW_COUNT,)
            cluster.start()

    with pytest.raises(RuntimeError, match="items"):
        cluster.remove_site(3)
    execute_with_retries(cluster, "UPDATE items SET site = 1, id = -id WHERE site = 3")
    mirror_directory = cluster.directory / "site2-node1" / "mirrors" / "site-3"
    assert mirror_directory.exists()
    cluster.remove_site(3)
    wait_for_mirrors(cluster)
    wait_until(lambda: not mirror_directory.exists())
    assert count_items(cluster, site=2) == 3 * ROW_COUNT


def test_retired_site_that_returns_with_its_old_disk_exits(create_cluster):
    cluster = create_cluster(site_count=2, nodes_per_site=1)
    create_items(cluster, cluster.sites)
    options = copy_node(cluster, 2, 1)
    cluster.start()
    execute_with_retries(cluster, "DELETE FROM items WHERE site = 2")
    cluster.remove_site(2)
    for config_option in (options[0], f"--config={get_config_path(cluster)}"):
        assert "site 2 is retired" in run_interlock("node", config_option, *options[1:],
                                                    exit_status=REMOVED_EXIT_STATUS)
    assert count_items(cluster) == ROW_COUNT
    with pytest.raises(psycopg.errors.CheckViolation):
        cluster.execute("INSERT INTO items VALUES (2, 1, 0)")


def test_commands_and_monitoring_work_without_site_1(create_cluster, tmp_path):
    cluster = create_cluster(site_count=2, nodes_per_site=1)
    create_items(cluster, [2])
    cluster.add_site()
    cluster.remove_site(1)
    assert cluster.sites == [2, 3]

    node = cluster.wait_for_leader(2)
    status = fetch_status(cluster, node)
    assert [(site["site"], site["state"]) for site in status["sites"]] == [
        (2, "active"), (3, "active")]
    assert f'interlock_topology_epoch{{site="2",node="1"}} {status["node"]["epoch"]}\n' in (
        fetch_path(cluster, node, "/metrics", get_credentials(cluster))[1])
    with cluster.connect(3) as connection:
        assert cluster.execute("SELECT site FROM pg_stat_activity WHERE pid = %s",
                               [connection.info.backend_pid], site=2) == [(3,)]

    cluster.stop()
    cluster.base_port = cluster.reserve_node_ports(3)
    cluster.start()
    config_option = f"--config={get_config_path(cluster)}"
    for table in (cluster.run_command("status"), run_interlock("status", config_option)):
        assert [line.split()[0] for line in table.splitlines()] == ["site", "2", "3"]
    for command in ("kill", "restart", "partition"):
        with pytest.raises(RuntimeError, match="site 1 is retired"):
            cluster.run_command(command, site=1)
    assert "site 1 is retired" in run_interlock("certify", config_option, "--site=1", "--node=1",
                                                exit_status=1)

    path = tmp_path / "items.csv"
    path.write_text("site,id,amount\n2,0,0\n3,0,0\n")
    run_interlock("import", "--data-dir", cluster.directory, "--table=items", path)
    assert count_items(cluster, site=3) == ROW_COUNT + 2
