"""An index has every row after a forced recovery during its build."""

import shutil
import time

import pytest

from local_cluster import wait_until
from support import BY_SITE, SUCCESS, fetch_value, insert_series, start_call, try_statement


@pytest.mark.parametrize("loses_entries", [False, True], ids=["control", "lost_entries"])
def test_index_is_complete_after_a_forced_recovery_during_its_build(start_cluster, loses_entries):
    """The finished index lacks the entries that the forced recovery lost, so reads miss rows."""
    row_count = 1_500_000
    cluster = start_cluster(2, 3, rtt_ms="80:80", settings=["storage.memory_mib=128"])
    connection = cluster.connect(1, cluster.find_node("leader"))
    connection.execute("CREATE TABLE slots (site integer, id bigint, code bigint, "
                       f"PRIMARY KEY (site, id)) {BY_SITE}")
    insert_series(cluster.connect(2, 1), "slots", "2, n, n", row_count)
    survivor = cluster.find_node("follower", 2)
    lost_nodes = [node for node in (1, 2, 3) if node != survivor]

    start_call(try_statement, cluster.connect(1, 1),
               "CREATE INDEX slots_code ON slots (site, code)")
    time.sleep(1)
    if loses_entries:
        cluster.kill_process(cluster.pids[2, survivor])
    time.sleep(0.7)
    cluster.run_command("kill", site=2)
    for node in lost_nodes:
        if loses_entries:
            shutil.rmtree(cluster.directory / f"site2-node{node}")
        cluster.run_command("restart", site=2, node=node)
    cluster.run_command("restart", "--force-recovery", site=2, node=survivor)

    sql = "CREATE INDEX IF NOT EXISTS slots_code ON slots (site, code)"
    wait_until(lambda: try_statement(connection, sql) == SUCCESS, 120)
    assert fetch_value(connection, "SELECT count(*) FROM slots WHERE code + 0 > 0") == row_count
    query = f"SELECT count(*) FROM slots WHERE site = 2 AND code BETWEEN 1 AND {row_count}"
    assert fetch_value(connection, query) == row_count
