"""Fixtures for every test that needs a running server. See cluster/harness/servers.py.

No server outlives a test file. Otherwise a result could depend on which files a worker ran before.
"""
import contextlib
import shutil
import uuid

import pytest

pytest.register_assert_rewrite("support")

from servers import run_cluster, run_postgresql  # noqa: E402

pytest_plugins = ["costs", "scheduling"]
PRIVATE_CLUSTER_TIMEOUT_SECONDS = 600


@pytest.fixture(scope="module")
def cluster():
    """3 sites of 3 nodes, 4 to 8 ms apart. A file shares it: use unique names, inject no faults."""
    with run_cluster(3, 3, rtt_ms="4:8", uses_driver_defaults=True) as shared_cluster:
        yield shared_cluster


@pytest.fixture
def start_cluster(tmp_path):
    """A function that returns a private cluster for this test. It takes run_cluster's arguments."""
    with contextlib.ExitStack() as stack:
        stack.callback(shutil.rmtree, tmp_path)  # Copies of data directories are large.
        yield lambda *arguments, **options: stack.enter_context(
            run_cluster(*arguments, timeout_seconds=PRIVATE_CLUSTER_TIMEOUT_SECONDS, **options))


@pytest.fixture(scope="module")
def postgresql():
    """A PostgreSQL 15 server that a file shares, as the reference for results."""
    with run_postgresql() as server:
        yield server


@pytest.fixture
def connections(cluster, postgresql):
    """A connection to `cluster`, and one to `postgresql`."""
    with cluster.connect() as actual, postgresql.connect() as expected:
        yield actual, expected


@pytest.fixture
def table_name():
    """A name that no other test uses."""
    return f"t_{uuid.uuid4().hex[:12]}"
