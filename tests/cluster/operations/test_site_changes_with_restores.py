"""Changes of the sites lose nothing beside restores, recoveries and partitions."""
import json

import psycopg
import pytest

from forced_recovery import commit_statement
from local_cluster import wait_until
from log_readers import create_backup, restore_cluster, run_archive, wait_for_archive
from servers import run_interlock
from site_faults import (CREATE_EVENTS, destroy_sites, pause_retirement, restore_sites,
                         start_site_restore)
from support import BY_SITE, SUCCESS, fetch_value, try_statement

CREATE_WAGONS = f"""
    CREATE TABLE wagons (site integer, id integer, code integer, PRIMARY KEY (site, id)) {BY_SITE};
    INSERT INTO wagons SELECT n, 10 * n, n FROM generate_series(1, interlock_site_count()) n"""
KEYED_ROW_COUNT = 12


def read_ids(cluster, table):
    return sorted(row_id for row_id, in cluster.poll_query(f"SELECT id FROM {table}", timeout_s=60))


def read_saved_ids(cluster, table):
    names = cluster.poll_query("SELECT recovered_table FROM interlock_recovery_report "
                               f"WHERE object_name = '{table}' AND kind = 'saved_rows'")
    return sorted(row_id for name, in names.fetchall() for row_id in read_ids(cluster, name))


def wait_for_jobs(cluster):
    """After a restored site has retired, the topology's job lasts as long as a lock's lease."""
    wait_until(lambda: not cluster.poll_query(
        "SELECT FROM interlock_topology WHERE site_state NOT IN ('active', 'retired') UNION ALL "
        "SELECT FROM interlock_jobs WHERE end_time IS NULL AND "
        "description !~ '^(remove site|finish the last change)'", timeout_s=60).rowcount, 120)


@pytest.mark.parametrize("lost_sites, wagon_ids, depot_ids",
                         [((2, 3), [10, 20], []), ((3,), [10, 20, 30], [1])],
                         ids=["source_and_target", "source"])
def test_restored_rows_of_a_drained_site_are_saved(start_cluster, tmp_path, lost_sites, wagon_ids,
                                                   depot_ids):
    cluster = start_cluster(3, rtt_ms="20:20")
    cluster.execute(f"{CREATE_WAGONS}; ALTER TABLE wagons ADD UNIQUE (code); {CREATE_EVENTS}")
    cluster.execute("CREATE TABLE depots (id integer); INSERT INTO depots VALUES (1)", site=3)
    create_backup(cluster, tmp_path)
    with pause_retirement(cluster, source=3, target=2, job_site=1, step="after_move"):
        destroy_sites(cluster, *lost_sites)
        restore = start_site_restore(cluster, tmp_path, lost_sites, surviving_site=1)
    restore.result()
    wait_for_jobs(cluster)
    assert cluster.execute("SELECT DISTINCT site_state FROM interlock_topology WHERE site = 3") == [
        ("retired",)]
    assert (read_ids(cluster, "wagons"), read_ids(cluster, "depots")) == (wagon_ids, depot_ids)
    assert (read_saved_ids(cluster, "wagons"), read_saved_ids(cluster, "depots")) == ([30], [1])
    assert cluster.execute("SELECT id FROM wagons WHERE code = 3") == [
        (row_id,) for row_id in wagon_ids[2:]]


def test_partitioned_site_is_not_removed_by_force(start_cluster):
    cluster = start_cluster(3)
    cluster.execute(CREATE_WAGONS)
    cluster.run_command("partition", site=3)
    wait_until(lambda: cluster.execute("SELECT count(*) FROM interlock_sites") == [(2,)])
    with pytest.raises(RuntimeError, match="site 3 is running.*node 1 answers"):
        cluster.remove_site(3, "--force")
    cluster.run_command("heal")
    assert read_ids(cluster, "wagons") == [10, 20, 30]


def test_site_without_a_leader_is_not_removed_by_force(start_cluster):
    cluster = start_cluster(2, 3)
    for node in (1, 2):
        cluster.run_command("kill", site=2, node=node)
    with pytest.raises(RuntimeError, match="site 2 is running.*node 3 answers"):
        cluster.remove_site(2, "--force")


@pytest.mark.parametrize("is_forced", [False, True])
def test_recovered_tables_of_two_sites_stay_separate(start_cluster, tmp_path, is_forced):
    cluster = start_cluster(3)
    cluster.execute(CREATE_WAGONS)
    create_backup(cluster, tmp_path)
    cluster.execute("ALTER TABLE wagons ALTER code TYPE text")
    restore_sites(cluster, tmp_path, 2, 3)
    tables = dict(cluster.execute("SELECT site, recovered_table FROM interlock_recovery_report "
                                  "WHERE kind = 'saved_rows'"))
    cluster.execute(f"CREATE INDEX ON {tables[2]} (code)")
    if is_forced:
        cluster.run_command("kill", site=2)
    cluster.remove_site(2, *(["--force"] if is_forced else ["--move-to", 3]))

    assert cluster.execute(f"DELETE FROM {tables[2]} WHERE code > 0 RETURNING id") == (
        [] if is_forced else [(20,)])
    assert (read_ids(cluster, tables[2]), read_ids(cluster, tables[3])) == ([], [30])


def add_and_retire_site(cluster):
    """Site 2 then serves the entries that the key's formula assigns to site 3."""
    cluster.add_site()
    cluster.execute(f"""CREATE TABLE tickets (site integer, code integer UNIQUE) {BY_SITE};
        INSERT INTO tickets SELECT 2, n FROM generate_series(1, {KEYED_ROW_COUNT}) n""")
    cluster.remove_site(3, "--move-to", 2)


