"""Runs statements and scripts on a connection, and checks their results."""

import concurrent.futures
import contextlib
import os
import re
import signal
import subprocess
import sys
import time

import psycopg
import pytest

from local_cluster import EXECUTABLE, REPOSITORY, poll_until

WAN_RTT_MS = "80:120"
BY_SITE = "WITH (site_column = 'site')"
SUCCESS = "00000"
CONNECTION_FAILURE = "08006"
RETRYABLE_ABORTS = ("40001", "40P01")
RETRYABLE_ERRORS = (psycopg.errors.SerializationFailure, psycopg.errors.DeadlockDetected)


@contextlib.contextmanager
def run_replica(cluster, postgresql):
    """Yields a connection to a new database, in which examples/replicate.py copies `cluster`."""
    script = REPOSITORY / "examples" / "replicate.py"
    parameters = postgresql.get_connection_parameters()
    url = psycopg.conninfo.make_conninfo(**parameters | {"dbname": "replicate_example"})
    with psycopg.connect(**parameters, autocommit=True) as connection:
        connection.execute("CREATE DATABASE replicate_example")
        process = subprocess.Popen(
            [sys.executable, script, url, EXECUTABLE, "changes", "--url", cluster.get_url()],
            start_new_session=True)
        try:
            with psycopg.connect(url, autocommit=True) as replica:
                yield replica
        finally:
            os.killpg(process.pid, signal.SIGKILL)
            process.wait()
            connection.execute("DROP DATABASE replicate_example WITH (FORCE)")


def fetch_value(connection, sql):
    return connection.execute(sql).fetchone()[0]


def try_statement(connection, sql):
    """Returns the statement's SQLSTATE, which is SUCCESS if it has no error."""
    try:
        connection.execute(sql)
    except psycopg.Error as error:
        return error.sqlstate or CONNECTION_FAILURE
    return SUCCESS


def try_transaction(connection, *statements):
    """Sends each statement separately. Returns False after a retryable abort."""
    try:
        for statement in statements:
            connection.execute(statement)
    except RETRYABLE_ERRORS:
        connection.rollback()
        return False
    return True


def start_call(function, *arguments):
    """Returns a future of function(*arguments), which runs on its own thread."""
    executor = concurrent.futures.ThreadPoolExecutor(1)
    future = executor.submit(function, *arguments)
    executor.shutdown(wait=False)
    return future


def insert_series(connection, table, expressions, row_count):
    """Inserts `expressions` of the bigint n, for n from 1 to `row_count`."""
    for first in range(1, row_count + 1, 100_000):
        last = min(first + 99_999, row_count)
        connection.execute(f"INSERT INTO {table} SELECT {expressions} "
                           f"FROM generate_series({first}::bigint, {last}) n")


def create_counters(connection, site_count, rows_per_site):
    connection.execute("CREATE TABLE counters (site integer, id integer, amount bigint, "
                       f"PRIMARY KEY (site, id)) {BY_SITE}")
    for site in range(1, site_count + 1):
        insert_series(connection, "counters", f"{site}, n, 0", rows_per_site)


def assert_other_session_is_served(cluster, connection, sql):
    """Runs `sql` for up to 5 s, beside queries of another session that must each take under 1 s."""
    observer = cluster.connect()
    statement = start_call(try_statement, connection, sql)
    deadline = time.monotonic() + 5
    while not statement.done() and time.monotonic() < deadline:
        query = start_call(observer.execute, "SELECT 1")
        is_answered = poll_until(query.done, 1)
        assert is_answered, "another session's SELECT 1 has no answer after 1 s"
        query.result()


def format_result(result):
    if result.status == psycopg.pq.ExecStatus.FATAL_ERROR:
        sqlstate = result.error_field(psycopg.pq.DiagnosticField.SQLSTATE)
        return f"ERROR {sqlstate.decode() if sqlstate else CONNECTION_FAILURE}"
    if result.status != psycopg.pq.ExecStatus.TUPLES_OK:
        return result.command_status.decode()
    if result.ntuples == 0:
        return "no rows"
    rows = [[result.get_value(row, column) for column in range(result.nfields)]
            for row in range(result.ntuples)]
    return " / ".join(" | ".join("NULL" if value is None else value.decode() for value in row)
                      for row in rows)


def assert_script_results(connection, script):
    """Sends each statement of `script` as a simple query, and compares its result.

    A statement starts in column 1, and indented lines continue it. A line "-- expected: TEXT" after
    it gives its result, as format_result() writes it. A statement without that line must succeed.
    """
    differences = []
    for sql, expected in re.findall(r"^(\w.*(?:\n .*)*)(?:\n-- expected: (.*))?", script, re.M):
        actual = format_result(connection.pgconn.exec_(sql.encode()))
        if actual != expected and (expected or actual.startswith("ERROR")):
            differences.append(f"{sql}\n  expected: {expected or 'success'}\n  actual:   {actual}")
    if differences:
        pytest.fail("\n".join(differences), pytrace=False)
