"""Release 0.3.1 and this build finish each other's index builds."""
import os

import pytest

from fault_support import execute_with_retries
from local_cluster import EXECUTABLE, wait_until
from support import BY_SITE, insert_series, start_call, try_statement

pytestmark = pytest.mark.skipif("INTERLOCK_PREVIOUS_EXECUTABLE" not in os.environ,
                                reason="INTERLOCK_PREVIOUS_EXECUTABLE does not name a build")
ROW_COUNT = 50_000


def restart_site(cluster, site, executable):
    cluster.executable = executable
    cluster.run_command("kill", site=site)
    cluster.run_command("restart", site=site)
    cluster.wait_until_serving()


def list_index_states(cluster):
    return execute_with_retries(cluster, "SELECT indisvalid FROM pg_index WHERE NOT indisprimary")


@pytest.mark.parametrize("has_duplicate", [False, True])
@pytest.mark.parametrize("is_started_by_previous", [False, True])
def test_other_release_finishes_build(start_cluster, is_started_by_previous, has_duplicate):
    executables = [os.environ["INTERLOCK_PREVIOUS_EXECUTABLE"], EXECUTABLE]
    cluster = start_cluster(2, rtt_ms="400", is_started=False)
    cluster.executable = executables[0]
    cluster.start()
    connection = cluster.connect(2)
    connection.execute("CREATE TABLE tickets (site integer, id integer, code integer, "
                       f"PRIMARY KEY (site, id)) {BY_SITE}")
    insert_series(connection, "tickets", "2, n, n", ROW_COUNT)
    connection.execute(f"INSERT INTO tickets VALUES (2, {ROW_COUNT + 1}, {int(has_duplicate)})")
    if not is_started_by_previous:
        restart_site(cluster, 1, EXECUTABLE)
        executables.reverse()

    build = start_call(try_statement, cluster.connect(1),
                       "CREATE UNIQUE INDEX ticket_codes ON tickets (site, code)")
    wait_until(lambda: list_index_states(cluster) == [["f"]])
    cluster.run_command("kill", site=1)
    assert build.result() != "00000"
    restart_site(cluster, 1, executables[1])
    wait_until(lambda: list_index_states(cluster) == ([] if has_duplicate else [["t"]]), 90)

    for site in cluster.sites:
        restart_site(cluster, site, EXECUTABLE)
    wait_until(lambda: execute_with_retries(cluster, "SELECT state FROM interlock_jobs")
               == [["failed" if has_duplicate else "succeeded"]])
    assert execute_with_retries(cluster, "SELECT count(*) FROM tickets WHERE site = 2 AND code >= 0"
                                ) == [[str(ROW_COUNT + 1)]]
