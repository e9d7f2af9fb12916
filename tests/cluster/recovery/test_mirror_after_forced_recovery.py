"""A mirror must not keep commits that its source lost in a forced recovery."""

import shutil
import time

import pytest

from local_cluster import wait_until
from support import SUCCESS, fetch_value, try_statement

QUERY = "SELECT count(*) FROM slots WHERE site = 2"


@pytest.mark.parametrize("is_mirror_restarted", [True, False])
def test_mirror_equals_source_after_forced_recovery(start_cluster, is_mirror_restarted):
    cluster = start_cluster(2, 3)
    survivor = cluster.find_node("follower", 2)
    writer = cluster.connect(2, cluster.find_node("leader", 2))
    writer.execute("CREATE TABLE slots (site integer, id integer, PRIMARY KEY (site, id)) "
                   "WITH (site_column = 'site', mirrored = true)")
    writer.execute("INSERT INTO slots VALUES (2, 0)")
    time.sleep(3)  # Until every mirror is complete and has a checkpoint.
    cluster.run_command("kill", site=2, node=survivor)
    writer.execute("INSERT INTO slots SELECT 2, n FROM generate_series(1, 50000) n")
    writer.execute("DELETE FROM slots WHERE site = 2 AND id > 100")
    time.sleep(4)  # The tombstones make the mirrors flush their rows without a checkpoint.
    cluster.run_command("kill", site=2)
    for node in {1, 2, 3} - {survivor}:
        shutil.rmtree(cluster.directory / f"site2-node{node}")
    if is_mirror_restarted:
        cluster.run_command("restart", site=1)
    for node in {1, 2, 3} - {survivor}:
        cluster.run_command("restart", site=2, node=node)
    cluster.run_command("restart", "--force-recovery", site=2, node=survivor)
    cluster.find_node("leader", 2)
    reader = cluster.connect(1, cluster.find_node("leader"))
    wait_until(lambda: try_statement(reader, QUERY) == SUCCESS, 30)
    assert fetch_value(reader, QUERY) == 1
    time.sleep(8)
    reader.execute("SET interlock.max_staleness = '2s'")
    assert fetch_value(reader, QUERY) == 1
