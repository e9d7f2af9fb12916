"""Makes a site of a LocalCluster lose commits in a forced recovery, and waits for the
recovery job."""
import contextlib
import shutil
import time

import psycopg

from local_cluster import poll_until, wait_until
from support import BY_SITE, SUCCESS, fetch_value, try_statement


def create_wagons(start_cluster):
    """Returns a cluster with 20 rows at each of its 2 sites, and a connection to site 1."""
    cluster = start_cluster(2, 3)
    connection = cluster.connect(1, 1)
    connection.execute("CREATE TABLE wagons (site int, id int, code int, weight int, "
                       f"PRIMARY KEY (site, id)) {BY_SITE}")
    connection.execute("INSERT INTO wagons SELECT n % 2 + 1, n, n, n FROM generate_series(1, 40) n")
    return cluster, connection


def is_repaired(cluster):
    with contextlib.suppress(psycopg.Error):
        connection = cluster.connect(2, 1)
        # A schema change succeeds only if all sites have the same catalog.
        connection.execute("COMMENT ON TABLE wagons IS 'repaired'")
        return fetch_value(connection, "SELECT count(*) = 0 FROM pg_index WHERE NOT indisvalid")


@contextlib.contextmanager
def force_recovery_after(cluster, is_lost, waits_for_repair=True):
    """Yields site 2's leader. Then recovers site 2 from one disk, which lacks the block's commits
    if `is_lost`."""
    survivor = cluster.find_node("follower", 2)
    time.sleep(1)
    if is_lost:
        cluster.run_command("kill", site=2, node=survivor)
    yield cluster.find_node("leader", 2)
    time.sleep(1)
    force_recovery(cluster, survivor)
    assert not waits_for_repair or poll_until(lambda: is_repaired(cluster), 60)


def force_recovery(cluster, survivor):
    cluster.run_command("kill", site=2)
    for node in {1, 2, 3} - {survivor}:
        shutil.rmtree(cluster.directory / f"site2-node{node}")
        cluster.run_command("restart", site=2, node=node)
    cluster.run_command("restart", "--force-recovery", site=2, node=survivor)


def wait_for_recovery_status(cluster, site, text):
    """Waits until the health of the leader of `site` has a recovery status with `text`."""
    node, = wait_until(lambda: [node for node in cluster.get_nodes(site)
                                if node["role"] == "leader" and text in node["recovery"]])
    assert not node["is_serving"]


def read_report(cluster, columns, kind):
    """Waits until all sites serve and the last recovery's report is complete. Returns its entries
    of `kind`."""
    wait_until(lambda: all(node["is_serving"] for node in cluster.get_nodes()), 120)
    entries = """FROM interlock_recovery_report WHERE recovery_number =
                 (SELECT max(recovery_number) FROM interlock_recovery_report) AND kind ="""
    last_entry = f"SELECT {entries} 'finished'"
    wait_until(lambda: cluster.poll_query(last_entry, timeout_s=60).rowcount, 120)
    return cluster.poll_query(f"SELECT {columns} {entries} '{kind}' ORDER BY entry_number",
                              timeout_s=60).fetchall()


def read_saved_rows(cluster, table, columns="*"):
    """Returns the sorted rows that the last recovery has saved from `table`, by site."""
    return {site: sorted(cluster.poll_query(f"SELECT {columns} FROM {name}", timeout_s=60))
            for kind in ("saved_rows", "replicated_copy") for site, object_name, name
            in read_report(cluster, "site, object_name, recovered_table", kind)
            if object_name == table and name}


def commit_statement(connection, sql):
    wait_until(lambda: try_statement(connection, sql) == SUCCESS, 120)


@contextlib.contextmanager
def replace_with_old_disks(cluster, sites, forced_sites=None):
    """The one-node `sites` lose the block's commits. They, or `forced_sites`, are then forced to
    recover."""
    for site in sites:
        cluster.run_command("kill", site=site)
        shutil.copytree(cluster.directory / f"site{site}-node1", cluster.directory / f"old{site}")
        cluster.run_command("restart", site=site)
    yield
    for site in forced_sites or sites:
        cluster.run_command("kill", site=site)
    for site in sites:
        shutil.rmtree(cluster.directory / f"site{site}-node1")
        shutil.move(cluster.directory / f"old{site}", cluster.directory / f"site{site}-node1")
    for site in forced_sites or sites:
        cluster.run_command("restart", "--force-recovery", site=site)


def lose_sequence_values(start_cluster, sequence_options):
    """Site 2 loses 40 calls of each sequence. Returns the cluster and their values by name."""
    cluster = start_cluster(2, 1)
    connection = cluster.connect(2)
    connection.execute(f"CREATE TABLE wagons (site int NOT NULL) {BY_SITE}")
    for name, options in sequence_options.items():
        connection.execute(f"CREATE SEQUENCE {name} {options}")
    with replace_with_old_disks(cluster, [2]):
        commit_statement(cluster.connect(1), "INSERT INTO wagons VALUES (2)")
        connection = cluster.connect(2)
        lost_values = {name: fetch_value(
            connection, f"SELECT array_agg(nextval('{name}')) FROM generate_series(1, 40)")
            for name in sequence_options}
    commit_statement(cluster.connect(1), "INSERT INTO wagons VALUES (2)")
    return cluster, lost_values


def create_fares(start_cluster, site_count):
    """Returns a cluster of one-node sites, and a connection to its last site."""
    cluster = start_cluster(site_count, 1)
    connection = cluster.connect(site_count)
    connection.execute(f"CREATE TABLE wagons (site int NOT NULL) {BY_SITE}")
    connection.execute("CREATE TABLE fares (id int PRIMARY KEY) WITH (replicated = true)")
    return cluster, connection


def wait_until_repaired(cluster, site):
    def try_insert():
        with contextlib.suppress(psycopg.Error), cluster.connect(site) as connection:
            return connection.execute(f"INSERT INTO wagons VALUES ({site})")

    wait_until(try_insert, 120)


def count_fares(cluster, site_count):
    sites = range(1, site_count + 1)
    for site in sites:
        wait_until_repaired(cluster, site)
    return [fetch_value(cluster.connect(site), "SELECT count(*) FROM fares") for site in sites]


def read_fares(cluster, site):
    """Returns None after an error."""
    with contextlib.suppress(psycopg.OperationalError), cluster.connect(site) as connection:
        return connection.execute("TABLE fares ORDER BY id").fetchall()


def read_copies(cluster):
    """Returns the rows of each site, once it has applied a later write."""
    def read_current_copy(site):
        rows = read_fares(cluster, site) or []
        return rows if (9,) in rows else None

    commit_statement(cluster.connect(1), "INSERT INTO fares VALUES (9) ON CONFLICT DO NOTHING")
    copies = [poll_until(lambda: read_current_copy(site), 60)
              for site in range(1, cluster.site_count + 1)]
    assert all(copies)
    return copies
