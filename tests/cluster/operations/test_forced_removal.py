"""`remove-site --force` ends every wait for the lost site."""
import shutil

import pytest

from forced_recovery import commit_statement, replace_with_old_disks, wait_for_recovery_status
from local_cluster import wait_until
from log_readers import create_backup
from support import BY_SITE, SUCCESS, fetch_value, start_call, try_statement

UNFINISHED_JOBS = ("SELECT description, error FROM interlock_jobs WHERE end_time IS NULL AND "
                   "description NOT LIKE 'remove site%'")
# Some of these keys belong to each of three sites.
TRY_LOCKS = "SELECT " + " AND ".join(f"pg_try_advisory_xact_lock({key})" for key in range(1, 7))


@pytest.mark.parametrize("site_count, recovering_site", [(3, 3), (3, 1), (2, 1)])
def test_lost_site_is_removed_while_a_recovery_waits_for_it(start_cluster, site_count,
                                                            recovering_site):
    cluster = start_cluster(site_count)
    cluster.execute(f"""CREATE TABLE wagons (site integer, code integer UNIQUE) {BY_SITE};
        INSERT INTO wagons SELECT n, n FROM generate_series(1, {site_count}) n""")
    with replace_with_old_disks(cluster, [recovering_site]):
        commit_statement(cluster.connect(2), "CREATE TABLE lost_change ()")
        cluster.run_command("kill", site=2)
    wait_for_recovery_status(cluster, recovering_site, "waiting for every site")
    cluster.remove_site(2, "--force")

    connection = cluster.connect(recovering_site)
    commit_statement(connection, "INSERT INTO wagons VALUES (1, 2)")
    assert connection.execute("SELECT site, code FROM wagons ORDER BY code").fetchall() == [
        (1, 1), (1, 2), (3, 3)][:site_count]
    last_site = cluster.sites[-1]
    assert try_statement(connection, f"INSERT INTO wagons VALUES ({last_site}, 1)") == "23505"
    assert fetch_value(connection, "SELECT to_regclass('lost_change') IS NULL") == (site_count == 2)


@pytest.mark.parametrize("client_site", [1, 3])
@pytest.mark.parametrize("statement", [
    "ALTER TABLE wagons ADD CHECK (weight > 0)", "CREATE UNIQUE INDEX ON wagons (site, weight)",
    "ALTER TABLE depots ALTER weight TYPE text", "CREATE INDEX ON depots (weight)"])
def test_job_ends_after_the_removal_of_a_site_that_it_needs(start_cluster, statement, client_site):
    cluster = start_cluster(3, rtt_ms="30:30")
    cluster.execute(f"""
        CREATE TABLE wagons (site integer, weight integer) {BY_SITE};
        CREATE TABLE depots (site integer, weight integer);
        INSERT INTO wagons SELECT 3, n FROM generate_series(1, 20000) n;
        INSERT INTO depots TABLE wagons; INSERT INTO wagons VALUES (1, 1), (2, 2)""", site=3)
    client, observer = cluster.connect(client_site), cluster.connect(2)
    client.execute("SET interlock.job_step_rows = 1")
    start_call(try_statement, client, statement)
    wait_until(lambda: fetch_value(
        observer, "SELECT count(*) FROM interlock_jobs WHERE fraction_completed > 0"))
    cluster.run_command("kill", site=3)
    cluster.run_command("kill", site=1)  # The client is lost, so a leader resumes the job.
    cluster.run_command("restart", site=1)
    cluster.remove_site(3, "--force")

    wait_until(lambda: fetch_value(observer, "SELECT coalesce(bool_and(indisvalid), true) "
                                             "FROM pg_index"))
    commit_statement(observer, "INSERT INTO wagons VALUES (2, 0)")  # The CHECK is rolled back.
    wait_until(lambda: not observer.execute(UNFINISHED_JOBS).fetchall())
    assert observer.execute("SELECT weight FROM wagons WHERE site = 1 AND weight = 1").fetchall()
    assert try_statement(observer, "TRUNCATE wagons, depots") == SUCCESS


def test_successor_that_is_restored_grants_advisory_locks_again(start_cluster, tmp_path):
    cluster = start_cluster(3)
    cluster.run_command("kill", site=2)
    cluster.remove_site(2, "--force")
    create_backup(cluster, tmp_path)
    wait_until(lambda: cluster.execute(TRY_LOCKS) == [(True,)], 180)
    cluster.run_command("kill", site=3)
    shutil.rmtree(cluster.get_data_directory(3, 1))
    cluster.run_command("restore-site", "--backup", tmp_path / "backup", site=3)
    wait_until(lambda: cluster.poll_query(TRY_LOCKS).fetchone()[0], 180)
