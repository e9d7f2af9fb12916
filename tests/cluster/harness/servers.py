"""The servers that tests connect to: LocalCluster, ManualCluster and PostgreSQL."""
import contextlib
import os
import signal
import subprocess
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg

import local_cluster
import local_postgresql
from local_cluster import EXECUTABLE, erase_position_record, poll_until, wait_until
from port_reservation import reserve_ports

COMMAND_TIMEOUT_SECONDS = 300
RSS_LIMIT_MIB = 6_000_000_000 >> 20
PLAIN_PARAMETERS = {"sslmode": "disable", "connect_timeout": 10}


def run_interlock(*arguments, check=True):
    result = subprocess.run([EXECUTABLE, *map(str, arguments)], capture_output=True, text=True,
                            timeout=180)
    if check and result.returncode:
        raise RuntimeError(f"interlock {arguments} exited with {result.returncode}: "
                           f"{result.stderr}")
    return result


class Server:
    """Subclasses define get_connection_parameters(site, node)."""

    def connect(self, site=1, node=None, **overrides):
        """Returns a psycopg connection in autocommit mode."""
        parameters = self.get_connection_parameters(site, node) | {"autocommit": True}
        return psycopg.connect(**parameters | overrides)

    def execute(self, sql, parameters=None, site=1):
        """Runs `sql` on a new connection with the driver's defaults, and returns its rows."""
        with Server.connect(self, site) as connection:
            cursor = connection.execute(sql, parameters)
            return cursor.fetchall() if cursor.description else None

    def run_client(self, *command, site=1, check=True, **options):
        """Runs a libpq program, such as psql or pgbench, and returns the completed process."""
        environment = local_cluster.build_environment(self.get_connection_parameters(site, None))
        result = subprocess.run(list(map(str, command)), env=environment, capture_output=True,
                                text=True, timeout=COMMAND_TIMEOUT_SECONDS, **options)
        assert not check or result.returncode == 0, result.stdout + result.stderr
        return result


class PostgreSQL(Server):
    def __init__(self, port):
        self.port = port

    def get_connection_parameters(self, site=1, node=None):
        return {"host": "127.0.0.1", "port": self.port, "user": "postgres", "dbname": "postgres"}


