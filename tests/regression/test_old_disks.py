"""Other sites never combine their data with a site that has lost commits, unless it is forced."""

import os
import shutil
import signal
import subprocess

import pytest

from support import BY_SITE, EXECUTABLE, fetch_value, wait_until

REFUSAL = "this site does not serve: site 2 runs on old disks"


def create_legs(cluster):
    assert cluster.poll_query("CREATE TABLE legs (site integer, id integer, note text, "
                              f"PRIMARY KEY (site, id)) {BY_SITE}", timeout_s=60)


def kill_site(cluster, site):
    for node in range(1, cluster.node_count + 1):
        cluster.stop_node(site, node, signal.SIGKILL)


def start_site(cluster, site):
    for node in range(1, cluster.node_count + 1):
        cluster.start_node(site, node)


def list_disks(cluster):
    """Returns the data directory of each node of site 2, and the path for its copy."""
    return [(cluster.get_data_directory(2, node), cluster.directory / f"old_disk{node}")
            for node in range(1, cluster.node_count + 1)]


def copy_disks(cluster):
    for process in cluster.processes.values():
        process.send_signal(signal.SIGSTOP)
        os.waitpid(process.pid, os.WUNTRACED)
    for directory, old_directory in list_disks(cluster):
        shutil.copytree(directory, old_directory)
    for process in cluster.processes.values():
        process.send_signal(signal.SIGCONT)


def roll_back_disks(cluster):
    """Leaves both sites stopped."""
    for site in (1, 2):
        kill_site(cluster, site)
    for directory, old_directory in list_disks(cluster):
        shutil.rmtree(directory)
        old_directory.rename(directory)


@pytest.mark.parametrize("node_count", [1, 3])
def test_old_disks_are_refused_after_their_log_has_grown(start_cluster, node_count):
    cluster = start_cluster(2, node_count, is_manual=True)
    create_legs(cluster)
    copy_disks(cluster)
    assert cluster.poll_query("INSERT INTO legs VALUES (1, 1), (2, 1)", timeout_s=60)
    roll_back_disks(cluster)

    def count_refusals():
        return sum(cluster.read_log(2, node).count(REFUSAL) for node in range(1, node_count + 1))

    # Each start adds entries, so the later terms begin past the index that site 1 has seen.
    for _ in range(6):
        refusal_count = count_refusals()
        for site in (2, 1):
            start_site(cluster, site)
        assert wait_until(lambda: count_refusals() > refusal_count, 60), "".join(
            cluster.read_log(*address) for address in cluster.processes)
        for site in (1, 2):
            kill_site(cluster, site)


def test_mirror_drops_commits_that_a_forced_recovery_lost(start_cluster):
    """The mirror has flushed the lost rows, and its checkpoint is from before them."""
    cluster = start_cluster(2, is_manual=True)
    create_legs(cluster)
    assert cluster.poll_query("ALTER TABLE legs SET (mirrored = true)", timeout_s=60)
    mirror_directory = cluster.get_data_directory(1, 1) / "mirrors" / "site-2"

    def is_mirror_current():
        return cluster.poll_query("SELECT count(*) FROM interlock_mirrors WHERE lag_ms < 1000",
                                  timeout_s=60).fetchone() == (2,)

    assert wait_until(is_mirror_current, 60)
    copy_disks(cluster)
    assert cluster.poll_query("INSERT INTO legs SELECT 2, n, md5(n::text) || repeat('x', 4000) "
                              "FROM generate_series(1, 5000) n", site=2, timeout_s=60)
    assert wait_until(lambda: any(path.stat().st_size > 100_000
                                  for path in mirror_directory.glob("database-*/*.sst"))
                      and not list(mirror_directory.glob("database-*/ingest/*")), 60)
    roll_back_disks(cluster)

    process = subprocess.Popen(
        [EXECUTABLE, "node", *cluster.get_node_options(2, 1), "--force-recovery"])
    cluster.processes[2, 1], cluster.pids[2, 1] = process, process.pid
    start_site(cluster, 1)
    assert wait_until(is_mirror_current, 60)
    reader = cluster.connect(1)
    reader.execute("SET interlock.max_staleness = '10s'")
    assert fetch_value(reader, "SELECT count(*) FROM legs WHERE site = 2") == 0


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception,
                   reason="BUG-37: a site on old disks serves if no other site answers")
def test_old_disks_serve_no_old_rows_while_other_sites_are_down(start_cluster):
    cluster = start_cluster(2, is_manual=True)
    create_legs(cluster)
    assert cluster.poll_query("INSERT INTO legs VALUES (2, 0)", site=2, timeout_s=60)
    copy_disks(cluster)
    assert cluster.poll_query("INSERT INTO legs VALUES (1, 1), (2, 1)", timeout_s=60)
    roll_back_disks(cluster)
    start_site(cluster, 2)
    cursor = cluster.poll_query("SELECT count(*) FROM legs WHERE site = 2", site=2, timeout_s=45)
    if cursor and (row_count := cursor.fetchone()[0]) != 2:
        pytest.fail(f"site 2 serves row_count={row_count} of its 2 acknowledged rows")
