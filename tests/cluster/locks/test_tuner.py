"""Lock timeouts and the tuner on real processes. tests/tuning measures how well it learns."""
import itertools
import random
import threading
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from local_cluster import wait_until
from support import RETRYABLE_ERRORS

ROWS_PER_SITE = 4


def create_rows(cluster):
    cluster.execute("CREATE TABLE wagons (site integer, id integer, booking bigint, "
                    "PRIMARY KEY (site, id)) WITH (site_column = 'site')")
    for site in cluster.sites:
        cluster.execute(f"INSERT INTO wagons SELECT {site}, n, 0 "
                        f"FROM generate_series(1, {ROWS_PER_SITE}) AS n")


def lock_row(connection, site, row_id):
    connection.execute("UPDATE wagons SET booking = 1 WHERE site = %s AND id = %s AND booking >= 0",
                       [site, row_id])


def read_table(cluster, site):
    return cluster.execute("SELECT timeout_ms, mode FROM interlock_timeouts WHERE site = %s "
                           "ORDER BY locks_held", [site], site=site)


def test_long_timeout_keeps_a_queue_behind_a_cross_site_deadlock(start_cluster):
    cluster = start_cluster(2, rtt_ms="4:8",
                            settings=["tuner.mode=off", "tuner.initial_timeout_ms=20000",
                                      "site.2.tuner.initial_timeout_ms=8000"],
                            uses_driver_defaults=True)
    create_rows(cluster)
    with (cluster.connect(1) as survivor, cluster.connect(2) as victim,
          cluster.connect(1) as bystander, ThreadPoolExecutor() as executor):
        for site, connection in enumerate((survivor, victim), 1):
            connection.execute("BEGIN")
            lock_row(connection, site, 1)
        survivor_wait = executor.submit(lock_row, survivor, 2, 1)
        victim_wait = executor.submit(lock_row, victim, 1, 1)
        bystander_wait = executor.submit(lock_row, bystander, 1, 1)
        wait_until(lambda: cluster.execute(
            "SELECT site, home_site, holder_site, locks_held FROM interlock_lock_waits "
            "ORDER BY 1, 2") == [(1, 1, 1, 0), (1, 2, 1, 1), (2, 1, 2, 1)] or None)

        with pytest.raises(psycopg.errors.DeadlockDetected):
            victim_wait.result()
        survivor_wait.result()
        survivor.execute("COMMIT")
        bystander_wait.result()
    assert cluster.execute("SELECT * FROM interlock_abort_causes") == [(1, 1, 2, 1)]


def test_learned_table_survives_a_restart(start_cluster):
    cluster = start_cluster(2, rtt_ms="4:8", settings=["tuner.initial_timeout_ms=1500"],
                            uses_driver_defaults=True)
    create_rows(cluster)
    rows = list(itertools.product(cluster.sites, range(1, ROWS_PER_SITE + 1)))
    stop_event = threading.Event()

    def run_client(index):
        generator = random.Random(index)
        with cluster.connect(index % 2 + 1) as connection:
            while not stop_event.is_set():
                try:
                    with connection.transaction():
                        for site, row_id in generator.sample(rows, 3):
                            lock_row(connection, site, row_id)
                except RETRYABLE_ERRORS:
                    pass

    with ThreadPoolExecutor(8) as executor:
        clients = [executor.submit(run_client, index) for index in range(8)]
        try:
            # A site that misses the winning trial takes its result from the other site.
            wait_until(lambda: cluster.execute(
                "SELECT DISTINCT site FROM interlock_trials WHERE kind = 'joint' "
                "AND (verdict LIKE 'accepted%' OR verdict = 'restored') "
                "OR kind = 'peers' AND verdict = 'applied' "
                "ORDER BY 1") == [(1,), (2,)] or None,
                timeout_seconds=120)
        finally:
            stop_event.set()
        for client in clients:
            client.result()
    assert cluster.execute("SELECT site FROM interlock_trials WHERE kind = 'joint' "
                           "AND (verdict LIKE 'accepted%' OR verdict = 'restored')")

    # The pin stops the trial that may still be running, and the write follows it in the log.
    cluster.execute("SELECT interlock_pin_timeouts(1)")
    cluster.execute("DELETE FROM wagons WHERE site = 1")
    learned_table = read_table(cluster, 1)
    assert learned_table != [(1500, "pinned")] * 10
    cluster.run_command("restart", site=1)
    cluster.wait_until_serving()
    assert read_table(cluster, 1) == learned_table
