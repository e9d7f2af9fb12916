"""Controls a cluster on this machine through `interlock local`."""
import contextlib
import json
import os
import subprocess
import sys
import time
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any, TypeVar

from port_reservation import reserve_ports

REPOSITORY = Path(__file__).resolve().parents[1]
EXECUTABLE = Path(os.environ.get("INTERLOCK_EXECUTABLE", REPOSITORY / "build" / "interlock"))
T = TypeVar("T")


def poll_until(condition: Callable[[], T], timeout_seconds: float) -> T:
    """Returns the first true result of `condition`, or its last one after `timeout_seconds`."""
    deadline = time.monotonic() + timeout_seconds
    while not (result := condition()) and time.monotonic() < deadline:
        time.sleep(0.05)
    return result


def wait_until(condition: Callable[[], T | None], timeout_seconds: float = 60) -> T:
    """Returns the first true result of `condition`. Raises TimeoutError."""
    if not (result := poll_until(condition, timeout_seconds)):
        raise TimeoutError(f"{condition} is still false after {timeout_seconds} s")
    return result


def build_for_benchmark() -> None:
    subprocess.run(["make", "-sC", REPOSITORY, "packages-benchmark", "build"], stdout=sys.stderr,
                   check=True)


def get_endpoint(node: dict[str, Any]) -> str:
    """`node` is an entry of `interlock local status`."""
    return f"{node['host']}:{node['sql_port']}"


def get_position_path(data_directory: Path | str) -> Path:
    fields = (Path(data_directory) / "identity").read_text().split()[1:]
    return Path("/dev/shm", "-".join(["interlock", *(field.split("=")[1] for field in fields)]))


def erase_position_record(data_directory: Path | str) -> None:
    """Leaves a stopped node as a reboot of its machine would."""
    with contextlib.suppress(FileNotFoundError):
        get_position_path(data_directory).unlink()


def compute_port_count(site_count: int, nodes_per_site: int, survival: str | None = None) -> int:
    return 3 * site_count * (nodes_per_site + (survival == "standby")) + 1


@dataclass
class LocalCluster:
    directory: Path
    base_port: int
    site_count: int = 8
    nodes_per_site: int = 3
    rtt_ms: str = "80:120"
    settings: tuple[str, ...] = ()  # KEY=VALUE
    executable: Path = EXECUTABLE  # Also of the nodes that a command starts.
    survival: str | None = None  # With "voters", `nodes_per_site` must be 3, or 5 or more.
    retired_sites: tuple[int, ...] = ()  # `site_count` excludes them.

    @property
    def sites(self) -> list[int]:
        return [site for site in range(1, self.site_count + len(self.retired_sites) + 1)
                if site not in self.retired_sites]

    def run_command(self, command: str, *arguments: object, site: int | None = None,
                    node: int | None = None) -> str:
        """Runs `interlock local COMMAND` and returns its output. Raises RuntimeError."""
        selection = [f"--{name}={value}" for name, value in (("site", site), ("node", node))
                     if value is not None]
        result = subprocess.run(
            [self.executable, "local", command, "--data-dir", self.directory, *selection,
             *map(str, arguments)], capture_output=True, text=True)
        if result.returncode != 0:
            raise RuntimeError(f"interlock local {command} failed: {result.stderr}")
        return result.stdout

    def start(self) -> None:
        """Starts every process that is not running, and waits until all sites commit."""
        self.run_command("up", "--sites", self.site_count, "--nodes-per-site", self.nodes_per_site,
                         "--rtt-ms", self.rtt_ms, "--base-port", self.base_port,
                         *([f"--survival={self.survival}"] if self.survival else []),
                         *(f"--set={setting}" for setting in self.settings))

    def add_site(self, base_port: int) -> int:
        """Returns the new site's number. Its nodes use 3 ports each, from `base_port`."""
        self.run_command("add-site", "--nodes", self.nodes_per_site, "--base-port", base_port)
        self.site_count += 1
        return self.sites[-1]

    def remove_site(self, site: int, *options: object) -> None:
        self.run_command("remove-site", *options, site=site)
        self.site_count -= 1
        self.retired_sites += (site,)

    def stop(self) -> None:
        self.run_command("down")

    def get_status(self) -> dict[str, Any]:
        status: dict[str, Any] = json.loads(self.run_command("status", "--json"))
        return status

    def get_nodes(self, site: int | None = None) -> list[dict[str, Any]]:
        """Returns the status of the nodes of `site`, or of all sites, with each leader first."""
        return [node for node in self.get_status()["nodes"] if site in (None, node["site"])]

    def get_region_nodes(self, region: int) -> list[dict[str, Any]]:
        return [node for node in self.get_nodes() if node["region"] == region]

    def wait_until_protected(self) -> None:
        """Also moves home each site that a standby has taken over."""
        def is_protected() -> bool:
            nodes = self.get_nodes()
            for node in nodes if self.survival == "standby" else ():
                if node["role"] == "leader" and node["is_serving"] and (
                        node["region"] != node["site"]):
                    self.run_command("move-site", f"--region={node['site']}", site=node["site"])
            return ({node["site"] for node in nodes if node["is_protected"]} >=
                    {node["site"] for node in nodes})

        wait_until(is_protected)

    def wait_for_leader(self, site: int) -> dict[str, Any]:
        return wait_until(lambda: next((node for node in self.get_nodes(site)
                                        if node["role"] == "leader" and node["is_serving"]), None))

    def wait_until_serving(self) -> None:
        wait_until(lambda: all(node["is_serving"] for node in self.get_status()["nodes"]))

    def get_endpoints(self) -> list[str]:
        """Returns host:port of each site's leader, in site order."""
        nodes = {node["site"]: node for node in reversed(self.get_status()["nodes"])}
        return [get_endpoint(nodes[site]) for site in self.sites]

    def get_connection_parameters(self, site: int = 1, node: int | None = None) -> dict[str, Any]:
        """Returns the libpq parameters for `node`, or for the leader of `site`."""
        status = self.get_status()
        entry = next(entry for entry in status["nodes"]
                     if entry["site"] == site and node in (None, entry["node"]))
        return {"host": entry["host"], "port": entry["sql_port"], "user": status["user"],
                "password": status["password"], "dbname": status["database"]}

    def get_environment(self, site: int = 1, node: int | None = None) -> dict[str, str]:
        return build_environment(self.get_connection_parameters(site, node))


@contextlib.contextmanager
def run_local_cluster(directory: Path, site_count: int, nodes_per_site: int = 3,
                      rtt_ms: str = LocalCluster.rtt_ms,
                      settings: Iterable[str] = (),
                      executable: Path = EXECUTABLE,
                      survival: str | None = None) -> Iterator[LocalCluster]:
    """Yields a running cluster on free ports, and stops it afterwards."""
    with reserve_ports(compute_port_count(site_count, nodes_per_site, survival)) as base_port:
        cluster = LocalCluster(directory, base_port, site_count, nodes_per_site, rtt_ms,
                               tuple(settings), executable, survival)
        cluster.start()
        try:
            yield cluster
        finally:
            cluster.stop()


def build_environment(parameters: dict[str, Any]) -> dict[str, str]:
    """Returns this process's environment with the libpq `parameters` as PG* variables.

    Unless either chooses an sslmode, `interlock` gets the default of the other libpq programs.
    """
    variables = {"PGDATABASE" if name == "dbname" else f"PG{name.upper()}": str(value)
                 for name, value in parameters.items()}
    return {"PGSSLMODE": "prefer"} | dict(os.environ) | variables
