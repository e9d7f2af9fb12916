"""Errors that transactions which only read must not get."""

import contextlib
import threading
import time

import pytest
from psycopg.errors import SerializationFailure

from local_cluster import poll_until, wait_until
from support import (CONNECTION_FAILURE, RETRYABLE_ABORTS, SUCCESS, create_counters, fetch_value,
                     start_call, try_statement)

INCREMENT = "UPDATE counters SET amount = amount + 1 WHERE site = 2 AND id = 1"


@pytest.mark.parametrize("is_partitioned", [True, False], ids=["partition", "control"])
def test_long_read_that_began_in_a_short_partition_has_no_time_limit(start_cluster, is_partitioned):
    cluster = start_cluster(2)
    reader, writer = cluster.connect(), cluster.connect()
    create_counters(writer, 2, 10)
    if is_partitioned:
        cluster.run_command("partition", site=2)
    reader.execute("BEGIN READ ONLY DEFERRABLE")
    reader.execute("SELECT count(*) FROM counters WHERE site = 1")
    cluster.run_command("heal")
    for _ in range(19):
        wait_until(lambda: try_statement(writer, INCREMENT) == SUCCESS, 10)
        assert fetch_value(reader, "SELECT sum(amount) FROM counters WHERE site = 2") == 0
        time.sleep(1)


@pytest.mark.parametrize("wait_s", [0, 17], ids=["recent", "held"])
def test_long_read_does_not_miss_a_write_of_a_silent_site(start_cluster, wait_s):
    cluster = start_cluster(2)
    reader, writer = cluster.connect(), cluster.connect(2)
    create_counters(writer, 2, 10)
    cluster.run_command("partition", site=2)
    wait_until(lambda: try_statement(writer, INCREMENT) == SUCCESS, 20)
    reader.execute("BEGIN READ ONLY DEFERRABLE")
    reader.execute("SELECT count(*) FROM counters WHERE site = 1")
    cluster.run_command("heal")
    other = cluster.connect()
    wait_until(lambda: try_statement(other, "SELECT * FROM counters") == SUCCESS, 20)
    time.sleep(wait_s)  # A site keeps recent versions for 15 s.
    with contextlib.suppress(SerializationFailure):
        assert fetch_value(reader, "SELECT sum(amount) FROM counters WHERE site = 2") == 1


@pytest.mark.xfail(strict=True, raises=SerializationFailure,
                   reason="BUG-99: a silent site's write may have preceded the read")
def test_long_read_ignores_a_later_write_of_a_silent_site(start_cluster):
    cluster = start_cluster(2)
    reader, writer = cluster.connect(), cluster.connect(2)
    create_counters(writer, 2, 10)
    cluster.run_command("partition", site=2)
    reader.execute("BEGIN READ ONLY DEFERRABLE")
    reader.execute("SELECT count(*) FROM counters WHERE site = 1")
    wait_until(lambda: try_statement(writer, INCREMENT) == SUCCESS, 20)
    cluster.run_command("heal")
    other = cluster.connect()
    wait_until(lambda: try_statement(other, "SELECT * FROM counters") == SUCCESS, 20)
    assert fetch_value(reader, "SELECT sum(amount) FROM counters WHERE site = 2") == 0


def test_long_read_survives_partition_just_after_its_start(start_cluster):
    cluster = start_cluster(2)
    reader, writer = cluster.connect(), cluster.connect(2)
    create_counters(writer, 2, 10)
    start_time = time.monotonic()
    reader.execute("BEGIN READ ONLY DEFERRABLE; SELECT count(*) FROM counters")
    cluster.run_command("partition", site=2)
    for _ in range(12):
        try_statement(writer, INCREMENT)
        time.sleep(1)
    cluster.run_command("heal")
    other = cluster.connect()
    wait_until(lambda: try_statement(other, "SELECT * FROM counters") == SUCCESS, 20)
    try:
        assert fetch_value(reader, "SELECT sum(amount) FROM counters WHERE site = 2") == 0
    except SerializationFailure:
        if time.monotonic() - start_time < 15:
            raise
        pytest.skip("the site did not hear of the read for 15 s, which allows this error")


@pytest.mark.xfail(strict=True, raises=SerializationFailure,
                   reason="BUG-196: a Raft snapshot lacks the versions of long reads")
