"""A recovering node answers nothing from its own disk, so it accepts no dropped user over HTTP."""

import base64
import urllib.error
import urllib.request

import pytest

from support import wait_until


def fetch_metrics_status(http_port):
    """Returns the HTTP status for the user `monitor`, or None if the node does not listen."""
    request = urllib.request.Request(
        f"http://127.0.0.1:{http_port}/metrics",
        headers={"Authorization": b"Basic " + base64.b64encode(b"monitor:secret")})
    try:
        with urllib.request.urlopen(request, timeout=30) as response:
            return response.status
    except urllib.error.HTTPError as error:
        return error.code
    except urllib.error.URLError:
        return None


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception,
                   reason="BUG-75: a recovering node checks HTTP passwords against its own disk")
def test_recovering_node_refuses_a_dropped_user(start_cluster):
    cluster = start_cluster(1, 3, settings=["raft.checkpoint_entries=100"])
    leader, follower = cluster.find_node("leader"), cluster.find_node("follower")
    http_port, = (node["http_port"] for node in cluster.list_nodes() if node["node"] == follower)
    connection = cluster.connect(1, leader)
    connection.execute("CREATE USER monitor PASSWORD 'secret' IN ROLE pg_monitor")
    assert wait_until(lambda: fetch_metrics_status(http_port) == 200, 60)
    connection.execute("CREATE TABLE events (id integer)")
    checkpoint_path = cluster.directory / f"site1-node{follower}" / "rows" / "checkpoint"
    checkpoints = set()
    while len(checkpoints) < 3:  # The second may have begun before CREATE USER.
        connection.execute("INSERT INTO events VALUES (1)")
        checkpoints.add(checkpoint_path.read_bytes())
    cluster.run_local("kill", "--site", 1, "--node", follower)
    connection.execute("DROP USER monitor")
    cluster.run_local("kill", "--site", 1)
    cluster.run_local("restart", "--site", 1, "--node", follower)
    status = wait_until(lambda: fetch_metrics_status(http_port), 60)
    assert status
    if status == 200:
        pytest.fail("the node accepts the dropped user")
