"""A lock wait lasts at least as long as the client's lock_timeout."""

import time

from support import create_counters, try_statement

LOCK_TIMEOUT_MS = 100


def test_lock_timeout_does_not_expire_early(start_cluster):
    cluster = start_cluster()
    holder, waiter = cluster.connect(), cluster.connect()
    create_counters(holder, 1, 1)
    update = "UPDATE counters SET amount = amount * 2 WHERE site = 1 AND id = 1"
    waiter.execute(f"SET lock_timeout = {LOCK_TIMEOUT_MS}")
    for _ in range(20):
        with holder.transaction():
            holder.execute(update)
            start_time = time.monotonic()
            assert try_statement(waiter, update) == "40P01"
            assert (time.monotonic() - start_time) * 1000 >= LOCK_TIMEOUT_MS
