"""Each program of frameworks/ connects, migrates, introspects, reads, writes and rolls back a
nested transaction. It must print for Interlock what it prints for PostgreSQL.

INTERLOCK_FRAMEWORK_PYTHON names an interpreter with other versions of the Python frameworks. Those
for Node.js run only if INTERLOCK_NODE_MODULES names a directory that has them.
"""

import os
import sys
from pathlib import Path

import pytest

from servers import run_cluster, run_postgresql

DIRECTORY = Path(__file__).with_name("frameworks")
PYTHON = os.environ.get("INTERLOCK_FRAMEWORK_PYTHON", sys.executable)
NODE_MODULES = os.environ.get("INTERLOCK_NODE_MODULES")
COMMANDS = {
    ".py": [PYTHON],
    ".rb": ["ruby"],
    ".java": ["java", "-cp", "/usr/share/java/postgresql.jar"],
    ".js": ["env", f"NODE_PATH={NODE_MODULES}", "node"],
}


@pytest.mark.parametrize("path", sorted(DIRECTORY.glob("*.*")), ids=lambda path: path.stem)
def test_flow_prints_what_it_prints_for_postgresql(path):
    if path.suffix == ".js" and not NODE_MODULES:
        pytest.skip("INTERLOCK_NODE_MODULES is not set")
    with run_cluster(2, rtt_ms="1:2") as cluster:
        with run_postgresql() as postgresql:
            expected, actual = (server.run_client(*COMMANDS[path.suffix], path).stdout
                                for server in (postgresql, cluster))
    assert expected.endswith("done\n")
    assert actual.splitlines() == expected.splitlines()
