"""examples/replicate.py keeps two rows that have one row_id at two sites."""
import pytest

from local_cluster import poll_until, wait_until
from log_readers import create_backup
from site_faults import restore_sites
from support import BY_SITE, SUCCESS, run_replica, try_statement

QUERY = "SELECT site, id FROM events ORDER BY site, id"


@pytest.mark.parametrize("key_change", ["SELECT", "ALTER TABLE events ADD PRIMARY KEY (site, id)"])
def test_restore_brings_back_a_moved_row(start_cluster, postgresql, tmp_path, key_change):
    cluster = start_cluster(2, rtt_ms="2")
    cluster.execute(f"""CREATE TABLE events (site integer NOT NULL, id integer) {BY_SITE};
                        INSERT INTO events VALUES (2, 7)""")
    cluster.execute(key_change)
    create_backup(cluster, tmp_path)
    cluster.execute("UPDATE events SET site = 1")
    restore_sites(cluster, tmp_path, 2)
    with run_replica(cluster, postgresql) as replica:
        wait_until(lambda: try_statement(replica, QUERY) == SUCCESS, 60)
        assert replica.execute(QUERY).fetchall() == [(1, 7), (2, 7)]
        cluster.execute("UPDATE events SET id = 8 WHERE site = 1")
        cluster.execute("DELETE FROM events WHERE site = 2")
        cluster.execute("INSERT INTO events VALUES (1, 9); UPDATE events SET site = 2")
        poll_until(lambda: replica.execute(QUERY).fetchall() == [(2, 8), (2, 9)], 60)
        assert replica.execute(QUERY).fetchall() == [(2, 8), (2, 9)]
