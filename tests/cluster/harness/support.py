"""The cluster fixture, and the functions that several test files use."""

import concurrent.futures
import contextlib
import json
import os
import pathlib
import re
import shutil
import signal
import subprocess
import sys
import threading
import time

import psycopg
import pytest

from local_cluster import EXECUTABLE, compute_port_count
from port_reservation import reserve_ports

RSS_LIMIT_MIB = 6_000_000_000 >> 20
CLUSTER_TIMEOUT_S = 600
WAN_RTT_MS = "80:120"
BY_SITE = "WITH (site_column = 'site')"
SUCCESS = "00000"
CONNECTION_FAILURE = "08006"
RETRYABLE_ABORTS = ("40001", "40P01")


@pytest.fixture
def start_cluster(tmp_path):
    """Yields a function that starts a cluster. Clusters and their files end with the test."""
    clusters = []

    def start(site_count=1, node_count=1, *, is_manual=False, **options):
        cluster_class = ManualCluster if is_manual else LocalCluster
        port_count = compute_port_count(site_count, node_count)
        base_port = cleanup.enter_context(reserve_ports(port_count))
        cluster = cluster_class(tmp_path / f"cluster{len(clusters)}", base_port, site_count,
                                node_count)
        clusters.append(cluster)
        cleanup.callback(cluster.close)
        cluster.start(**options)
        return cluster

    with contextlib.ExitStack() as cleanup:
        cleanup.callback(shutil.rmtree, tmp_path)
        yield start


@contextlib.contextmanager
def run_replica(cluster, postgresql):
    """Yields a connection to a new database, in which examples/replicate.py copies `cluster`."""
    script = pathlib.Path(__file__).parents[3] / "examples" / "replicate.py"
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


def run_interlock(*arguments, check=True):
    result = subprocess.run([EXECUTABLE, *map(str, arguments)], capture_output=True, text=True,
                            timeout=180)
    if check and result.returncode:
        raise RuntimeError(f"interlock {arguments} exited with {result.returncode}: "
                           f"{result.stderr}")
    return result


class Cluster:
    """Owns the connections, and a watchdog that kills a node above RSS_LIMIT_MIB.

    The watchdog kills every node after CLUSTER_TIMEOUT_S, so that no test waits without end.
    """

    def __init__(self, directory, base_port, site_count, node_count):
        self.directory, self.base_port = directory, base_port
        self.site_count, self.node_count = site_count, node_count
        self.pids = {}  # By (site, node).
        self.peak_rss_mib = 0  # Of the largest node.
        self.connections = []
        self.is_closed = threading.Event()
        threading.Thread(target=self.run_watchdog, daemon=True).start()

    def run_watchdog(self):
        deadline = time.monotonic() + CLUSTER_TIMEOUT_S
        while not self.is_closed.wait(0.02):
            for address, pid in list(self.pids.items()):
                rss_mib = self.read_rss_mib(pid)
                self.peak_rss_mib = max(self.peak_rss_mib, rss_mib)
                if rss_mib > RSS_LIMIT_MIB or (rss_mib and time.monotonic() > deadline):
                    print(f"the watchdog kills node {address}: rss_mib={rss_mib}", file=sys.stderr)
                    self.kill_process(pid)

    def read_rss_mib(self, pid):
        """Returns 0 unless `pid` is a running process of this cluster."""
        with contextlib.suppress(OSError):
            if bytes(self.directory) in pathlib.Path(f"/proc/{pid}/cmdline").read_bytes():
                page_count = int(pathlib.Path(f"/proc/{pid}/statm").read_text().split()[1])
                return page_count * os.sysconf("SC_PAGESIZE") >> 20
        return 0

    def kill_process(self, pid):
        if self.read_rss_mib(pid):
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)

    def get_stopped_nodes(self):
        """Also prints the end of each stopped node's log."""
        addresses = [address for address, pid in self.pids.items() if not self.read_rss_mib(pid)]
        for address in addresses:
            print(self.read_log(*address)[-500:], file=sys.stderr)
        return addresses

    def read_log(self, site=1, node=1):
        return (self.directory / f"site{site}-node{node}.log").read_text()

    def get_url(self, site=1, node=1):
        password = (self.directory / "password").read_text().strip()
        return (f"host=127.0.0.1 port={self.get_sql_port(site, node)} dbname=interlock user=admin "
                f"password={password} sslmode=disable connect_timeout=10")

    def connect(self, site=1, node=1, **options):
        connection = psycopg.connect(self.get_url(site, node), autocommit=True,
                                     prepare_threshold=None, **options)
        self.connections.append(connection)
        return connection

    def close(self):
        self.is_closed.set()
        for pid in self.pids.values():
            self.kill_process(pid)
        self.finish_processes()
        for connection in self.connections:
            with connection.lock:  # A statement may still be running on another thread.
                connection.close()


