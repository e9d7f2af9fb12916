"""Fixtures for every test that needs a running server. See cluster/harness/servers.py.

No server outlives a test file. Otherwise a result could depend on which files a worker ran before.
"""
import contextlib
import uuid

import pytest

pytest.register_assert_rewrite("support")

from servers import run_cluster, run_postgresql  # noqa: E402
from support import start_cluster  # noqa: E402, F401


@pytest.fixture(scope="module")
def cluster():
    """3 sites of 3 nodes, 4 to 8 ms apart. A file shares it: use unique names, inject no faults."""
    with run_cluster() as shared_cluster:
        yield shared_cluster


@pytest.fixture
def create_cluster():
    """A function that returns a private cluster for this test. It takes run_cluster's options."""
    with contextlib.ExitStack() as stack:
        yield lambda **options: stack.enter_context(run_cluster(**options))


@pytest.fixture(scope="module")
def postgresql():
    """A PostgreSQL 15 server that a file shares, as the reference for results."""
    with run_postgresql() as server:
        yield server


@pytest.fixture
def table_name():
    """A name that no other test uses."""
    return f"t_{uuid.uuid4().hex[:12]}"
