"""A change that would alter a table with a running online change waits for its job."""
import pytest

from local_cluster import poll_until, wait_until
from support import BY_SITE, SUCCESS, fetch_value, start_call, try_statement

SCHEMA = f"""
    CREATE TYPE class AS ENUM ('first');
    CREATE TABLE depots (id integer PRIMARY KEY); INSERT INTO depots SELECT generate_series(1, 30);
    CREATE TABLE fares (id integer PRIMARY KEY); INSERT INTO fares SELECT generate_series(1, 30);
    CREATE TABLE tickets (site integer, id integer, depot integer REFERENCES depots, fare integer,
                          class class, PRIMARY KEY (site, id)) {BY_SITE};
    CREATE INDEX tickets_by_class ON tickets (class);
    INSERT INTO tickets SELECT 1, n, n, n FROM generate_series(1, 30) n"""
CONVERSION = "ALTER TABLE tickets ALTER fare TYPE text"
KEY_ADDITION = "ALTER TABLE tickets ADD FOREIGN KEY (fare) REFERENCES fares"
KEY_REMOVAL = "ALTER TABLE depots DROP CONSTRAINT depots_pkey CASCADE"  # It rewrites the table.
RUNNING_JOB = "SELECT job_id FROM interlock_jobs WHERE state = 'running' AND description = %s"
FOREIGN_KEYS = "SELECT conname FROM pg_constraint WHERE contype = 'f'"


@pytest.fixture
def tickets_cluster(start_cluster):
    cluster = start_cluster()
    cluster.execute(SCHEMA)
    return cluster


def start_change(cluster, statement):
    """Returns the future SQLSTATE. With this setting, a table of over 10 rows changes online."""
    connection = cluster.connect()
    connection.execute("SET interlock.job_step_rows = 1")
    return start_call(try_statement, connection, statement)


def start_delayed_change(cluster, statement):
    """Returns the future SQLSTATE, and a reader whose lock delays the switch, as pg_dump's does."""
    table = statement.split()[2]
    reader = cluster.connect()
    # The job needs over 100 steps for these rows, so the reader's lock precedes the switch.
    columns = "1, n, 1, 1" if table == "tickets" else "n"
    cluster.execute(f"INSERT INTO {table} SELECT {columns} FROM generate_series(31, 2000) n")
    change = start_change(cluster, statement)
    wait_until(lambda: cluster.execute(RUNNING_JOB, [statement]))
    reader.execute(f"BEGIN READ ONLY DEFERRABLE; LOCK {table} IN ACCESS SHARE MODE")
    return change, reader


@pytest.mark.parametrize("statement", ["DROP TABLE depots CASCADE", "DROP TYPE class CASCADE",
                                       "DROP INDEX tickets_by_class", KEY_REMOVAL])
def test_statement_waits_for_the_job(tickets_cluster, statement):
    change, reader = start_delayed_change(tickets_cluster, CONVERSION)
    assert try_statement(tickets_cluster.connect(), f"BEGIN; {statement}") == "40001"
    drop = start_change(tickets_cluster, statement)
    assert not poll_until(drop.done, 0.3)
    reader.execute("COMMIT")
    assert (change.result(), drop.result()) == (SUCCESS, SUCCESS)
    assert tickets_cluster.execute("SELECT fare FROM tickets WHERE id = 7") == [("7",)]


@pytest.mark.parametrize("child_statement, is_canceled", [(CONVERSION, False),
                                                          (KEY_ADDITION, True)])
def test_switch_waits_for_the_job_of_a_child(tickets_cluster, child_statement, is_canceled):
    parent_change, parent_reader = start_delayed_change(tickets_cluster, KEY_REMOVAL)
    child_change, child_reader = start_delayed_change(tickets_cluster, child_statement)
    wait_until(lambda: tickets_cluster.execute(
        RUNNING_JOB + " AND fraction_completed >= 0.99", [KEY_REMOVAL]))
    parent_reader.execute("COMMIT")
    assert not poll_until(parent_change.done, 1.5)
    if is_canceled:
        (job_id,), = tickets_cluster.execute(RUNNING_JOB, [child_statement])
        assert fetch_value(tickets_cluster.connect(), f"SELECT interlock_cancel_job({job_id})")
    child_reader.execute("COMMIT")
    assert child_change.result() == ("57014" if is_canceled else SUCCESS)
    assert parent_change.result() == SUCCESS
    assert tickets_cluster.execute(FOREIGN_KEYS) == []
