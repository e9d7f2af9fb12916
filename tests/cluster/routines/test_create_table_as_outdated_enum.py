"""CREATE TABLE AS gives a column the current definition of its enum."""
from concurrent.futures import ThreadPoolExecutor

import pytest
from psycopg.pq import DiagnosticField

from local_cluster import wait_until
from support import SUCCESS, fetch_value, try_statement

CHANGE = "ALTER TYPE state RENAME VALUE 'held' TO 'sold'; ALTER TYPE state ADD VALUE 'refunded'"


@pytest.fixture
def enum_cluster(start_cluster):
    cluster = start_cluster()
    cluster.execute("CREATE TYPE state AS ENUM ('held')")
    return cluster


def assert_current_labels(cluster):
    connection = cluster.connect()
    assert (fetch_value(connection, "SELECT state::text FROM seats"),
            try_statement(connection, "INSERT INTO seats VALUES ('refunded')"),
            try_statement(connection, "INSERT INTO seats VALUES ('held')")
            ) == ("sold", SUCCESS, "22P02")


def run_beside_change(cluster, change, statement, has_parameter=True):
    """Commits `change` while `statement` waits for the schema lock, and returns its SQLSTATE."""
    changer, creator = cluster.connect(), cluster.connect()
    type_oid = fetch_value(changer, "SELECT oid FROM pg_type WHERE typname = 'state'")
    parameters = ([b"held"], [type_oid]) if has_parameter else ([], [])
    changer.execute(f"BEGIN; {change}")
    with ThreadPoolExecutor() as executor:
        creation = executor.submit(creator.pgconn.exec_params, statement.encode(), *parameters)
        wait_until(lambda: creation.done() or cluster.execute(
            "SELECT 1 FROM pg_locks WHERE NOT granted"))
        changer.execute("COMMIT")
        return creation.result().error_field(DiagnosticField.SQLSTATE)


@pytest.mark.parametrize("creation", [
    "CREATE TABLE seats AS SELECT initial AS state",
    "EXECUTE 'CREATE TABLE seats AS SELECT $1 AS state' USING initial"], ids=["static", "using"])
def test_variable_after_a_change_of_its_enum(enum_cluster, creation):
    enum_cluster.execute(
        f"DO $$ DECLARE initial state := 'held'; BEGIN {CHANGE}; {creation}; END $$")
    assert_current_labels(enum_cluster)


@pytest.mark.parametrize("value", ["$1", "$1::state"], ids=["parameter", "cast"])
def test_parameter_beside_another_sessions_change(enum_cluster, value):
    statement = f"CREATE TABLE seats AS SELECT {value} AS state"
    assert run_beside_change(enum_cluster, CHANGE, statement) is None
    assert_current_labels(enum_cluster)


def test_variable_beside_another_sessions_change(enum_cluster):
    enum_cluster.execute("CREATE TABLE source AS SELECT 'held'::state")
    statement = """DO $$ DECLARE initial state := (TABLE source); BEGIN
                     CREATE TABLE seats AS SELECT initial::state AS state; END $$"""
    assert run_beside_change(enum_cluster, CHANGE, statement, has_parameter=False) is None
    assert_current_labels(enum_cluster)


def test_parameter_of_a_dropped_enum_is_refused(enum_cluster):
    statement = "CREATE TABLE seats AS SELECT $1 AS state"
    assert run_beside_change(enum_cluster, "DROP TYPE state", statement) == b"42704"


@pytest.mark.parametrize("value", ["initial", "ARRAY[initial]"], ids=["scalar", "array"])
def test_variable_of_a_dropped_enum_is_refused(enum_cluster, value):
    assert try_statement(enum_cluster.connect(), f"""
        DO $$ DECLARE initial state := 'held'; BEGIN
          DROP TYPE state; CREATE TABLE seats AS SELECT {value} AS state; END $$""") == "42704"
