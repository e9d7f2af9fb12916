"""A READ ONLY DEFERRABLE report at site 1 continues while a standby takes site 3 over."""
import pytest

from regions import destroy_region, wait_for_takeover
from support import WAN_RTT_MS, create_counters, fetch_value

REPORT_SQL = "SELECT count(*) FROM counters"


@pytest.mark.xfail(strict=False, reason="USR-4: the read gets 40001 before the takeover has ended")
def test_long_read_survives_a_takeover(start_cluster):
    cluster = start_cluster(3, 3, rtt_ms=WAN_RTT_MS, survival="standby")
    cluster.wait_until_protected()
    connection = cluster.connect(1)
    create_counters(connection, 3, 100)
    connection.execute("BEGIN READ ONLY DEFERRABLE")
    assert fetch_value(connection, REPORT_SQL) == 300
    destroy_region(cluster, 3)
    assert fetch_value(connection, REPORT_SQL) == 300
    wait_for_takeover(cluster, 3, lost_region=3)
    assert fetch_value(connection, REPORT_SQL) == 300
    connection.execute("COMMIT")
