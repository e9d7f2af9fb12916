"""A stale read has every write that was acknowledged interlock.max_staleness before it."""
import time

import psycopg

from local_cluster import wait_until
from support import BY_SITE, SUCCESS, fetch_value, try_statement

PAUSE_SECONDS = 8


def test_follower_keeps_the_limit_after_a_pause(start_cluster):
    """The first batches of its new subscription wait in the socket, and show a long round trip."""
    cluster = start_cluster(2, 3, rtt_ms="100:100")
    follower = cluster.find_node("follower", site=1)
    reader, writer = cluster.connect(1, follower), cluster.connect(2)
    reader.execute("CREATE TABLE seats (site integer PRIMARY KEY, sold integer) "
                   "WITH (site_column = 'site', mirrored = true)")
    reader.execute("INSERT INTO seats VALUES (2, 0)")
    reader.execute(f"SET interlock.max_staleness = '{PAUSE_SECONDS - 1}s'")
    for _ in range(30):  # The follower leaves standby, and gets its batches through its leader.
        reader.execute("SELECT sold FROM seats WHERE site = 2")
        time.sleep(0.1)

    cluster.run_command("partition", site=2)
    time.sleep(1)  # The relayed stream stalls, so the follower subscribes again.
    cluster.run_command("pause", site=1, node=follower)
    cluster.run_command("heal")
    time.sleep(0.5)
    cluster.run_command("partition", site=2)  # The mirror cannot catch up.
    writer.execute("UPDATE seats SET sold = 1 WHERE site = 2")
    time.sleep(PAUSE_SECONDS)
    cluster.run_command("resume", site=1, node=follower)
    time.sleep(0.2)
    try:
        assert fetch_value(reader, "SELECT sold FROM seats WHERE site = 2") == 1
    except psycopg.OperationalError as error:
        assert error.sqlstate in ("40001", "57P01", None)  # The node may count as isolated.


def test_limit_holds_beyond_a_round_trip_of_500_ms(start_cluster):
    rtt_seconds, max_staleness_seconds = 0.9, 0.35
    cluster = start_cluster(2, 1, rtt_ms="900:900")
    cluster.execute("CREATE TABLE seats (site integer, id integer, sold integer, "
                    f"PRIMARY KEY (site, id)) {BY_SITE}")
    cluster.execute("INSERT INTO seats VALUES (1, 1, 0), (1, 2, 0)")
    # After a restart, the logical clock of site 2 is ahead of that of site 1 by the one-way delay.
    cluster.run_command("kill", site=2)
    cluster.run_command("restart", site=2)
    assert cluster.poll_query("SELECT * FROM seats", site=2, timeout_s=60)
    reader, writer = cluster.connect(1), cluster.connect(2)
    reader.execute(f"SET interlock.max_staleness = '{max_staleness_seconds * 1000:.0f}ms'")
    for sold in range(1, 6):
        wait_until(lambda: try_statement(
            writer, f"UPDATE seats SET sold = {sold} WHERE site = 1 AND id = 1") == SUCCESS)
        # The read follows the decision's arrival at site 1. Other reads keep the position recent.
        read_time = time.monotonic() + rtt_seconds / 2 + 0.005 * sold
        while time.monotonic() < read_time:
            reader.execute("SELECT sold FROM seats WHERE site = 1 AND id = 2")
        assert fetch_value(reader, "SELECT sold FROM seats WHERE site = 1 AND id = 1") == sold
