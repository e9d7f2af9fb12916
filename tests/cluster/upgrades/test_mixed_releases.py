"""An open bug of a cluster in which a node still runs release 0.3.0."""

import os

import pytest

from local_cluster import EXECUTABLE, poll_until
from support import SUCCESS, fetch_value, try_statement, try_transaction


@pytest.mark.skipif("INTERLOCK_PREVIOUS_EXECUTABLE" not in os.environ,
                    reason="INTERLOCK_PREVIOUS_EXECUTABLE does not name a build of 0.3.0")
@pytest.mark.parametrize("speculation", ["off", pytest.param("on", marks=pytest.mark.xfail(
    strict=True, raises=AssertionError,
    reason="BUG-01: a node of 0.3.0 does not validate the rows that it moves"))])
def test_row_move_through_earlier_release_keeps_concurrent_update(start_cluster, speculation):
    """Site 1 runs 0.3.0, and moves a row to site 2, which runs this build."""
    cluster = start_cluster(2, rtt_ms="4:8", is_started=False, uses_driver_defaults=True)
    cluster.executable = os.environ["INTERLOCK_PREVIOUS_EXECUTABLE"]
    cluster.start()
    cluster.execute("CREATE TABLE wagons (site integer, id integer, load integer, "
                    "PRIMARY KEY (site, id)) WITH (site_column = 'site', mirrored = true)")
    cluster.execute("INSERT INTO wagons SELECT 1, generate_series(1, 20), 0")
    cluster.executable = EXECUTABLE
    cluster.run_command("restart", site=2)
    cluster.wait_until_serving()
    with cluster.connect(1) as mover, cluster.connect(2) as writer:
        mover.execute(f"SET interlock.speculation = {speculation}")
        writer.execute("SET lock_timeout = '100ms'")
        # A move takes locks while the mirror lags, so this makes several attempts.
        for wagon_id in range(1, 21):
            row = f"site = 1 AND id = {wagon_id}"
            poll_until(lambda: fetch_value(
                mover, "SELECT bool_and(is_ready AND lag_ms < 200) FROM interlock_mirrors"), 10)
            if not try_transaction(mover, "BEGIN", f"UPDATE wagons SET site = 2 WHERE {row}"):
                continue
            is_updated = try_statement(writer, f"UPDATE wagons SET load = 5 WHERE {row}") == SUCCESS
            if try_transaction(mover, "COMMIT") and is_updated:
                assert fetch_value(writer, f"SELECT load FROM wagons WHERE id = {wagon_id}") == 5
