"""A restore has every commit up to its printed time, also after a site's clock was corrected."""

import datetime
import re
import subprocess

import pytest

from local_cluster import EXECUTABLE, wait_until
from servers import run_interlock
from shifted_clock import CLOCK_SOURCE


def wait_for_archive(cluster):
    """Returns once the archive has a state of a later time, by the node's clock."""
    start_time, = cluster.poll_query("SELECT now()", timeout_s=60).fetchone()
    # The reader was heard after start_time, and had then processed the log up to a later time.
    query = f"""SELECT FROM interlock_log_readers WHERE kind = 'archive' AND lag_ms > 0
                AND now() - lag_ms * interval '1 ms' > timestamptz '{start_time}' + interval '0.5 s'
             """
    connection = cluster.connect()
    wait_until(lambda: connection.execute(query).rowcount, 60)


@pytest.mark.parametrize("clock_offset_s", [0, 3600], ids=["control", "clock_ahead"])
def test_restore_has_commits_after_clock_correction(start_cluster, tmp_path, clock_offset_s):
    library_path = tmp_path / "clock_offset.so"
    subprocess.run(["cc", "-shared", "-fPIC", f"-DCLOCK_OFFSET_S={clock_offset_s}", "-x", "c", "-",
                    "-o", library_path], input=CLOCK_SOURCE, text=True, check=True)
    cluster = start_cluster(is_manual=True)
    cluster.connect().execute("CREATE TABLE bookings (id int PRIMARY KEY)")
    with subprocess.Popen([EXECUTABLE, "archive", "--url", cluster.get_url(), "--output-dir",
                           tmp_path / "archive"]) as archiver:
        try:
            wait_for_archive(cluster)
            run_interlock("backup", "--url", cluster.get_url(), "--output-dir", tmp_path / "backup")
            for booking_id, prefix in enumerate([["env", f"LD_PRELOAD={library_path}"], []]):
                cluster.stop_node(1)
                cluster.command_prefix = prefix
                cluster.start_node(1)
                assert cluster.poll_query(f"INSERT INTO bookings VALUES ({booking_id})",
                                          timeout_s=60)
                wait_for_archive(cluster)
            to_time = datetime.datetime.now(datetime.timezone.utc)  # After both commits.
            cluster.connect().execute("INSERT INTO bookings VALUES (2)")
            wait_for_archive(cluster)
        finally:
            archiver.kill()

    restored = start_cluster(is_manual=True, is_started=False)
    result = run_interlock("restore", "--backup", tmp_path / "backup", "--archive",
                           tmp_path / "archive", "--to-time", to_time.isoformat(),
                           *restored.get_node_options(1, 1))
    printed_time = datetime.datetime.fromisoformat(re.search(r"state of (.*)\.", result.stdout)[1])
    restored.start_node(1)
    rows = restored.poll_query("SELECT id FROM bookings ORDER BY id", timeout_s=60).fetchall()
    assert (rows, printed_time) == ([(0,), (1,)], to_time)
    assert ("the clock of site 1 went back" in result.stderr) == (clock_offset_s != 0)