def test_restore_to_a_time_refuses_a_site_that_was_added_and_retired(start_cluster, tmp_path):
    cluster = start_cluster(2)
    with run_archive(cluster, tmp_path):
        create_backup(cluster, tmp_path)
        add_and_retire_site(cluster)
        wait_for_archive(cluster)
    with pytest.raises(RuntimeError, match=r"sites changed .* from 1, 2 to 1, 2, 3 \(retired"):
        restore_cluster(start_cluster, tmp_path, "latest")


def start_restored_cluster(start_cluster, directory, site_count):
    cluster = start_cluster(site_count, is_started=False)
    cluster.run_command("up", "--restore", directory / "backup", "--nodes-per-site", 1,
                        "--base-port", cluster.base_port, "--rtt-ms", cluster.rtt_ms)
    return cluster


def test_retired_site_that_only_the_restored_catalog_has_is_kept(start_cluster, tmp_path):
    """Release 0.4.0 restored such clusters, and the program of 0.3.1 writes such a manifest."""
    source = start_cluster(2)
    add_and_retire_site(source)
    create_backup(source, tmp_path)
    source.stop()
    path = tmp_path / "backup" / "manifest.json"
    path.write_text(json.dumps({"format_version": 1,
                                "sites": json.loads(path.read_text())["sites"][:2]}))

    cluster = start_restored_cluster(start_cluster, tmp_path, 2)
    cluster.add_site()
    connection = cluster.connect(1)
    assert connection.execute("SELECT DISTINCT site, site_state FROM interlock_topology "
                              "WHERE site > 2 ORDER BY 1").fetchall() == [(3, "retired"),
                                                                          (4, "active")]
    for code in range(1, KEYED_ROW_COUNT + 1):
        assert fetch_value(connection, f"SELECT count(*) FROM tickets WHERE code = {code}") == 1
        with pytest.raises(psycopg.errors.UniqueViolation):
            connection.execute(f"INSERT INTO tickets VALUES (1, {code})")


def test_site_is_restored_in_a_cluster_whose_source_had_a_later_epoch(start_cluster, tmp_path):
    source = start_cluster(2)
    source.execute(CREATE_WAGONS)
    for node in (1, 2):  # Each replacement takes two epochs, and the addition below three.
        source.add_nodes(2, replaced_nodes=[node])
    create_backup(source, tmp_path)
    source.stop()

    cluster = start_restored_cluster(start_cluster, tmp_path, 2)
    create_backup(cluster, tmp_path / "later")
    cluster.add_site()
    destroy_sites(cluster, 2)
    run_interlock("local", "restore-site", "--data-dir", cluster.directory, "--site=2", "--backup",
                  tmp_path / "later" / "backup")
    assert read_ids(cluster, "wagons") == [10, 20]
    wait_until(lambda: try_statement(cluster.connect(1), "CREATE TABLE later ()") == SUCCESS)


@pytest.mark.parametrize("restore_count", [1, 2])
def test_forced_removal_skips_the_values_of_a_restored_site(start_cluster, tmp_path, restore_count):
    cluster = start_cluster(2)
    cluster.execute("CREATE SEQUENCE numbers")
    create_backup(cluster, tmp_path)
    take_values = "SELECT nextval('numbers') FROM generate_series(1, 1000)"
    values = []
    for _ in range(restore_count):
        restore_sites(cluster, tmp_path, 2)
        values += cluster.execute(take_values, site=2)
    cluster.run_command("kill", site=2)
    cluster.remove_site(2, "--force")
    assert min(cluster.execute(take_values)) > max(values)


@pytest.mark.parametrize("is_forced", [False, True])
def test_list_of_losses_names_a_site_that_was_removed_since(start_cluster, tmp_path, is_forced):
    cluster = start_cluster(3)
    cluster.execute(CREATE_WAGONS)
    create_backup(cluster, tmp_path)
    cluster.execute("UPDATE wagons SET code = code + 7 WHERE site IN (2, 3)", site=2)
    if is_forced:
        cluster.run_command("kill", site=3)
    cluster.remove_site(3, *(["--force"] if is_forced else ["--move-to", 1]))
    assert "incomplete: site 3 was removed" in restore_sites(cluster, tmp_path, 2)
    create_backup(cluster, tmp_path / "later")
    assert "incomplete" not in restore_sites(cluster, tmp_path / "later", 2)


def test_restore_amid_a_move_leaves_a_retirement_that_can_end(start_cluster, tmp_path):
    """The site gets back a row that is at its target already."""
    cluster = start_cluster(3, rtt_ms="20:20")
    cluster.execute(f"{CREATE_WAGONS}; ALTER TABLE wagons ADD UNIQUE (code); {CREATE_EVENTS}")
    create_backup(cluster, tmp_path)
    cluster.execute("UPDATE wagons SET site = 2 WHERE site = 3")
    with pause_retirement(cluster, source=3, target=2, job_site=1, step="before_move"):
        assert "half_applied" in restore_sites(cluster, tmp_path, 3)
    connection = cluster.connect(1)
    wait_until(lambda: "REINDEX" in fetch_value(connection, "SELECT interlock_topology_progress()"))
    commit_statement(connection, "DELETE FROM wagons WHERE site = 3")
    commit_statement(connection, "REINDEX INDEX wagons_code_key")
    wait_for_jobs(cluster)
    assert cluster.execute("SELECT site, id FROM wagons WHERE code = 3") == [(2, 30)]
