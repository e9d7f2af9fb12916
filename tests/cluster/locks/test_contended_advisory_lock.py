"""Many sessions request one advisory lock of another site.

If each request held the lock's row for a round trip, the row would serve 10 requests a second.
"""
import concurrent.futures

import pytest

from advisory_keys import find_remote_key
from local_cluster import wait_until
from support import RETRYABLE_ABORTS, SUCCESS, fetch_value, start_call, try_statement

CLIENT_COUNT = 100


@pytest.mark.parametrize("survival", [None, "standby"])
def test_holder_keeps_its_lock_while_others_try_it(start_cluster, survival):
    """The 2,000 requests take about 3 s, and would otherwise take 200 s."""
    cluster = start_cluster(3 if survival else 2, rtt_ms="100:100", survival=survival)
    holder = cluster.connect(1)
    key = find_remote_key(holder)
    clients = [cluster.connect(1) for _ in range(CLIENT_COUNT)]
    holder.execute(f"SELECT pg_advisory_lock({key})")

    def try_lock(client):
        return {fetch_value(client, f"SELECT pg_try_advisory_lock({key})") for _ in range(20)}

    calls = [start_call(try_lock, client) for client in clients]
    for call in concurrent.futures.as_completed(calls, timeout=60):
        assert call.result() == {False}
    assert fetch_value(holder, f"SELECT pg_advisory_unlock({key})")
    assert fetch_value(clients[0], f"SELECT pg_try_advisory_lock({key})")


def test_waiters_take_the_lock_in_turn(start_cluster):
    """20 acquisitions take about 8 s. The waiters' renewals would otherwise leave no time."""
    cluster = start_cluster(2, rtt_ms="100:100")
    connection = cluster.connect(1)
    key = find_remote_key(connection)
    holders, overlaps, acquisitions = set(), [], []

    def hold_lock(client):
        sqlstate = try_statement(client, f"SELECT pg_advisory_lock({key})")
        if sqlstate != SUCCESS:
            return sqlstate
        holders.add(client)
        client.execute("SELECT pg_sleep(0.01)")
        overlaps.append(len(holders) - 1)
        holders.remove(client)
        client.execute(f"SELECT pg_advisory_unlock({key})")
        acquisitions.append(client)
        return sqlstate

    def acquire_with_retries(client):
        while hold_lock(client) in RETRYABLE_ABORTS:
            pass

    for client in [cluster.connect(1) for _ in range(CLIENT_COUNT)]:
        start_call(acquire_with_retries, client)
    wait_until(lambda: len(acquisitions) >= 20, 45)
    assert not any(overlaps)
