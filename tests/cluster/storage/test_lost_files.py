"""A site of one node serves every row or none after it loses a file, and destroys no other file."""

import os
import re
import shutil
import signal
import subprocess

import pytest

from fault_injection import inject_fault
from local_cluster import EXECUTABLE, erase_position_record, wait_until
from servers import run_interlock
from support import SUCCESS, try_statement

ROW_COUNT = 600


def create_bookings(start_cluster):
    """The node has several checkpoints, a log of several segments, and commits in the last one."""
    cluster = start_cluster(is_manual=True, settings=["raft.checkpoint_entries=250"])
    assert cluster.poll_query("CREATE TABLE bookings (id integer PRIMARY KEY, note text)")
    with cluster.connect() as connection:
        for row_id in range(ROW_COUNT):
            connection.execute(f"INSERT INTO bookings VALUES ({row_id}, repeat('x', 3000))")
    return cluster


def count_bookings(cluster):
    return cluster.poll_query("SELECT count(note) FROM bookings", timeout_s=60).fetchone()[0]


def is_start_refused(cluster):
    cluster.start_node(1)
    process = cluster.processes[1, 1]
    wait_until(lambda: process.poll() is not None or cluster.is_healthy(), 60)
    if process.poll() is None:
        return False
    assert process.returncode > 0
    assert "restore a backup" in cluster.read_log().splitlines()[-1]
    return True


def remove_path(path):
    shutil.rmtree(path) if path.is_dir() else path.unlink()


def truncate_path(path):
    if path.is_dir():
        shutil.rmtree(path)
        path.mkdir()
    else:
        os.truncate(path, len(path.read_bytes().rstrip(b"\0")) // 2)


@pytest.mark.parametrize("damage_path", [remove_path, truncate_path])
@pytest.mark.parametrize("stop_signal", [signal.SIGTERM, signal.SIGKILL], ids=["stop", "kill"])
def test_any_lost_file_is_harmless_or_can_be_put_back(start_cluster, stop_signal, damage_path):
    cluster = create_bookings(start_cluster)
    cluster.stop_node(1, signal_number=stop_signal)
    directory = cluster.get_data_directory(1, 1)
    erase_position_record(directory)  # Each start below rolls the directory back.
    intact_directory = directory.rename(directory.with_name("intact"))
    for intact_path in sorted(intact_directory.rglob("*")):
        shutil.copytree(intact_directory, directory)
        path = directory / intact_path.relative_to(intact_directory)
        print(f"path={path}")
        damage_path(path)
        if is_start_refused(cluster):
            if intact_path.is_dir():
                shutil.copytree(intact_path, path, dirs_exist_ok=True)
            else:
                shutil.copy(intact_path, path)
            assert not is_start_refused(cluster)
        assert count_bookings(cluster) == ROW_COUNT
        cluster.stop_node(1, signal_number=signal.SIGKILL)
        erase_position_record(directory)
        shutil.rmtree(directory)


def test_forced_recovery_accepts_a_log_whose_end_is_unknown(start_cluster):
    cluster = create_bookings(start_cluster)
    cluster.stop_node(1)
    (cluster.get_data_directory(1, 1) / "log" / "end").unlink()
    assert is_start_refused(cluster)
    assert "--force-recovery" in cluster.read_log().splitlines()[-1]

    process = subprocess.Popen(
        [EXECUTABLE, "node", *cluster.get_node_options(1, 1), "--force-recovery"])
    cluster.processes[1, 1], cluster.pids[1, 1] = process, process.pid
    assert count_bookings(cluster) == ROW_COUNT
    cluster.stop_node(1)
    assert not is_start_refused(cluster)


def test_restored_node_does_not_start_without_its_rows(start_cluster, tmp_path):
    cluster = create_bookings(start_cluster)
    run_interlock("backup", "--url", cluster.get_url(), "--output-dir", tmp_path / "backup")
    restored = start_cluster(is_manual=True, is_started=False)
    run_interlock("restore", "--backup", tmp_path / "backup", *restored.get_node_options(1, 1))
    rows_directory = restored.get_data_directory(1, 1) / "rows"
    moved_directory = rows_directory.rename(tmp_path / "moved_rows")
    assert is_start_refused(restored)
    assert not rows_directory.exists()

    moved_directory.rename(rows_directory)
    assert not is_start_refused(restored)
    assert count_bookings(restored) == ROW_COUNT


def test_damaged_last_frame_is_reported_after_a_power_loss(start_cluster, tmp_path):
    """Putting back an earlier log/end simulates the loss of its writes, unless they were synced."""
    cluster = create_bookings(start_cluster)
    directory = cluster.get_data_directory(1, 1) / "log"
    earlier_end = (directory / "end").read_bytes()
    with inject_fault(cluster.pids[1, 1], "log-writer", "fdatasync", "delay_enter=1",
                      tmp_path / "trace", [directory / "end"]):
        cluster.connect().execute("INSERT INTO bookings VALUES (-1, 'last booking')")
        cluster.stop_node(1, signal_number=signal.SIGKILL)
    if ") = 0" not in (tmp_path / "trace").read_text():
        (directory / "end").write_bytes(earlier_end)
    segment, = (path for path in directory.glob("*.segment")
                if b"last booking" in path.read_bytes())
    contents = segment.read_bytes()
    segment.write_bytes(contents[:contents.index(b"last booking")].ljust(len(contents), b"\0"))
    if not is_start_refused(cluster) and count_bookings(cluster) != ROW_COUNT + 1:
        pytest.fail("the node serves without an acknowledged row")


def test_commit_is_not_acknowledged_before_the_log_end_is_durable(start_cluster, tmp_path):
    cluster = create_bookings(start_cluster)
    connection = cluster.connect()
    with inject_fault(cluster.pids[1, 1], "log-writer", "fdatasync", "error=EIO",
                      tmp_path / "trace", [cluster.get_data_directory(1, 1) / "log" / "end"]):
        assert try_statement(connection, "INSERT INTO bookings VALUES (-1)") != SUCCESS


def test_log_end_is_synced_after_it_is_written(start_cluster, tmp_path):
    cluster = create_bookings(start_cluster)
    with inject_fault(cluster.pids[1, 1], "log-writer", "fdatasync,pwrite64", "delay_enter=1",
                      tmp_path / "trace", [cluster.get_data_directory(1, 1) / "log" / "end"]):
        for _ in range(2):
            cluster.connect().execute("INSERT INTO bookings SELECT min(id) - 1 FROM bookings")
        cluster.stop_node(1)
    calls = re.findall(r"(pwrite64|fdatasync)\(", (tmp_path / "trace").read_text())
    assert calls[-2:] == ["pwrite64", "fdatasync"]
