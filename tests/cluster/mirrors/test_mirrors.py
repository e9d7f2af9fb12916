"""Mirrors are built, followed, dropped and rebuilt on a running cluster."""
import shutil
import time

import pytest

from fault_support import connect_to_site, execute_with_retries
from local_cluster import wait_until

ROW_COUNT = 20_000
STALE = "SET interlock.max_staleness = '1h'"


def create_slots(cluster, options):
    execute_with_retries(
        cluster, "CREATE TABLE slots (site integer, id integer, holder text, available integer, "
                 f"PRIMARY KEY (site, id)) WITH (site_column = 'site'{options})")
    for site in cluster.sites:
        execute_with_retries(cluster, f"INSERT INTO slots SELECT {site}, id, 'holder ' || id, 10 "
                                      f"FROM generate_series(1, {ROW_COUNT}) AS id")


def read_mirror_states(cluster):
    return execute_with_retries(cluster, "SELECT table_name, site, source_site, is_ready AND "
                                         "lag_ms < 1000 FROM interlock_mirrors ORDER BY 2, 3")


def wait_for_mirrors(cluster):
    expected = [["slots", str(site), str(source), "t"]
                for site in cluster.sites for source in cluster.sites if site != source]
    wait_until(lambda: [list(row) for row in read_mirror_states(cluster)] == expected)


def check_mirror(cluster, expected_sum):
    """Reads site 2's rows at site 1 while only a mirror can answer."""
    query = "SELECT count(*), sum(available) FROM slots WHERE site = 2"
    expected = [[str(ROW_COUNT), str(expected_sum)]]
    wait_for_mirrors(cluster)
    with connect_to_site(cluster, 1) as connection:
        connection.fetch_rows(STALE)
        wait_until(lambda: [list(row) for row in connection.fetch_rows(query)] == expected)
        cluster.run_command("partition", site=2)
        assert [list(row) for row in connection.fetch_rows(query)] == expected
        assert [list(row) for row in connection.fetch_rows(
            "SELECT id FROM slots WHERE site = 2 AND holder = 'holder 77'")] == [["77"]]
        cluster.run_command("heal")


def add_to_slots(cluster):
    execute_with_retries(cluster, "UPDATE slots SET available = available + 1 WHERE site = 2")


def test_mirror_is_built_and_dropped_online(start_cluster):
    cluster = start_cluster(3, 3, rtt_ms="4:8")
    create_slots(cluster, "")
    execute_with_retries(cluster, "CREATE INDEX ON slots (holder)")
    assert read_mirror_states(cluster) == []
    execute_with_retries(cluster, "ALTER TABLE slots SET (mirrored = true)")
    add_to_slots(cluster)
    check_mirror(cluster, 11 * ROW_COUNT)

    execute_with_retries(cluster, "ALTER TABLE slots SET (mirrored = false)")
    wait_until(lambda: read_mirror_states(cluster) == [])
    add_to_slots(cluster)
    execute_with_retries(cluster, "ALTER TABLE slots SET (mirrored)")
    check_mirror(cluster, 12 * ROW_COUNT)

    with connect_to_site(cluster, 1) as connection:
        for options, code in (("mirrored = 'sometimes'", "22023"), ("site_column = 'id'", "23514")):
            assert connection.execute_batch(
                [f"ALTER TABLE slots SET ({options})"]).error_code == code


def test_stale_reads_of_all_sites_outlast_the_retention_of_versions(start_cluster):
    cluster = start_cluster(3, 3, rtt_ms="4:8")
    create_slots(cluster, ", mirrored = true")
    check_mirror(cluster, 10 * ROW_COUNT)
    wait_for_mirrors(cluster)
    with connect_to_site(cluster, 1) as writer, connect_to_site(cluster, 1) as reader:
        reader.fetch_rows(STALE)
        # The partition freezes the read timestamp, which must first pass site 3's insert.
        wait_until(lambda: reader.fetch_rows("SELECT count(*) FROM slots")[0][0]
                   == str(3 * ROW_COUNT))
        cluster.run_command("partition", site=2)
        end_time = time.monotonic() + 17
        while time.monotonic() < end_time:
            writer.fetch_rows("UPDATE slots SET holder = 'changed' WHERE site IN (1, 3) AND id = 1")
            assert reader.fetch_rows("SELECT count(*) FROM slots")[0][0] == str(3 * ROW_COUNT)
            time.sleep(0.5)


def test_new_leader_copies_no_rows(start_cluster):
    def read_copied_bytes():
        (copied_bytes,), = execute_with_retries(
            cluster, "SELECT max(copied_bytes) FROM interlock_mirrors WHERE site = 1")
        return int(copied_bytes)

    cluster = start_cluster(3, 3, rtt_ms="4:8")
    create_slots(cluster, ", mirrored = true")
    check_mirror(cluster, 10 * ROW_COUNT)
    # The stream delivers these values, which are much larger than all that was copied so far.
    execute_with_retries(cluster, "UPDATE slots SET holder = repeat('x', 500) "
                                  "WHERE site = 2 AND id <> 77")
    cluster.run_command("kill", site=1, node=cluster.wait_for_leader(1)["node"])
    check_mirror(cluster, 10 * ROW_COUNT)
    assert read_copied_bytes() < 400 * ROW_COUNT


@pytest.mark.parametrize("on_followers", ["true", "false"])
def test_mirror_survives_failovers_and_a_damaged_copy(start_cluster, on_followers):
    cluster = start_cluster(3, 3, rtt_ms="4:8", settings=[f"mirror.on_followers={on_followers}"])
    create_slots(cluster, ", mirrored = true")
    wait_for_mirrors(cluster)
    for site in (1, 2):
        cluster.run_command("kill", site=site, node=cluster.wait_for_leader(site)["node"])
    add_to_slots(cluster)
    check_mirror(cluster, 11 * ROW_COUNT)

    cluster.run_command("kill", site=1)
    for mirrors in cluster.directory.glob("site1-node*/mirrors"):
        (mirrors / "site-2" / "manifest").write_text("damaged")
        shutil.rmtree(mirrors / "site-3")
    cluster.start()
    add_to_slots(cluster)
    check_mirror(cluster, 12 * ROW_COUNT)