class Cluster(Server):
    """Owns the connections, and a watchdog that kills a node above RSS_LIMIT_MIB.

    The watchdog kills every node after `timeout_seconds`, so that no test waits without end.
    Subclasses define start(), finish_processes() and get_sql_port(site, node).
    """

    def __init__(self, directory, base_port, site_count, nodes_per_site, *,
                 uses_driver_defaults=False, timeout_seconds=float("inf")):
        self.directory, self.base_port = directory, base_port
        self.site_count, self.nodes_per_site = site_count, nodes_per_site
        self.uses_driver_defaults = uses_driver_defaults
        self.pids = {}  # By (site, node).
        self.peak_rss_mib = 0  # Of the largest node.
        self.connections = []
        self.is_closed = threading.Event()
        threading.Thread(target=self.run_watchdog, args=[time.monotonic() + timeout_seconds],
                         daemon=True).start()

    def run_watchdog(self, deadline):
        while not self.is_closed.wait(0.02 * max(1, len(self.pids) / 3)):
            for address, pid in list(self.pids.items()):
                rss_mib = self.read_rss_mib(pid)
                self.peak_rss_mib = max(self.peak_rss_mib, rss_mib)
                if rss_mib > RSS_LIMIT_MIB or (rss_mib and time.monotonic() > deadline):
                    print(f"the watchdog kills node {address}: rss_mib={rss_mib}", file=sys.stderr)
                    self.kill_process(pid)

    def read_rss_mib(self, pid):
        """Returns 0 unless `pid` is a running process of this cluster."""
        with contextlib.suppress(OSError):
            if bytes(self.directory) in Path(f"/proc/{pid}/cmdline").read_bytes():
                page_count = int(Path(f"/proc/{pid}/statm").read_text().split()[1])
                return page_count * os.sysconf("SC_PAGESIZE") >> 20
        return 0

    def kill_process(self, pid):
        if self.read_rss_mib(pid):
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)

    def get_stopped_nodes(self):
        return [address for address, pid in self.pids.items() if not self.read_rss_mib(pid)]

    def get_data_directory(self, site, node):
        return self.directory / f"site{site}-node{node}"

    def read_log(self, site=1, node=1):
        return (self.directory / f"site{site}-node{node}.log").read_text()

    def read_logs(self):
        """Returns the end of every log."""
        return "".join(f"--- {path.name}\n{path.read_text(errors='replace')[-2000:]}"
                       for path in sorted(self.directory.glob("*.log")))

    def get_connection_parameters(self, site=1, node=None):
        return {"host": "127.0.0.1", "port": self.get_sql_port(site, node or 1), "user": "admin",
                "password": (self.directory / "password").read_text().strip(),
                "dbname": "interlock"}

    def get_url(self, site=1, node=None):
        parameters = self.get_connection_parameters(site, node) | PLAIN_PARAMETERS
        return " ".join(f"{name}={value}" for name, value in parameters.items())

    def connect(self, site=1, node=None, **overrides):
        """Returns a connection in autocommit mode, which stays open until close().

        It uses TLS, and prepares repeated statements, only with `uses_driver_defaults`.
        """
        if not self.uses_driver_defaults:
            overrides = PLAIN_PARAMETERS | {"prepare_threshold": None} | overrides
        connection = super().connect(site, node, **overrides)
        self.connections.append(connection)
        return connection

    def poll_query(self, sql, site=1, node=None, timeout_s=10):
        """Returns the first cursor for which `sql` succeeds, or None after `timeout_s`."""
        errors = []

        def try_query():
            try:
                return self.connect(site, node).execute(sql)
            except psycopg.Error as error:
                errors.append(error)

        if not (cursor := poll_until(try_query, timeout_s)):
            print(f"{sql}: {errors[-1].sqlstate} {errors[-1]}", file=sys.stderr)
        return cursor

    def close(self):
        self.is_closed.set()
        for pid in self.pids.values():
            self.kill_process(pid)
        self.finish_processes()
        for path in self.directory.glob("site*-node*/position_id"):
            erase_position_record(path.parent)
        for connection in self.connections:
            with connection.lock:  # A statement may still be running on another thread.
                connection.close()


