"""A schema change is acknowledged while a site with a slow disk has only prepared it."""

import contextlib

import psycopg
import pytest

from fault_injection import inject_fault
from local_cluster import wait_until
from support import RETRYABLE_ABORTS, SUCCESS, try_statement

SYNC_DELAY = "700ms"  # Above catalog_decision_timeout, after which some functions stop waiting.
TABLE = "TABLE {} (id serial PRIMARY KEY, next integer CONSTRAINT {} REFERENCES {} DEFERRABLE)"
CREATION = "CREATE " + TABLE.format("trains", "next_train", "trains")
REMOVAL = "DROP TABLE wagons"

# By test id: a change at site 1, the next statement at site 2, and that statement's SQLSTATE.
CASES = {
    "analyze": (CREATION, "ANALYZE public.trains", SUCCESS),
    "analyze_dropped": (REMOVAL, "ANALYZE wagons", "42P01"),
    "constraint": (CREATION, "SET CONSTRAINTS next_train DEFERRED", SUCCESS),
    "constraint_dropped": (REMOVAL, "SET CONSTRAINTS next_wagon DEFERRED", "42704"),
    "copy_to": (CREATION, "COPY trains TO STDOUT", SUCCESS),
    "copy_from": ("ALTER TABLE wagons ADD note text", "COPY wagons (note) FROM STDIN", SUCCESS),
    "serial_sequence": (CREATION, "SELECT pg_get_serial_sequence('trains', 'id')", SUCCESS),
    "size": (CREATION, "SELECT pg_relation_size('trains')", SUCCESS),
    "size_dropped": (REMOVAL, "SELECT pg_relation_size('wagons')", "42P01"),
    "prepare_dropped": (REMOVAL, "PREPARE list_wagons AS TABLE wagons", "42P01"),
    "privilege": (CREATION, "SELECT has_table_privilege('trains', 'SELECT')", SUCCESS),
    "parameter_type": ("CREATE TYPE state AS ENUM ('open')",
                       "PREPARE check_state(state) AS SELECT $1; DEALLOCATE check_state", SUCCESS),
    "database_size": ("CREATE DATABASE depot", "SELECT pg_database_size('depot')", SUCCESS),
    "execute": (CREATION, "DO $$ BEGIN EXECUTE 'TABLE trains'; END $$", SUCCESS),
}


def try_statement_or_copy(connection, sql):
    if not sql.startswith("COPY"):
        return try_statement(connection, sql)
    try:
        with connection.cursor().copy(sql) as copy:
            if "STDOUT" in sql:
                list(copy)
    except psycopg.Error as error:
        return error.sqlstate
    return SUCCESS


@contextlib.contextmanager
def delay_decision(cluster, change, tmp_path):
    """Commits `change` at site 1, and keeps the disk of site 2 slow."""
    migrator = cluster.connect(1)
    with inject_fault(cluster.pids[2, 1], "log-writer", "fdatasync", f"delay_enter={SYNC_DELAY}",
                      tmp_path / "trace"):
        wait_until(lambda: try_statement(migrator, change) == SUCCESS)
        yield


@pytest.mark.parametrize("name", CASES)
def test_statement_sees_acknowledged_change(start_cluster, tmp_path, name):
    change, statement, expected_sqlstate = CASES[name]
    cluster = start_cluster(2)
    application = cluster.connect(2)
    application.execute("CREATE " + TABLE.format("wagons", "next_wagon", "wagons"))
    with delay_decision(cluster, change, tmp_path):
        sqlstate = try_statement_or_copy(application, statement)
    assert sqlstate in (expected_sqlstate, *RETRYABLE_ABORTS)
    wait_until(lambda: try_statement_or_copy(application, statement) == expected_sqlstate)


def test_failed_prepare_leaves_no_statement(start_cluster, tmp_path):
    cluster = start_cluster(2)
    application = cluster.connect(2)
    application.execute("CREATE TABLE wagons (id integer)")
    with delay_decision(cluster, REMOVAL, tmp_path):
        sqlstate = try_statement(
            application, "SET LOCAL statement_timeout = 100; PREPARE list_wagons AS TABLE wagons")
    assert sqlstate in ("57014", "42P01", *RETRYABLE_ABORTS)
    assert try_statement(application, "DEALLOCATE list_wagons") == "26000"


def try_login(cluster, database):
    try:
        cluster.connect(2, dbname=database).close()
    except psycopg.OperationalError as error:
        return "missing" if "does not exist" in str(error) else "unavailable"
    return "connected"


@pytest.mark.parametrize("change, database, expected", [
    ("CREATE DATABASE depot", "depot", "connected"), ("DROP DATABASE yard", "yard", "missing"),
], ids=["created", "dropped"])
def test_login_sees_acknowledged_change(start_cluster, tmp_path, change, database, expected):
    cluster = start_cluster(2)
    cluster.execute("CREATE DATABASE yard", site=2)
    with delay_decision(cluster, change, tmp_path):
        outcome = try_login(cluster, database)
    assert outcome in (expected, "unavailable")
    wait_until(lambda: try_login(cluster, database) == expected)