class LocalCluster(Cluster):
    """A cluster of `interlock local`."""

    def start(self, rtt_ms="10:10", settings=()):
        self.run_local("up", "--sites", self.site_count, "--nodes-per-site", self.node_count,
                       "--rtt-ms", rtt_ms, "--base-port", self.base_port,
                       *(f"--set={setting}" for setting in settings))

    def finish_processes(self):
        run_interlock("local", "down", "--data-dir", self.directory, check=False)

    def run_local(self, command, *arguments):
        run_interlock("local", command, "--data-dir", self.directory, *arguments)
        if command in ("up", "restart"):
            self.pids.update({(node["site"], node["node"]): node["pid"]
                              for node in self.list_nodes()})

    def list_nodes(self):
        status = run_interlock("local", "status", "--data-dir", self.directory, "--json")
        return json.loads(status.stdout)["nodes"]

    def get_sql_port(self, site, node):
        return self.base_port + (site - 1) * self.node_count + node - 1

    def find_node(self, role, site=1):
        """Returns the number of a serving node of `site` that has `role`."""
        nodes = wait_until(lambda: [
            node["node"] for node in self.list_nodes()
            if (node["site"], node["role"], node["is_serving"]) == (site, role, True)], 60)
        assert nodes, f"site={site} has no serving node with role={role}"
        return nodes[0]

    def import_text(self, table, text, *options):
        path = self.directory.parent / f"{table}.csv"
        path.write_text(text)
        return run_interlock("import", "--data-dir", self.directory, "--table", table, path,
                             *options, check=False)


class ManualCluster(Cluster):
    """A cluster of `interlock init`, `bootstrap` and `node`, as in docs/operations.md."""

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.config_path = self.directory / "cluster.toml"
        self.processes = {}
        self.command_prefix = []  # Such as `env` or `prlimit`, with its arguments.

    def start(self, is_bootstrapped=True, host_format="127.0.0.1", settings=()):
        """Without `is_bootstrapped`, only writes the configuration."""
        sites, nodes = range(1, self.site_count + 1), range(1, self.node_count + 1)
        run_interlock("init", "--output-dir", self.directory, *(
            "--site=" + ",".join(f"{host_format.format(site=site, node=node)}:"
                                 f"{self.get_sql_port(site, node)}" for node in nodes)
            for site in sites), *(f"--set={setting}" for setting in settings))
        if is_bootstrapped:
            for site in sites:
                for node in nodes:
                    self.create_node(site, node)
            assert wait_until(self.is_healthy, 30), "the new cluster does not serve"

    def finish_processes(self):
        for process in self.processes.values():
            process.kill()
            process.wait()

    def get_sql_port(self, site, node):
        return self.base_port + 3 * ((site - 1) * self.node_count + node - 1)

    def get_data_directory(self, site, node):
        return self.directory / f"site{site}-node{node}"

    def get_node_options(self, site, node):
        return ["--config", self.config_path, "--site", str(site), "--node", str(node),
                "--data-dir", self.get_data_directory(site, node)]

    def create_node(self, site, node=1, backup=None):
        """Bootstraps a node, or restores it from `backup`, and starts it unless that is refused."""
        command = ["restore", "--backup", backup] if backup else ["bootstrap"]
        result = run_interlock(*command, *self.get_node_options(site, node), check=False)
        print(result.stderr, end="", file=sys.stderr)
        if result.returncode == 0:
            self.start_node(site, node)

    def start_node(self, site, node=1):
        with open(f"{self.get_data_directory(site, node)}.log", "a") as log:
            process = subprocess.Popen(
                [*self.command_prefix, EXECUTABLE, "node", *self.get_node_options(site, node)],
                stdout=log, stderr=log)
        self.processes[site, node], self.pids[site, node] = process, process.pid

    def stop_node(self, site, node=1, signal_number=signal.SIGTERM):
        self.processes[site, node].send_signal(signal_number)
        self.processes[site, node].wait(30)

    def is_healthy(self):
        return run_interlock("status", "--config", self.config_path, check=False).returncode == 0

    def poll_query(self, sql, site=1, node=1, timeout_s=10):
        """Returns the first cursor for which `sql` succeeds, or None after `timeout_s`."""
        errors = []

        def try_query():
            try:
                return self.connect(site, node).execute(sql)
            except psycopg.Error as error:
                errors.append(error)

        if not (cursor := wait_until(try_query, timeout_s)):
            print(f"{sql}: {errors[-1].sqlstate} {errors[-1]}", file=sys.stderr)
        return cursor


def wait_until(condition, timeout_s):
    """Returns the first true value of `condition()`, or its last value after `timeout_s`."""
    deadline = time.monotonic() + timeout_s
    while not (value := condition()) and time.monotonic() < deadline:
        time.sleep(0.1)
    return value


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
    except (psycopg.errors.SerializationFailure, psycopg.errors.DeadlockDetected):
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
        is_answered = wait_until(query.done, 1)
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
