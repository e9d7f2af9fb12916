"""A retirement ends although each process of a feed runs for less than a minute."""
import json
import subprocess
import time

import pytest

from fault_support import run_process
from local_cluster import EXECUTABLE
from support import BY_SITE

TOTAL_SECONDS = 100
RUN_SECONDS = 20


@pytest.mark.xfail(run=False, reason="SIT-2: each process of the feed starts the minute again "
                                     "(not run: it takes 2 minutes)")
def test_site_retires_once_the_feed_has_read_its_log(start_cluster):
    cluster = start_cluster(2, rtt_ms="2:2")
    cluster.execute(f"CREATE TABLE wagons (site integer, id integer) {BY_SITE}; "
                    "INSERT INTO wagons VALUES (2, 1)")
    cursor_options = []
    for _ in range(TOTAL_SECONDS // RUN_SECONDS):
        with run_process([EXECUTABLE, "changes", "--data-dir", cluster.directory, *cursor_options],
                         stdout=subprocess.PIPE, text=True) as feed:
            first_line = feed.stdout.readline()
            if not cursor_options:
                with run_process([EXECUTABLE, "local", "remove-site", "--data-dir",
                                  cluster.directory, "--site", 2, "--move-to", 1]):
                    time.sleep(5)  # The job continues without the command.
            time.sleep(RUN_SECONDS)
            feed.terminate()
            last_line = (first_line + feed.stdout.read()).splitlines()[-1]
        cursor_options = ["--cursor", json.loads(last_line)["cursor"]]
        states = cluster.execute(
            "SELECT DISTINCT site_state FROM interlock_topology WHERE site = 2")
        if states == [("retired",)]:
            break
    assert states == [("retired",)]
