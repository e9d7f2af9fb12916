"""Runs `interlock archive`, `backup` and `changes`, and restores what they wrote."""
import contextlib
import datetime
import json
import re
import subprocess
import tempfile
import time

from fault_support import execute_with_retries, run_process
from local_cluster import EXECUTABLE, wait_until


def make_command(cluster, name, *options):
    connection = [] if "--url" in options else ["--data-dir", cluster.directory]
    return [EXECUTABLE, name, *connection, *options]


def run_until_exit(cluster, name, *options):
    """Returns the stderr of a command that must fail."""
    result = subprocess.run(make_command(cluster, name, *options), capture_output=True, text=True,
                            timeout=60)
    assert (result.returncode, result.stdout) == (1, ""), result.stderr
    return result.stderr


def read_clock():
    return datetime.datetime.now(datetime.timezone.utc)


def create_backup(cluster, directory):
    subprocess.run(make_command(cluster, "backup", "--output-dir", directory / "backup"),
                   check=True)


def wait_for_archive(cluster, sites=None):
    """Waits until an archive has all that `sites`, by default all, committed before this call."""
    sites = list(sites or cluster.sites)
    start_time = time.time()

    def has_caught_up():
        elapsed_ms = (time.time() - start_time) * 1000
        return execute_with_retries(
            cluster, "SELECT count(DISTINCT site) FROM interlock_log_readers "
                     f"WHERE kind = 'archive' AND lag_ms < {elapsed_ms} AND lag_ms > idle_ms "
                     f"AND site = ANY(ARRAY{sites})", site=sites[0]) == [[str(len(sites))]]
    wait_until(has_caught_up, 120)


@contextlib.contextmanager
def run_archive(cluster, directory, *options):
    """Archives to `directory`/archive, and yields the process once it has a file of each site."""
    archive = directory / "archive"
    with run_process(make_command(cluster, "archive", "--output-dir", archive, *options),
                     stderr=subprocess.PIPE, text=True) as process:
        started_count = 0
        while started_count < cluster.site_count:
            line = process.stderr.readline()
            assert line and not line.startswith("interlock:"), line
            started_count += line.startswith("Archiving")
        yield process


def restore_cluster(start_cluster, directory, to_time, retired_sites=()):
    """Restores `directory`/backup and /archive. Returns the cluster and the printed time."""
    site_count = len(json.loads((directory / "backup" / "manifest.json").read_text())["sites"])
    cluster = start_cluster(site_count, rtt_ms="4:8", is_started=False)
    cluster.site_count -= len(retired_sites)
    cluster.retired_sites = retired_sites
    output = cluster.run_command(
        "up", "--restore", directory / "backup", "--archive", directory / "archive",
        "--to-time", to_time, "--nodes-per-site", 1, "--base-port", cluster.base_port,
        "--rtt-ms", cluster.rtt_ms)
    return cluster, datetime.datetime.fromisoformat(re.search(r"state of (.*)\.", output)[1])


class Feed:
    """The output of a running `interlock changes`."""

    def __init__(self, process, output):
        self.process, self.output = process, output
        self.cursor = None  # Of the last line that was read.

    def read_line(self):
        text = b""

        def is_line_complete():
            nonlocal text
            text += self.output.readline()
            assert text.endswith(b"\n") or self.process.poll() is None, "the feed has ended"
            return text.endswith(b"\n")
        wait_until(is_line_complete, 120)
        line = json.loads(text)
        self.cursor = line.get("cursor", self.cursor)
        return line

    def read_transaction(self):
        deadline = time.monotonic() + 120
        while "changes" not in (line := self.read_line()):
            assert time.monotonic() < deadline, "the feed has only cursors"
        return line

    def read_changes(self):
        return self.read_transaction()["changes"]


@contextlib.contextmanager
def follow_changes(cluster, *options):
    """Yields a Feed. Unless it has an initial scan, its first cursor has been read."""
    with (tempfile.NamedTemporaryFile() as output, open(output.name, "rb") as lines,
          run_process(make_command(cluster, "changes", *options), stdout=output) as process):
        feed = Feed(process, lines)
        if "--initial-scan" not in options:
            assert list(feed.read_line()) == ["cursor"]
        yield feed
