"""The servers that tests connect to. Cluster and PostgreSQL share the methods of Server."""
import contextlib
import subprocess
import tempfile
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg

import local_cluster
import local_postgresql
from port_reservation import reserve_ports

COMMAND_TIMEOUT_SECONDS = 300
PLACEMENT = "WITH (site_column = 'site')"
RETRYABLE_ERRORS = (psycopg.errors.SerializationFailure, psycopg.errors.DeadlockDetected)


class Server:
    """Subclasses define get_connection_parameters(site, node)."""

    def connect(self, site=1, node=None, **overrides):
        """Returns a psycopg connection in autocommit mode, by default to the site's leader."""
        parameters = self.get_connection_parameters(site, node) | {"autocommit": True}
        return psycopg.connect(**parameters | overrides)

    def execute(self, sql, parameters=None, site=1):
        """Runs `sql` on a new connection, and returns its rows, if any."""
        with self.connect(site) as connection:
            cursor = connection.execute(sql, parameters)
            return cursor.fetchall() if cursor.description else None

    def run_client(self, *command, site=1, check=True, **options):
        """Runs a libpq program, such as psql or pgbench, and returns the completed process."""
        environment = local_cluster.build_environment(self.get_connection_parameters(site, None))
        result = subprocess.run(list(map(str, command)), env=environment, capture_output=True,
                                text=True, timeout=COMMAND_TIMEOUT_SECONDS, **options)
        assert not check or result.returncode == 0, result.stdout + result.stderr
        return result


class Cluster(local_cluster.LocalCluster, Server):
    def kill_all_nodes(self):
        with ThreadPoolExecutor(self.site_count) as executor:
            list(executor.map(lambda site: self.run_command("kill", site=site), self.sites))

    def read_logs(self):
        return "".join(f"--- {path.name}\n{path.read_text()[-2000:]}"
                       for path in sorted(self.directory.glob("*.log")))


class PostgreSQL(Server):
    def __init__(self, port):
        self.port = port

    def get_connection_parameters(self, site=1, node=None):
        return {"host": "127.0.0.1", "port": self.port, "user": "postgres", "dbname": "postgres"}


@contextlib.contextmanager
def run_cluster(site_count=3, nodes_per_site=3, rtt_ms="4:8", settings=(), start=True):
    """Yields a Cluster on free ports. Stops it and deletes its data afterwards."""
    port_count = local_cluster.compute_port_count(site_count, nodes_per_site)
    with (reserve_ports(port_count) as base_port,
          tempfile.TemporaryDirectory(prefix="interlock-") as directory):
        cluster = Cluster(Path(directory), base_port, site_count, nodes_per_site, rtt_ms,
                          tuple(settings))
        try:
            if start:
                cluster.start()
            yield cluster
        finally:
            print(cluster.read_logs())  # pytest shows it if the test fails.
            if (cluster.directory / "cluster.toml").exists():
                cluster.kill_all_nodes()
                cluster.stop()


@contextlib.contextmanager
def run_postgresql() -> Iterator[PostgreSQL]:
    """Yields a new PostgreSQL 15 server with UTF-8, byte-order collation and the time zone UTC."""
    with local_postgresql.run_postgresql({"fsync": "off"}) as server:
        yield PostgreSQL(server.port)
