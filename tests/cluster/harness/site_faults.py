"""Loses and restores sites, and holds a retirement at one of its steps."""
import contextlib
import shutil
import subprocess

from fault_support import run_process
from local_cluster import EXECUTABLE, wait_until
from servers import run_interlock
from support import fetch_value, start_call, try_statement

# A retirement waits for the first before it moves rows, and for the second before it closes a site.
SLOW_JOBS = {"before_move": "ALTER TABLE events ADD CHECK (id > 0)",
             "after_move": "CREATE INDEX ON events (id)"}
CREATE_EVENTS = "CREATE TABLE events (id int); INSERT INTO events SELECT generate_series(1, 50000)"


def destroy_sites(cluster, *sites):
    for site in sites:
        cluster.run_command("kill", site=site)
        shutil.rmtree(cluster.get_data_directory(site, 1))


def restore_sites(cluster, directory, *sites):
    """Destroys `sites`, restores them from `directory`/backup, and returns the command's output."""
    destroy_sites(cluster, *sites)
    return cluster.run_command("restore-site", *(f"--site={site}" for site in sites), "--backup",
                               directory / "backup")


def start_site_restore(cluster, directory, sites, surviving_site):
    """Returns once the destroyed `sites` have recovered, with the future of the command.

    That fails if a draining site retires before the losses are listed.
    """
    count_recoveries = "SELECT count(*) FROM interlock_recovery_report WHERE kind = 'serving'"
    earlier_count, = cluster.poll_query(count_recoveries, site=surviving_site).fetchone()
    restore = start_call(lambda: run_interlock(
        "local", "restore-site", "--data-dir", cluster.directory, "--backup", directory / "backup",
        *(f"--site={site}" for site in sites), check=False))
    wait_until(lambda: cluster.poll_query(count_recoveries, site=surviving_site,
                                          timeout_s=60).fetchone()[0] > earlier_count, 120)
    return restore


def start_slow_job(cluster, statement, site):
    client, observer = cluster.connect(site), cluster.connect(site)
    client.execute("SET interlock.job_step_rows = 1")
    start_call(try_statement, client, statement)
    wait_until(lambda: fetch_value(
        observer, "SELECT count(*) FROM interlock_jobs WHERE description LIKE '%events%' AND "
                  "end_time IS NULL AND fraction_completed > 0"))


@contextlib.contextmanager
def pause_retirement(cluster, source, target, job_site, step):
    """Holds the move of `source` at `step`, a key of SLOW_JOBS. `job_site` has CREATE_EVENTS."""
    start_slow_job(cluster, SLOW_JOBS[step], job_site)
    with run_process([EXECUTABLE, "local", "remove-site", "--data-dir", cluster.directory, "--site",
                      source, "--move-to", target], stdout=subprocess.PIPE, text=True) as removal:
        assert any('schema change of table "events"' in line for line in removal.stdout)
    yield
    wait_until(lambda: cluster.poll_query(
        "SELECT interlock_cancel_job(job_id) FROM interlock_jobs "
        "WHERE description LIKE '%events%' AND end_time IS NULL", site=job_site, timeout_s=60))
