"""Fixtures for the tests of client programs."""
import pytest

from local_cluster import REPOSITORY


@pytest.fixture(scope="session")
def node_command():
    """Returns the command that runs Node.js with node-postgres."""
    directory = REPOSITORY / "build" / "node_modules"
    assert directory.is_dir(), f"{directory} is missing: run make packages-test"
    # Unlike libpq, it verifies the server under PGSSLMODE=prefer.
    return ["env", "--unset=PGSSLMODE", f"NODE_PATH={directory}", "node"]
