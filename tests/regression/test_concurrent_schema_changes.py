"""Clients that keep retrying schema changes of different tables must all commit."""

import time

import pytest

from support import BY_SITE, start_call, try_transaction

SITES = range(1, 9)


@pytest.mark.xfail(strict=False, raises=AssertionError,
                   reason="BUG-233: a schema change that waits for another must plan again")
def test_each_client_commits_a_schema_change(start_cluster):
    cluster = start_cluster(len(SITES), rtt_ms="80:120")
    connections = {site: cluster.connect(site) for site in SITES}
    for site in SITES:
        connections[1].execute(f"CREATE TABLE table{site} (site integer PRIMARY KEY) {BY_SITE}")
    commit_counts = dict.fromkeys(SITES, 0)
    deadline = time.monotonic() + 20

    def add_columns(site):
        while time.monotonic() < deadline and not all(commit_counts.values()):
            commit_counts[site] += try_transaction(
                connections[site], f"ALTER TABLE table{site} ADD column{commit_counts[site]} text")

    for call in [start_call(add_columns, site) for site in SITES]:
        call.result()
    assert all(commit_counts.values()), commit_counts
