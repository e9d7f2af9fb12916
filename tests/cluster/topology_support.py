"""What the tests of changes of the topology share."""
import shutil
import subprocess

from fault_support import execute_with_retries
from local_cluster import EXECUTABLE
from servers import COMMAND_TIMEOUT_SECONDS

REMOVED_EXIT_STATUS = 78
ROW_COUNT = 1000


def run_interlock(*arguments, exit_status=0):
    """Returns the command's output, with that on stderr."""
    result = subprocess.run([EXECUTABLE, *map(str, arguments)], stdout=subprocess.PIPE,
                            stderr=subprocess.STDOUT, text=True, timeout=COMMAND_TIMEOUT_SECONDS)
    assert result.returncode == exit_status, result.stdout
    return result.stdout


def get_config_path(cluster):
    return cluster.directory / "cluster.toml"


def run_topology_command(cluster, *arguments, exit_status=0):
    return run_interlock("topology", *arguments, "--config", get_config_path(cluster),
                         exit_status=exit_status)


def format_node_options(config_path, site, node, data_directory):
    return [f"--config={config_path}", f"--site={site}", f"--node={node}",
            f"--data-dir={data_directory}"]


def copy_config(cluster):
    return shutil.copy(get_config_path(cluster), cluster.directory / "old.toml")


def copy_node(cluster, site, node):
    """Stops a node, and copies its disk and cluster file. Returns the options that run the copy."""
    cluster.run_command("kill", site=site, node=node)
    directory = shutil.copytree(cluster.directory / f"site{site}-node{node}",
                                cluster.directory / f"old-site{site}-node{node}")
    return format_node_options(copy_config(cluster), site, node, directory)


def create_items(cluster, sites, options=""):
    execute_with_retries(
        cluster, "CREATE TABLE items (site integer, id integer, amount integer, "
                 f"PRIMARY KEY (site, id)) WITH (site_column = 'site'{options})")
    for site in sites:
        insert_items(cluster, site)


def insert_items(cluster, site):
    execute_with_retries(cluster, f"INSERT INTO items SELECT {site}, id, 0 "
                                  f"FROM generate_series(1, {ROW_COUNT}) AS id", site)


def count_items(cluster, site=1):
    return int(execute_with_retries(cluster, "SELECT count(*) FROM items", site)[0][0])


def read_voters(cluster, site):
    rows = execute_with_retries(
        cluster, f"SELECT voters FROM interlock_members WHERE site = {site}", site)
    return list(map(int, rows[0][0].split(",")))


def read_progress(cluster, site=1):
    return execute_with_retries(cluster, "SELECT interlock_topology_progress()", site)[0][0] or ""
