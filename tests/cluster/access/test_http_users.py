"""A recovering node answers nothing from its own disk, so it accepts no dropped user over HTTP."""

import base64
import urllib.error
import urllib.request

from local_cluster import poll_until, wait_until


def fetch_metrics_status(http_port, credentials="monitor:secret"):
    """Returns the HTTP status, or None if the node does not listen."""
    request = urllib.request.Request(
        f"http://127.0.0.1:{http_port}/metrics",
        headers={"Authorization": b"Basic " + base64.b64encode(credentials.encode())})
    try:
        with urllib.request.urlopen(request, timeout=30) as response:
            return response.status
    except urllib.error.HTTPError as error:
        return error.code
    except urllib.error.URLError:
        return None


def test_recovering_node_refuses_a_dropped_user(start_cluster):
    cluster = start_cluster(1, 3, settings=["raft.checkpoint_entries=100"])
    leader, follower = cluster.find_node("leader"), cluster.find_node("follower")
    http_port, = (node["http_port"] for node in cluster.get_nodes() if node["node"] == follower)
    connection = cluster.connect(1, leader)
    connection.execute("CREATE USER monitor PASSWORD 'secret' IN ROLE pg_monitor")
    wait_until(lambda: fetch_metrics_status(http_port) == 200, 60)
    connection.execute("CREATE TABLE events (id integer)")
    checkpoint_path = cluster.directory / f"site1-node{follower}" / "rows" / "checkpoint"
    checkpoints = set()
    while len(checkpoints) < 3:  # The second may have begun before CREATE USER.
        connection.execute("INSERT INTO events VALUES (1)")
        checkpoints.add(checkpoint_path.read_bytes())
    cluster.run_command("kill", site=1, node=follower)
    connection.execute("DROP USER monitor")
    cluster.run_command("kill", site=1)
    cluster.run_command("restart", site=1, node=follower)
    assert poll_until(lambda: fetch_metrics_status(http_port), 60) == 503
    password = (cluster.directory / "password").read_text().strip()
    assert fetch_metrics_status(http_port, f"admin:{password}") == 200


def test_recovered_node_accepts_only_the_new_password(start_cluster):
    cluster = start_cluster(1, 3)
    leader, follower = cluster.find_node("leader"), cluster.find_node("follower")
    http_port, = (node["http_port"] for node in cluster.get_nodes() if node["node"] == follower)
    connection = cluster.connect(1, leader)
    connection.execute("CREATE USER monitor PASSWORD 'secret' IN ROLE pg_monitor")
    wait_until(lambda: fetch_metrics_status(http_port) == 200, 60)
    cluster.run_command("kill", site=1, node=follower)
    connection.execute("ALTER USER monitor PASSWORD 'other'")
    cluster.run_command("restart", site=1, node=follower)

    def accepts_new_password():
        assert fetch_metrics_status(http_port) != 200
        return fetch_metrics_status(http_port, "monitor:other") == 200

    wait_until(accepts_new_password, 60)
