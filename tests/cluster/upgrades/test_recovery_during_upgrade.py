"""A forced recovery during a rolling upgrade is safe, and the upgrade can be completed.

The nodes start with INTERLOCK_PREVIOUS_EXECUTABLE, a build of release 0.3.1."""
import os
import shutil
from pathlib import Path

import pytest

from forced_recovery import commit_statement, wait_for_recovery_status
from local_cluster import EXECUTABLE
from support import BY_SITE

PREVIOUS_EXECUTABLE = os.environ.get("INTERLOCK_PREVIOUS_EXECUTABLE")
LOCK_ALL = "SELECT FROM wagons FOR UPDATE"


@pytest.mark.skipif(not PREVIOUS_EXECUTABLE, reason="INTERLOCK_PREVIOUS_EXECUTABLE is not set")
@pytest.mark.parametrize("forced_sites", [[2], [3], [2, 3]], ids=["new", "old", "both"])
def test_forced_recovery_while_only_site_2_is_upgraded(start_cluster, forced_sites):
    cluster = start_cluster(3, is_started=False)

    def restart_site(site, executable, *options):
        cluster.executable = Path(executable)
        cluster.run_command("restart", *options, site=site)
        cluster.executable = EXECUTABLE

    cluster.executable = Path(PREVIOUS_EXECUTABLE)
    cluster.start()
    connection = cluster.connect()
    commit_statement(connection, f"""
        CREATE TABLE wagons (site int NOT NULL, id bigserial, code int UNIQUE) {BY_SITE};
        CREATE TABLE fares (id int PRIMARY KEY) WITH (replicated = true)""")
    executables = {2: EXECUTABLE, 3: PREVIOUS_EXECUTABLE}
    for site, executable in executables.items():
        cluster.run_command("kill", site=site)
        shutil.copytree(cluster.get_data_directory(site, 1), cluster.directory / f"old{site}")
        restart_site(site, executable)
    commit_statement(connection, """INSERT INTO fares VALUES (1); CREATE TABLE notes (id int);
        INSERT INTO wagons (site, code) SELECT 1, generate_series(1, 30)""")
    commit_statement(connection, LOCK_ALL)
    for site in forced_sites:
        cluster.run_command("kill", site=site)
    for site in forced_sites:
        shutil.rmtree(cluster.get_data_directory(site, 1))
        (cluster.directory / f"old{site}").rename(cluster.get_data_directory(site, 1))
        restart_site(site, executables[site], "--force-recovery")
    if 2 in forced_sites:
        wait_for_recovery_status(cluster, 2, "waiting for cluster version 5")
        commit_statement(connection, "SELECT FROM wagons WHERE site = 1 FOR UPDATE")
    else:
        commit_statement(connection, LOCK_ALL)

    for site in (1, 3):
        restart_site(site, EXECUTABLE)
    cluster.wait_until_serving()
    for site in cluster.sites:
        assert cluster.poll_query("""
            SELECT (SELECT count(*) FROM fares), (SELECT count(*) FROM notes),
            sum((SELECT count(*) FROM wagons WHERE code = n)) FROM generate_series(1, 30) n""",
                                  site, timeout_s=60).fetchall() == [(1, 0, 30)]
    commit_statement(cluster.connect(2), """INSERT INTO wagons (site, code)
        SELECT 2, generate_series(1, 30) ON CONFLICT DO NOTHING""")
    assert cluster.poll_query("SELECT count(*) FROM wagons", timeout_s=60).fetchone() == (30,)
