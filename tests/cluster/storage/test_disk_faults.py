"""A full disk or a corrupt file stops or repairs its node, and never yields a wrong answer."""
import os
import shutil
import subprocess
from pathlib import Path

import pytest

from fault_support import connect_to_site, execute_with_retries, get_node, read_log, run_process
from faults.injector import Injector
from local_cluster import EXECUTABLE, wait_until

STORAGE_FAILURE_STATUS = 74
ROWS_PER_INSERT = 500
MAX_ROW_COUNT = 2_000_000
CHECK_QUERY = "SELECT count(*) FROM items WHERE value = repeat((id * 2654435761)::text, 20)"


def create_items(start_cluster):
    cluster = start_cluster(1, 3, settings=["raft.checkpoint_entries=100"])
    execute_with_retries(cluster, "CREATE TABLE items (id bigint PRIMARY KEY, value text)")
    return cluster


def insert_items_until(cluster, condition):
    """Returns the expected result of CHECK_QUERY."""
    with connect_to_site(cluster, 1) as connection:
        for first_id in range(0, MAX_ROW_COUNT, ROWS_PER_INSERT):
            if condition():
                return [[str(first_id)]]
            connection.fetch_rows(
                "INSERT INTO items SELECT id, repeat((id * 2654435761)::text, 20) "
                f"FROM generate_series({first_id}::bigint, {first_id + ROWS_PER_INSERT - 1}) AS id")
    raise AssertionError(f"{condition} is still false after {MAX_ROW_COUNT} rows")


def build_node_command(cluster, node, data_directory):
    return [EXECUTABLE, "node", "--config", cluster.directory / "cluster.toml", "--site=1",
            f"--node={node['node']}", "--data-dir", data_directory]


def test_full_disk_stops_the_node_and_loses_nothing(start_cluster, tmp_path):
    if subprocess.run(["unshare", "-rm", "true"]).returncode != 0:
        pytest.skip("a small file system needs user namespaces")
    cluster = create_items(start_cluster)
    injector = Injector(cluster)
    node = injector.get_follower(1)
    injector.run_command("kill", node)
    # The node runs on a small file system, whose contents then move to a large one.
    script = ('small=$1 large=$2; shift 2; mount -t tmpfs -o size=80m tmpfs "$small" && '
              'cp -a "$large" "$small/node" && "$@"; status=$?; '
              'rm -r "$large"; cp -a "$small/node" "$large"; exit $status')
    with (open(tmp_path / "log", "w") as log, run_process(
            ["unshare", "-rmp", "--kill-child", "sh", "-c", script, "sh", tmp_path,
             node["data_dir"], *build_node_command(cluster, node, tmp_path / "node")],
            stderr=log) as process):
        expected_rows = insert_items_until(cluster, lambda: process.poll() is not None)
    assert process.returncode == STORAGE_FAILURE_STATUS
    assert "caught up" in (tmp_path / "log").read_text()
    assert "Free disk space" in (tmp_path / "log").read_text()

    with injector.restart_node(node):
        pass
    for other in cluster.get_nodes(1):
        if other["node"] != node["node"]:
            with injector.erase_disk(other):
                pass
    assert execute_with_retries(cluster, CHECK_QUERY) == expected_rows


def flip_bytes(path):
    """Damages the middle of the data, before any zeros that pad it."""
    data = bytearray(path.read_bytes())
    middle = len(data.rstrip(b"\0")) // 2
    data[middle:middle + 8] = bytes(byte ^ 0xff for byte in data[middle:middle + 8])
    path.write_bytes(data)


def truncate_file(path):
    os.truncate(path, len(path.read_bytes().rstrip(b"\0")) // 2)


@pytest.mark.parametrize("pattern, damage_file", [
    ("log/*.segment", flip_bytes), ("log/*.segment", truncate_file), ("log/*.segment", Path.unlink),
    ("rows/*/*.sst", flip_bytes), ("rows/*/*.sst", truncate_file), ("rows/*/*.sst", Path.unlink),
    ("rows/*/MANIFEST-*", flip_bytes), ("rows/*/MANIFEST-*", truncate_file),
    ("rows/checkpoint", flip_bytes), ("rows/checkpoint", Path.unlink), ("identity", flip_bytes),
])
def test_corrupt_file_stops_or_repairs_the_node(start_cluster, pattern, damage_file):
    cluster = create_items(start_cluster)
    injector = Injector(cluster)
    node = next(node for node in cluster.get_nodes(1) if node["node"] == 1)
    directory = Path(node["data_dir"])
    expected_rows = insert_items_until(
        cluster, lambda: len(list(directory.glob("rows/*/*.sst"))) >= 2)
    injector.run_command("kill", node)
    damage_file(max(directory.glob(pattern), key=lambda path: path.stat().st_size))

    def is_stopped():
        return get_node(cluster, node)["role"] == "stopped"

    def has_stopped_or_answered():
        """Only a leader reads its rows, so this moves the leadership until the node has it."""
        if is_stopped() or not all(entry["is_serving"] for entry in cluster.get_nodes(1)):
            return is_stopped()
        leader = cluster.wait_for_leader(1)
        if leader["node"] != node["node"]:
            injector.run_command("restart", leader)
            return False
        assert execute_with_retries(cluster, CHECK_QUERY) == expected_rows
        return True

    try:
        injector.run_command("restart", node)
        wait_until(has_stopped_or_answered, 120)
    except RuntimeError:  # The node has exited at its start, or during the query.
        wait_until(is_stopped)
    if is_stopped():
        last_line = read_log(cluster, node).splitlines()[-1]
        assert str(directory) in last_line and "restart the node with an empty" in last_line
        shutil.rmtree(directory)
        injector.run_command("restart", node)
    cluster.wait_until_serving()
    assert execute_with_retries(cluster, CHECK_QUERY) == expected_rows
