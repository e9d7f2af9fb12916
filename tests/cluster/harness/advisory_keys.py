"""Finds advisory locks that another site stores."""
import time

RTT_S = 0.1


def find_remote_key(connection):
    """Returns a key whose lock takes a round trip of RTT_S, so that the other site stores it."""
    for key in range(1, 50):
        durations_s = []
        for function in ("pg_advisory_lock", "pg_advisory_unlock") * 2:
            start_time = time.monotonic()
            connection.execute(f"SELECT {function}({key})")
            durations_s.append(time.monotonic() - start_time)
        if min(durations_s) > 0.9 * RTT_S:
            return key
    raise AssertionError("no advisory lock with a key below 50 needs site=2")