class LocalCluster(Cluster, local_cluster.LocalCluster):
    """A cluster of `interlock local`. Where `node` is omitted, it is the site's leader."""

    def __init__(self, *arguments, rtt_ms="10:10", settings=(), survival=None, **options):
        super().__init__(*arguments, **options)
        self.rtt_ms, self.settings, self.survival = rtt_ms, tuple(settings), survival
        self.directory.mkdir()
        self.reservations = contextlib.ExitStack()  # Of the added nodes' ports.

    def run_command(self, command, *arguments, **selection):
        output = super().run_command(command, *arguments, **selection)
        if command in ("up", "restart", "set-survival", "move-site", "add-node", "add-site"):
            self.pids.update({(node["site"], node["node"]): node["pid"]
                              for node in self.get_nodes()})
        return output

    @property
    def is_changed(self):
        return "[topology]" in (self.directory / "cluster.toml").read_text()

    def finish_processes(self):
        run_interlock("local", "down", "--data-dir", self.directory, check=False)
        self.reservations.close()

    def reserve_node_ports(self, node_count):
        """Returns the first of the ports for `node_count` new nodes."""
        return self.reservations.enter_context(reserve_ports(3 * node_count))

    def add_nodes(self, site, node_count=1, replaced_nodes=(), base_port=None):
        replacement = [f"--replace={node}" for node in replaced_nodes]
        self.run_command("add-node", "--nodes", node_count, *replacement, "--base-port",
                         base_port or self.reserve_node_ports(node_count), site=site)

    def add_site(self, base_port=None):
        return super().add_site(base_port or self.reserve_node_ports(self.nodes_per_site))

    def remove_nodes(self, site, *nodes):
        self.run_command("remove-node", site=site, node=",".join(map(str, nodes)))

    def kill_all_nodes(self):
        with ThreadPoolExecutor(self.site_count) as executor:
            list(executor.map(lambda site: self.run_command("kill", site=site), self.sites))

    def get_sql_port(self, site, node):
        if node > self.nodes_per_site or self.is_changed or self.survival == "standby":
            return next(entry["sql_port"] for entry in self.get_nodes(site)
                        if entry["node"] == node)
        return self.base_port + (site - 1) * self.nodes_per_site + node - 1

    def get_connection_parameters(self, site=1, node=None):
        if node is None and (self.nodes_per_site > 1 or self.survival or self.is_changed):
            node = self.get_nodes(site)[0]["node"]
        return super().get_connection_parameters(site, node)

    def find_node(self, role, site=1):
        """Waits for a serving node of `site` that has `role`, and returns its number."""
        return wait_until(lambda: [node["node"] for node in self.get_nodes(site)
                                   if node["role"] == role and node["is_serving"]])[0]

    def import_text(self, table, text, *options):
        path = self.directory.parent / f"{table}.csv"
        path.write_text(text)
        return run_interlock("import", "--data-dir", self.directory, "--table", table, path,
                             *options, check=False)


class ManualCluster(Cluster):
    """A cluster of `interlock init`, `bootstrap` and `node`, as in docs/operations.md.

    Where `node` is omitted, it is node 1.
    """

    def __init__(self, *arguments, host_format="127.0.0.1", settings=(), **options):
        super().__init__(*arguments, **options)
        self.config_path = self.directory / "cluster.toml"
        self.processes = {}
        self.command_prefix = []  # Such as `env` or `prlimit`, with its arguments.
        run_interlock("init", "--output-dir", self.directory, *(
            "--site=" + ",".join(f"{host_format.format(site=site, node=node)}:"
                                 f"{self.get_sql_port(site, node)}"
                                 for node in range(1, self.nodes_per_site + 1))
            for site in range(1, self.site_count + 1)),
            *(f"--set={setting}" for setting in settings))

    def start(self):
        for site in range(1, self.site_count + 1):
            for node in range(1, self.nodes_per_site + 1):
                self.create_node(site, node)
        wait_until(self.is_healthy, 30)

    def finish_processes(self):
        for process in self.processes.values():
            process.kill()
            process.wait()

    def get_sql_port(self, site, node):
        return self.base_port + 3 * ((site - 1) * self.nodes_per_site + node - 1)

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


@contextlib.contextmanager
def run_cluster(site_count=1, nodes_per_site=1, *, is_manual=False, is_started=True, **options):
    """Yields a Cluster on free ports. Stops it and deletes its data afterwards.

    `options` are those of the constructors. The parent of its directory is free for other files.
    """
    cluster_class = ManualCluster if is_manual else LocalCluster
    port_count = local_cluster.compute_port_count(site_count, nodes_per_site,
                                                  options.get("survival"))
    with (reserve_ports(port_count) as base_port,
          tempfile.TemporaryDirectory(prefix="interlock-") as directory,
          contextlib.closing(cluster_class(Path(directory, "cluster"), base_port, site_count,
                                           nodes_per_site, **options)) as cluster):
        try:
            if is_started:
                cluster.start()
            yield cluster
        finally:
            print(cluster.read_logs())  # pytest shows it if the test fails.


@contextlib.contextmanager
def run_postgresql():
    """Yields a new PostgreSQL 15 server with UTF-8, byte-order collation and the time zone UTC."""
    with local_postgresql.run_postgresql({"fsync": "off"}) as server:
        yield PostgreSQL(server.port)
