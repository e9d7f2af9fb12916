"""What the fault tests share."""
import contextlib
import dataclasses
import os
import subprocess
import threading
from unittest import mock

import psycopg

from faults.checker import Checker
from faults.client import FEATURES
from faults.connection import Connection
from faults.history import read_records
from faults.injector import export_credentials
from faults.run import RunOptions, record_local_history
from local_cluster import get_endpoint, wait_until

ENVIRONMENT_LOCK = threading.Lock()
MAX_LOGIN_COUNT = 3
LIGHT_LOAD = RunOptions(clients_per_node=1, process_count=2, booking_clients=6, rows_per_site=5000)


@contextlib.contextmanager
def check_history(cluster, features=FEATURES, changes_sites=False):
    """Yields an Injector while clients run, and then asserts that their history has no anomaly."""
    directory = cluster.directory / "history"
    directory.mkdir()
    options = dataclasses.replace(LIGHT_LOAD, features=features, changes_sites=changes_sites)
    with (mock.patch.dict(os.environ),
          record_local_history(cluster, options, directory) as injector):
        wait_for_commits(cluster, cluster.sites)
        if "mirrors" in features:
            wait_until(lambda: count_speculative_transactions(cluster))
        yield injector
        wait_for_commits(cluster, cluster.sites)
    checker = Checker(list(read_records(directory)))
    anomalies = checker.find_anomalies()
    assert anomalies == [], anomalies[:5]
    summary = checker.summarize_history()
    assert summary["outcomes"]["committed"] > 0 and summary["acknowledged_bookings"] > 0


def connect_to_node(cluster, node):
    """Returns a context manager for a Connection to `node`, an entry of `local status`."""
    with ENVIRONMENT_LOCK, mock.patch.dict(os.environ):
        export_credentials(cluster)
        return contextlib.closing(Connection([get_endpoint(node)]))


def connect_to_site(cluster, site):
    """Connects to the leader, which may stop between its selection and the login."""
    for _ in range(MAX_LOGIN_COUNT - 1):
        with contextlib.suppress(psycopg.OperationalError):
            return connect_to_node(cluster, cluster.wait_for_leader(site))
    return connect_to_node(cluster, cluster.wait_for_leader(site))


def execute_with_retries(cluster, sql, site=1):
    """Returns the rows as lists of text."""
    with connect_to_site(cluster, site) as connection:
        return connection.fetch_rows(sql)


def count_speculative_transactions(cluster):
    rows = execute_with_retries(cluster, "SELECT sum(transactions) FROM interlock_speculation")
    return int(rows[0][0] or 0)


def wait_for_commits(cluster, sites, commit_count=20):
    """Waits until the background clients of each site have committed `commit_count` more times."""
    for site in sites:
        with connect_to_site(cluster, site) as connection:
            def read_commit_count():
                rows = connection.fetch_rows(
                    f"SELECT term, commits FROM interlock_sites WHERE site = {site}")
                return tuple(map(int, rows[0])) if rows else None

            term, initial_count = wait_until(read_commit_count)
            wait_until(lambda: (read_commit_count() or ()) >= (term, initial_count + commit_count))


def get_node(cluster, node):
    """Returns the current status of `node`."""
    return next(entry for entry in cluster.get_nodes(node["site"]) if entry["node"] == node["node"])


def read_log(cluster, node):
    return cluster.read_log(node["site"], node["node"])


@contextlib.contextmanager
def run_process(command, **options):
    with subprocess.Popen(list(map(str, command)), **options) as process:
        try:
            yield process
        finally:
            process.kill()
