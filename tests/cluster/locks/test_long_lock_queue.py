"""Thousands of waiters for one row do not disturb their site's other transactions."""
import resource
import time

import pytest

from client_group import ClientGroup, create_group_user, measure_latencies

HOLD_SECONDS = 14
MAX_UNRELATED_LATENCY_SECONDS = 2
UNRELATED_SQL = "UPDATE notes SET amount = amount + 1 WHERE id = 1"
MONITORING_SQL = "SELECT pg_blocking_pids(pg_backend_pid())"
QUEUED_SQL = "UPDATE trains SET seat_count = seat_count * 1 WHERE id = 1"


@pytest.fixture(autouse=True)
def raise_file_limit():
    limits = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (limits[1], limits[1]))
    yield
    resource.setrlimit(resource.RLIMIT_NOFILE, limits)


def start_site(start_cluster):
    cluster = start_cluster(1, 3)
    connection = cluster.connect()
    connection.execute("CREATE TABLE trains (id integer PRIMARY KEY, seat_count integer)")
    connection.execute("CREATE TABLE notes (id integer PRIMARY KEY, amount integer)")
    connection.execute("INSERT INTO trains VALUES (1, 40); INSERT INTO notes VALUES (1, 0)")
    create_group_user(connection)
    return cluster


def measure_unrelated_updates(cluster, waiter_count, monitoring_sql=None):
    """Returns the longest latency and the errors of UNRELATED_SQL, while waiters queue on a row."""
    holder, unrelated, operator = cluster.connect(), cluster.connect(), cluster.connect()
    group = ClientGroup(cluster, waiter_count)
    holder.execute("BEGIN")
    holder.execute("SELECT seat_count FROM trains WHERE id = 1 FOR UPDATE")
    with measure_latencies(unrelated, UNRELATED_SQL) as samples, group.run_statement(QUEUED_SQL):
        time.sleep(HOLD_SECONDS / 2)
        for _ in range(3 if monitoring_sql else 0):
            operator.execute(monitoring_sql)
        time.sleep(HOLD_SECONDS / 2)
        holder.close()
    return max(seconds for seconds, _ in samples), [error for _, error in samples if error]


@pytest.mark.xfail(run=False, reason="STR-5: the deadlock search stalls the leader "
                                     "(not run: it needs 6,000 connections)")
def test_waiters_of_one_row_do_not_stop_an_unrelated_update(start_cluster):
    latency, errors = measure_unrelated_updates(start_site(start_cluster), 6000)
    assert latency < MAX_UNRELATED_LATENCY_SECONDS and not errors, (latency, errors)


@pytest.mark.xfail(run=False, reason="STR-6: pg_blocking_pids() causes an election "
                                     "(not run: it needs 2,500 connections)")
def test_search_for_a_blocker_causes_no_election(start_cluster):
    cluster = start_site(start_cluster)
    _, errors = measure_unrelated_updates(cluster, 2500, MONITORING_SQL)
    election_count = sum(cluster.read_log(1, node).count("elected leader") for node in (1, 2, 3))
    assert election_count == 1 and not errors, (election_count, errors)
