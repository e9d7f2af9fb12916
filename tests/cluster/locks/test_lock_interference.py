"""Explicit locks block only the sessions that conflict with them."""

import time

import pytest

from support import SUCCESS, fetch_value, insert_series, start_call, try_statement


def create_jobs(cluster, row_count):
    first, second = cluster.connect(), cluster.connect()
    first.execute("CREATE TABLE jobs (id int PRIMARY KEY, state int); CREATE INDEX ON jobs (state)")
    insert_series(first, "jobs", "n, 0", row_count)
    first.execute("BEGIN")
    return first, second


@pytest.mark.parametrize("row_count", [8000, 60000], ids=["control", "escalated"])
def test_skip_locked_returns_rows_that_nobody_claimed(start_cluster, row_count):
    first, second = create_jobs(start_cluster(), row_count)
    claim = "SELECT count(*) FROM (SELECT id FROM jobs WHERE id % 4 = {} FOR UPDATE SKIP LOCKED) c"
    assert fetch_value(first, claim.format(0)) == row_count // 4
    assert fetch_value(second, claim.format(1)) == row_count // 4


@pytest.mark.parametrize("batch_size", [100, 4000, 12000])
def test_batch_claims_that_change_an_indexed_column_do_not_wait(start_cluster, batch_size):
    first, second = create_jobs(start_cluster(), 60000)
    claim = ("UPDATE jobs SET state = 1 WHERE id IN (SELECT id FROM jobs WHERE state = 0 "
             f"ORDER BY id LIMIT {batch_size} FOR UPDATE SKIP LOCKED)")
    assert first.execute(claim).rowcount == batch_size
    assert second.execute(claim).rowcount == batch_size


@pytest.mark.parametrize("has_waiter", [False, True], ids=["control", "waiter"])
def test_advisory_lock_queue_creates_no_deadlock(start_cluster, has_waiter):
    cluster = start_cluster()
    first, second, waiter = (cluster.connect() for _ in range(3))
    first.execute("SET statement_timeout = 5000; SELECT pg_advisory_lock_shared(1)")
    second.execute("BEGIN; SELECT pg_advisory_xact_lock(2)")
    if has_waiter:
        start_call(try_statement, waiter, "SELECT pg_advisory_xact_lock(1)")
        time.sleep(0.5)
    start_call(try_statement, second, "SELECT pg_advisory_xact_lock_shared(1); COMMIT")
    assert try_statement(first, "SELECT pg_advisory_lock(2)") == SUCCESS
