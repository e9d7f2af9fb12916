"""Copies the data directories of a ManualCluster, and starts a site on the copies."""
import os
import shutil
import signal
import subprocess

import psycopg

from local_cluster import EXECUTABLE, erase_position_record, poll_until
from support import BY_SITE

REFUSAL = "this site does not serve: site 2 runs on old disks"
COUNT_BY_SITE = "SELECT sum((site = 1)::integer), sum((site = 2)::integer) FROM legs"


def create_legs(cluster):
    assert cluster.poll_query("CREATE TABLE legs (site integer, id integer, note text, "
                              f"PRIMARY KEY (site, id)) {BY_SITE}", timeout_s=60)
    # Otherwise a copy of site 2 could have the creation in doubt.
    assert cluster.poll_query("DELETE FROM legs WHERE site = 2", site=2, timeout_s=60)


def kill_site(cluster, site):
    for node in range(1, cluster.nodes_per_site + 1):
        cluster.stop_node(site, node, signal.SIGKILL)


def reboot_site(cluster, site):
    """Leaves it stopped."""
    kill_site(cluster, site)
    for node in range(1, cluster.nodes_per_site + 1):
        erase_position_record(cluster.get_data_directory(site, node))


def start_site(cluster, site):
    for node in range(1, cluster.nodes_per_site + 1):
        cluster.start_node(site, node)


def list_disks(cluster):
    """Returns the data directory of each node of site 2, and the path for its copy."""
    return [(cluster.get_data_directory(2, node), cluster.directory / f"old_disk{node}")
            for node in range(1, cluster.nodes_per_site + 1)]


def copy_disks(cluster):
    processes = [process for process in cluster.processes.values() if process.poll() is None]
    for process in processes:
        process.send_signal(signal.SIGSTOP)
        os.waitpid(process.pid, os.WUNTRACED)
    for directory, old_directory in list_disks(cluster):
        shutil.copytree(directory, old_directory)
    for process in processes:
        process.send_signal(signal.SIGCONT)


def roll_back_disks(cluster):
    """Leaves both sites stopped, and site 2 rebooted."""
    kill_site(cluster, 1)
    reboot_site(cluster, 2)
    for directory, old_directory in list_disks(cluster):
        shutil.rmtree(directory)
        old_directory.rename(directory)


def count_rows_without_site_1(cluster, refusal="are copies"):
    """Returns the count of site 2's rows, or None once its error has the text `refusal`."""
    def try_count():
        try:
            return cluster.connect(2).execute("SELECT count(*) FROM legs WHERE site = 2").fetchone()
        except psycopg.Error as error:
            return refusal in str(error) and (None,)

    start_site(cluster, 2)
    return poll_until(try_count, 60)[0]


def commit_after_copy(cluster):
    """Returns the id of a transaction at both sites, which the copies of site 2 lack."""
    create_legs(cluster)
    copy_disks(cluster)
    return cluster.poll_query("INSERT INTO legs VALUES (1, 1), (2, 1) "
                              "RETURNING pg_current_xact_id()::text", 2, timeout_s=60).fetchone()[0]


def start_on_old_disks(cluster):
    reboot_site(cluster, 2)
    for directory, old_directory in list_disks(cluster):
        directory.rename(directory.with_suffix(".current"))
        old_directory.rename(directory)
    start_site(cluster, 2)


def restore_current_disk(cluster, node):
    cluster.stop_node(2, node)
    directory = cluster.get_data_directory(2, node)
    shutil.rmtree(directory)
    return directory.with_suffix(".current").rename(directory)


def force_recovery(cluster, site=2):
    process = subprocess.Popen(
        [EXECUTABLE, "node", *cluster.get_node_options(site, 1), "--force-recovery"])
    cluster.processes[site, 1], cluster.pids[site, 1] = process, process.pid
