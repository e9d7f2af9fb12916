"""TRUNCATE needs bounded memory, also when a restart replays many at once."""

from local_cluster import wait_until
from support import fetch_value

MAX_RSS_MIB = 800


def test_repeated_truncate_needs_bounded_memory(start_cluster):
    cluster = start_cluster()
    connection = cluster.connect()
    connection.execute("CREATE TABLE staging (id integer)")
    for index in range(1000):
        connection.execute("TRUNCATE staging")
        connection.execute(f"INSERT INTO staging VALUES ({index})")
        assert cluster.peak_rss_mib < MAX_RSS_MIB, f"{index=}"
    cluster.run_command("kill", site=1)
    cluster.run_command("restart", site=1)
    wait_until(lambda: cluster.get_nodes()[0]["is_serving"], 60)
    assert fetch_value(cluster.connect(), "SELECT array_agg(id) FROM staging") == [index]
    assert cluster.peak_rss_mib < MAX_RSS_MIB
