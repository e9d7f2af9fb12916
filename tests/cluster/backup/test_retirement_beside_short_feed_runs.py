"""A retirement ends although each process of a feed runs for less than a minute."""
import json
import subprocess
import time

from fault_support import run_process
from local_cluster import EXECUTABLE, wait_until
from support import BY_SITE

RUN_SECONDS = 22  # An idle feed prints a cursor every 10 s.
MAX_RUN_COUNT = 10


def read_site_states(cluster):
    return cluster.poll_query("SELECT DISTINCT site_state FROM interlock_topology WHERE site = 2",
                              timeout_s=60).fetchall()


def test_site_retires_once_the_feed_has_read_its_log(start_cluster):
    cluster = start_cluster(2, rtt_ms="2:2")
    cluster.execute(f"CREATE TABLE wagons (site integer, id integer) {BY_SITE}; "
                    "INSERT INTO wagons VALUES (2, 1)")
    cursor_options = []
    for _ in range(MAX_RUN_COUNT):
        with run_process([EXECUTABLE, "changes", "--data-dir", cluster.directory, *cursor_options],
                         stdout=subprocess.PIPE, text=True) as feed:
            first_line = feed.stdout.readline()
            if not cursor_options:
                with run_process([EXECUTABLE, "local", "remove-site", "--data-dir",
                                  cluster.directory, "--site", 2, "--move-to", 1]):
                    # The job continues without the command.
                    wait_until(lambda: read_site_states(cluster) != [("active",)])
            time.sleep(RUN_SECONDS)
            feed.terminate()
            last_line = (first_line + feed.stdout.read()).splitlines()[-1]
        cursor_options = ["--cursor", json.loads(last_line)["cursor"]]
        if read_site_states(cluster) == [("retired",)]:
            break
    assert read_site_states(cluster) == [("retired",)]