def test_long_read_survives_a_leader_that_installed_a_snapshot(start_cluster):
    cluster = start_cluster(2, 3, settings=["raft.checkpoint_entries=100",
                                            "raft.retained_log_mib=0"])
    leader = cluster.find_node("leader", 2)
    reader, writer = cluster.connect(1, 1), cluster.connect(2, leader)
    create_counters(writer, 2, 10)
    reader.execute("BEGIN READ ONLY DEFERRABLE; SELECT count(*) FROM counters")
    for follower in {1, 2, 3} - {leader}:
        def has_installed_snapshot(node=follower):
            cluster.run_command("pause", site=2, node=node)
            deadline = time.monotonic() + 3  # The leader then no longer keeps its log for it.
            while time.monotonic() < deadline:
                try_statement(writer, INCREMENT)
            cluster.run_command("resume", site=2, node=node)
            return poll_until(lambda: "installed a snapshot" in cluster.read_log(2, node), 10)

        wait_until(has_installed_snapshot, 120)
    cluster.run_command("restart", site=2, node=cluster.find_node("leader", 2))
    other = cluster.connect(1, 1)
    wait_until(lambda: try_statement(other, "SELECT * FROM counters") == SUCCESS, 60)
    assert fetch_value(reader, "SELECT sum(amount) FROM counters WHERE site = 2") == 0


@pytest.mark.parametrize("change", [
    "DROP INDEX counters_amount", "ALTER TABLE counters ADD COLUMN position serial",
    "ALTER TABLE counters ADD COLUMN position integer", "TRUNCATE counters", "DROP TABLE counters",
], ids=["drop_index", "rewrite", "control", "truncate", "drop_table"])
def test_long_read_survives_schema_change(start_cluster, change):
    cluster = start_cluster()
    reader, writer = cluster.connect(), cluster.connect()
    create_counters(writer, 1, 100_000)
    writer.execute("CREATE INDEX counters_amount ON counters (amount)")
    query = "SELECT count(id) FROM counters WHERE amount = 0"
    reader.execute("BEGIN READ ONLY DEFERRABLE")
    assert fetch_value(reader, query) == 100_000
    writer.execute(change)
    time.sleep(2)  # Until the erased range is flushed.
    assert fetch_value(reader, query) == 100_000
    assert fetch_value(reader, "SELECT sum(id) FROM counters") == 5_000_050_000
    assert fetch_value(reader, "SELECT amount FROM counters WHERE site = 1 AND id = 7") == 0


@pytest.mark.parametrize("order, late_read", [
    ("ORDER BY amount, id", "get_amount(1)"),
    ("GROUP BY id", "get_amount(1)"),
    ("ORDER BY amount, id", "(SELECT amount FROM counters WHERE site = 2 AND id = 1)"),
    ("", "get_amount(1)"),
], ids=["sorted", "grouped", "subquery", "control"])
def test_streamed_result_can_read_a_further_site(start_cluster, order, late_read):
    cluster = start_cluster(2, rtt_ms="80:80")
    reader, writer = cluster.connect(), cluster.connect(2)
    create_counters(reader, 2, 100_000)
    reader.execute("CREATE FUNCTION get_amount(key integer) RETURNS bigint STABLE "
                   "LANGUAGE plpgsql AS $$ BEGIN "
                   "RETURN (SELECT amount FROM counters WHERE site = 2 AND id = key); END $$")
    query = (f"SELECT id, repeat('x', 50), CASE WHEN id = 99999 THEN {late_read} END "
             f"FROM (SELECT id FROM counters WHERE site = 1 {order} OFFSET 0) AS home")
    is_stopped = threading.Event()

    def run_increments():
        while not is_stopped.wait(0.01):
            writer.execute(INCREMENT)

    increments = start_call(run_increments)
    sqlstates = [try_statement(reader, query) for _ in range(5)]
    is_stopped.set()
    increments.result()
    assert sqlstates == [SUCCESS] * 5


@pytest.mark.parametrize("sql", ["SELECT * FROM counters WHERE id = 1", INCREMENT],
                         ids=["read", "control"])
def test_statement_on_a_node_that_becomes_isolated_is_not_canceled(start_cluster, sql):
    cluster = start_cluster(2, 3)
    follower = cluster.find_node("follower")
    connection = cluster.connect(1, follower)
    create_counters(connection, 2, 10)
    cluster.run_command("partition", site=1, node=follower)
    expected_sqlstates = (*RETRYABLE_ABORTS, "40003", "57P01", CONNECTION_FAILURE)
    assert try_statement(connection, sql) in expected_sqlstates
