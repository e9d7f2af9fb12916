"""The cluster set-up that the measure_* commands share."""
import argparse
import contextlib
import os
import signal
import tempfile
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Any

import psycopg

import workload
from local_cluster import REPOSITORY, LocalCluster, run_local_cluster

Connection = psycopg.Connection[tuple[Any, ...]]


@contextlib.contextmanager
def run_temporary_cluster(site_count: int, nodes_per_site: int = 3,
                          rtt_ms: str = LocalCluster.rtt_ms,
                          settings: Iterable[str] = ()) -> Iterator[LocalCluster]:
    """Yields a running cluster under build/, and deletes it afterwards, also after SIGTERM."""
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with (tempfile.TemporaryDirectory(prefix="cluster-", dir=REPOSITORY / "build") as directory,
          run_local_cluster(Path(directory), site_count, nodes_per_site, rtt_ms,
                            settings) as cluster):
        yield cluster


def connect_to_site(cluster: LocalCluster, site: int = 1, autocommit: bool = True) -> Connection:
    return psycopg.connect(**cluster.get_connection_parameters(site), autocommit=autocommit)


def load_bookings(cluster: LocalCluster, options: argparse.Namespace) -> None:
    """Points the PG* variables and `options.endpoints` at `cluster`, and loads the tables."""
    os.environ.update(cluster.get_environment())
    options.endpoints = cluster.get_endpoints()
    workload.load_data(options)


def list_node_pids(cluster: LocalCluster) -> list[int]:
    return [node["pid"] for node in cluster.get_status()["nodes"]]
