"""Transactions at and beyond the size limits of docs/limits.md."""
import contextlib
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from local_cluster import wait_until
from support import BY_SITE

VALUE_BYTES = 16_000_000
# On a busy machine, copying the largest entries could otherwise outlast the election timeout.
SETTINGS = ["raft.election_timeout_ms=5000"]


@pytest.fixture
def two_sites(start_cluster):
    cluster = start_cluster(2, rtt_ms="4:8", uses_driver_defaults=True)
    cluster.execute("CREATE TABLE items (site integer, id integer, body text, "
                    f"PRIMARY KEY (site, id)) {BY_SITE}")
    return cluster


def build_inserts(site, first_id, count):
    return ";".join(f"INSERT INTO items VALUES ({site}, {first_id + index}, "
                    f"repeat('x', {VALUE_BYTES}))" for index in range(count))


@pytest.mark.parametrize("site", [1, 2], ids=["home", "remote"])
def test_oversized_batch_is_refused_whole(two_sites, site):
    with pytest.raises(psycopg.errors.ProgramLimitExceeded):
        two_sites.execute(f"INSERT INTO items VALUES ({3 - site}, 0, '');"
                          + build_inserts(site, 1, 11))
    assert two_sites.execute("SELECT count(*) FROM items") == [(0,)]


def run_writer(cluster, index):
    """Prepares 48 MB at site 2, and inserts row `index` at site 1. Returns the text of a 40001."""
    with cluster.connect() as connection:
        connection.execute("SET lock_timeout = '20s'")
        try:
            connection.execute(build_inserts(2, 3 * index, 3)
                               + f"; INSERT INTO items VALUES (1, {index}, '')")
        except psycopg.errors.SerializationFailure as error:
            return str(error)


def test_prepared_writes_are_limited_but_small_transactions_continue(two_sites):
    """Each writer waits for its lock at site 1. Five fit."""
    with two_sites.connect() as blocker, ThreadPoolExecutor(6) as executor:
        blocker.execute("BEGIN; INSERT INTO items SELECT 1, n, '' FROM generate_series(0, 5) n")
        writers = [executor.submit(run_writer, two_sites, index) for index in range(6)]
        refused = wait_until(lambda: [writer for writer in writers if writer.done()])
        assert "limit of 256 MiB" in refused[0].result()
        two_sites.execute("INSERT INTO items VALUES (2, 100, 'small')")
        blocker.execute("ROLLBACK")
    assert sum(writer.result() is None for writer in writers) == 5
    assert two_sites.execute("SELECT count(*) FROM items") == [(5 * 4 + 1,)]


def test_wait_for_capacity_continues_while_the_queue_advances(two_sites):
    """The last of five queued writers waits for more than 5 s, but one is admitted every 1.3 s."""
    with ThreadPoolExecutor(10) as executor, contextlib.ExitStack() as stack:
        blockers = [stack.enter_context(two_sites.connect()) for _ in range(10)]
        for index, blocker in enumerate(blockers):
            blocker.execute(f"BEGIN; INSERT INTO items VALUES (1, {index}, '')")
        writers = [executor.submit(run_writer, two_sites, index) for index in range(5)]
        wait_until(lambda: two_sites.execute(
            "SELECT 1 FROM interlock_sites WHERE site = 2 AND prepared_transactions = 5"))
        writers += [executor.submit(run_writer, two_sites, index) for index in range(5, 10)]
        for index, blocker in enumerate(blockers):
            time.sleep(1.3 if index < 5 else 0)
            blocker.execute("ROLLBACK")
    assert [writer.result() for writer in writers] == [None] * 10


def test_large_writes_and_results_pass_through_a_follower(start_cluster):
    cluster = start_cluster(1, 3, settings=SETTINGS, uses_driver_defaults=True)
    cluster.execute("CREATE TABLE items (site integer, id integer PRIMARY KEY, body text)")
    follower = cluster.get_nodes(1)[-1]["node"]
    with contextlib.ExitStack() as stack, ThreadPoolExecutor(12) as executor:
        connections = [stack.enter_context(cluster.connect(node=follower)) for _ in range(12)]
        list(executor.map(lambda index: connections[index].execute(build_inserts(1, index, 1)),
                          range(12)))
        sizes = executor.map(lambda connection: len(connection.execute(
            "SELECT body FROM items WHERE id = 1").fetchone()[0]), connections)
        assert list(sizes) == [VALUE_BYTES] * 12
    assert cluster.execute("SELECT count(*) FROM items") == [(12,)]


def test_long_transaction_holds_a_bounded_number_of_locks(two_sites):
    row_count = 45_000
    two_sites.execute(f"INSERT INTO items SELECT 1, n, '' FROM generate_series(1, {row_count}) n")
    with two_sites.connect() as connection, connection.transaction():
        connection.cursor().executemany("UPDATE items SET body = 'x' WHERE site = 1 AND id = %s",
                                        [(index,) for index in range(1, row_count + 1)])
        assert two_sites.execute("SELECT locks FROM interlock_sites WHERE site = 1")[0][0] < 40_000
    assert two_sites.execute("SELECT count(*) FROM items WHERE body = 'x'") == [(row_count,)]
