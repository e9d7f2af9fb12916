"""Reads a change feed from a cursor."""
import contextlib
import json
import subprocess

from local_cluster import EXECUTABLE


@contextlib.contextmanager
def read_feed_lines(cluster, *options):
    """Yields an iterator over the feed's lines, which ends after at most 30 s."""
    with subprocess.Popen(["timeout", "30", EXECUTABLE, "changes", "--data-dir",
                           cluster.directory, *options], stdout=subprocess.PIPE) as process:
        try:
            yield map(json.loads, process.stdout)
        finally:
            process.terminate()


def fetch_cursor(cluster):
    with read_feed_lines(cluster) as lines:
        return next(lines)["cursor"]


def fetch_first_changes(cluster, cursor):
    with read_feed_lines(cluster, "--cursor", cursor) as lines:
        return next((line["changes"] for line in lines if "changes" in line), [])
