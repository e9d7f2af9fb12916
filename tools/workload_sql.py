"""What the workloads share: running SQL at the sites, and choosing a row's site."""
import argparse
import subprocess
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import TypeVar

T = TypeVar("T")


def build_connection_flags(endpoint: str) -> list[str]:
    host, port = endpoint.rsplit(":", 1)
    return ["-h", host, "-p", port]


def run_sql(endpoint: str, sql: str) -> str:
    command = ["psql", "-XAtq", "-v", "ON_ERROR_STOP=1", *build_connection_flags(endpoint)]
    return subprocess.run(command, input=sql, stdout=subprocess.PIPE, text=True,
                          check=True).stdout.strip()


def map_sites(function: Callable[[int, argparse.Namespace], T],
              options: argparse.Namespace) -> list[T]:
    sites = range(1, len(options.endpoints) + 1)
    with ThreadPoolExecutor(len(sites)) as executor:
        return list(executor.map(lambda site: function(site, options), sites))


def list_client_counts(options: argparse.Namespace) -> list[int]:
    """Returns --clients for each site."""
    return [options.clients[index % len(options.clients)]
            for index in range(len(options.endpoints))]


def get_remote_probability(options: argparse.Namespace) -> float:
    """Of each drawn row. The inserted booking, one row in eight, is always a home row."""
    probability: float = options.remote_share * 8 / 7 if len(options.endpoints) > 1 else 0
    return probability


def draw_site(name: str, options: argparse.Namespace) -> str:
    """Returns the pgbench command that sets the variable NAME_site."""
    site_count = len(options.endpoints)
    return (rf"\set {name}_site case when random(1, 1000000) <= "
            f"{round(get_remote_probability(options) * 1e6)} then "
            f"(:home + random(0, {max(site_count - 2, 0)})) % {site_count} + 1 else :home end")
