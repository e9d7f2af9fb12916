"""Leases, ages and a session's time across a suspended machine and steps of the wall clock."""

import contextlib
import time

import pytest

from local_cluster import poll_until, wait_until
from regions import wait_for_takeover
from stepped_clock import SteppedClocks
from support import BY_SITE, SUCCESS, fetch_value, start_call, try_statement


@pytest.fixture
def clocks(tmp_path_factory, monkeypatch):
    return SteppedClocks(tmp_path_factory.mktemp("clocks"), monkeypatch)


def create_seat(cluster, site, options=BY_SITE):
    cluster.execute(f"CREATE TABLE seats (site int PRIMARY KEY, sold int) {options}")
    cluster.execute(f"INSERT INTO seats VALUES ({site}, 0)")


def try_read(connection, sql):
    """Returns the value, or None after an error."""
    with contextlib.suppress(connection.OperationalError):
        return fetch_value(connection, sql)


def test_suspended_region_answers_no_read_after_its_takeover(clocks, start_cluster):
    cluster = start_cluster(3, survival="standby", rtt_ms="80:80")
    cluster.wait_until_protected()
    create_seat(cluster, 1)
    query = "SELECT sold FROM seats WHERE site = 1"
    reader, writer = cluster.connect(1), cluster.connect(2)
    assert fetch_value(reader, query) == 0
    with clocks.suspend_nodes(cluster.get_region_nodes(1)):
        wait_for_takeover(cluster, 1, lost_region=1)
        wait_until(lambda: try_statement(
            writer, "UPDATE seats SET sold = 1 WHERE site = 1") == SUCCESS)
        read = start_call(try_read, reader, query)
    assert read.result() in (1, None)


def test_stale_read_counts_a_suspension(clocks, start_cluster):
    cluster = start_cluster(2, rtt_ms="80:80")
    create_seat(cluster, 2, "WITH (site_column = 'site', mirrored = true)")
    wait_until(lambda: cluster.execute("SELECT bool_and(is_ready) FROM interlock_mirrors")[0][0])
    query = "SELECT sold FROM seats WHERE site = 2"
    reader, writer = cluster.connect(1), cluster.connect(2)
    reader.execute("SET interlock.max_staleness = '1s'")
    time.sleep(1)
    wait_until(lambda: try_read(reader, query) == 0)
    with clocks.suspend_nodes(cluster.get_nodes(1)):
        wait_until(lambda: try_statement(
            writer, "UPDATE seats SET sold = 1 WHERE site = 2") == SUCCESS)
        time.sleep(2)
        read = start_call(try_read, reader, query)
    assert read.result() in (1, None)


def test_wall_clock_does_not_end_the_leases_of_a_lost_site(clocks, start_cluster):
    keys = range(1, 13)  # Some are at site 3.
    cluster = start_cluster(3)
    first, second = cluster.connect(1), cluster.connect(2)
    for key in keys:
        first.execute(f"SELECT pg_advisory_lock({key})")
    cluster.run_command("kill", site=3)
    time.sleep(2.5)
    cluster.remove_site(3, "--force")
    time.sleep(1)
    clocks.step_wall_clocks(cluster.get_nodes(1) + cluster.get_nodes(2), 70)
    assert not poll_until(lambda: any(try_read(second, f"SELECT pg_try_advisory_lock({key})")
                                      for key in keys), 5)


def test_session_time_never_decreases(clocks, start_cluster):
    cluster = start_cluster()
    connection = cluster.connect()
    earlier_time = fetch_value(connection, "SELECT max(clock_timestamp()) "
                                           "FROM generate_series(1, 100000)")
    clocks.step_wall_clocks(cluster.get_nodes(), -60)
    for function in ("now", "statement_timestamp", "clock_timestamp"):
        assert fetch_value(connection, f"SELECT {function}()") >= earlier_time
