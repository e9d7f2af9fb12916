"""Fixtures for the tests of client programs."""
import subprocess

import pytest


@pytest.fixture(scope="session")
def node_command(tmp_path_factory):
    """Runs Node.js with Debian's node-pg, which apt cannot install beside another Node.js build."""
    directory = tmp_path_factory.mktemp("node")
    subprocess.run(["apt-get", "download", "node-pg", "node-split2", "node-xtend"], cwd=directory,
                   check=True)
    for package in directory.glob("*.deb"):
        subprocess.run(["dpkg", "--extract", package, directory], check=True)
    return ["env", f"NODE_PATH={directory}/usr/share/nodejs", "node"]
