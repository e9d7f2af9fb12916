"""A site of three resumes after the graceful reboot of one follower, although the other fails."""
import json
import signal

import pytest

from local_cluster import erase_position_record, wait_until
from servers import run_interlock


def list_followers(cluster):
    output = run_interlock("status", "--config", cluster.config_path, "--json").stdout
    return [entry["node"] for entry in json.loads(output)["nodes"] if entry["role"] == "follower"]


@pytest.mark.xfail(strict=False, reason="RST-2: the stop leaves no witness, so no majority returns")
def test_follower_fails_during_the_graceful_reboot_of_another(start_cluster):
    cluster = start_cluster(1, 3, is_manual=True)
    assert cluster.poll_query("CREATE TABLE bookings (id integer)")
    stopped_node, failed_node = list_followers(cluster)
    cluster.stop_node(1, stopped_node)
    erase_position_record(cluster.get_data_directory(1, stopped_node))
    cluster.stop_node(1, failed_node, signal.SIGKILL)
    wait_until(lambda: any("resigned" in cluster.read_log(1, node) for node in (1, 2, 3)), 10)
    cluster.start_node(1, stopped_node)
    assert cluster.poll_query("INSERT INTO bookings VALUES (1)", 1, stopped_node)
