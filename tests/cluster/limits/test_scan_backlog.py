"""A backlog of scans drains, although it exceeds the work that fits into one deadline."""
import os
import time

import pytest

from client_group import ClientGroup, create_group_user
from local_cluster import poll_until

BACKLOG_SECONDS = 50  # Twice the deadline of a transaction.
RUN_SECONDS = 80
REPORT_SQL = "SELECT count(*) FROM trips WHERE md5(md5(md5(md5(id::text)))) < '8'"


@pytest.fixture
def pinned_cluster(start_cluster):
    """A node on two cores, so that the test needs the same CPU time on every machine."""
    cores = os.sched_getaffinity(0)
    os.sched_setaffinity(0, sorted(cores)[:2])
    try:
        return start_cluster(1, 1)
    finally:
        os.sched_setaffinity(0, cores)


def measure_seconds(connection, sql):
    start_time = time.monotonic()
    connection.execute(sql)
    return time.monotonic() - start_time


@pytest.mark.xfail(run=False, reason="STR-3: all scans share the workers and reach the deadline "
                                     "(not run: it takes two cores for 80 s)")
def test_backlog_of_reports_drains(pinned_cluster):
    """Each client retries one report. Together they need BACKLOG_SECONDS of the two cores."""
    connection = pinned_cluster.connect()
    connection.execute("CREATE TABLE trips (id bigint PRIMARY KEY)")
    for first in range(0, 300_000, 100_000):
        connection.execute(f"INSERT INTO trips SELECT generate_series({first}, {first + 99_999})")
    create_group_user(connection)
    report_seconds = min(measure_seconds(connection, REPORT_SQL) for _ in range(3))
    client_count = max(2, round(2 * BACKLOG_SECONDS / report_seconds))
    # An eighth of the two cores' capacity suffices.
    min_commit_count = min(client_count, RUN_SECONDS / report_seconds / 4)

    with ClientGroup(pinned_cluster, client_count).run_statement(REPORT_SQL) as group:
        poll_until(lambda: len(group.commit_times) >= min_commit_count, RUN_SECONDS)
    assert len(group.commit_times) >= min_commit_count, (
        client_count, report_seconds, len(group.commit_times), group.error_counts)
