"""With a standby and the other sites as witnesses, a cluster survives the loss of any region."""
import contextlib
import itertools
import os
import shutil
import signal
import time

import pytest

from fault_support import check_history, connect_to_node, execute_with_retries, wait_for_commits
from faults.injector import REGION_FAULTS
from local_cluster import wait_until
from log_readers import (create_backup, follow_changes, restore_cluster, run_archive,
                         wait_for_archive)
from regions import (destroy_region, list_regions, read_survival, wait_for_protection,
                     wait_for_takeover)
from support import SUCCESS, start_call, try_statement

CREATE_ITEMS = ("CREATE TABLE items (site integer, id integer, PRIMARY KEY (site, id)) "
                "WITH (site_column = 'site')")


def insert_items(cluster, number):
    execute_with_retries(cluster, f"INSERT INTO items SELECT site, {number} "
                                  "FROM generate_series(1, 3) site ON CONFLICT DO NOTHING", site=2)


@pytest.mark.parametrize("faults", [("destroy_region", "roll_back_region"),
                                    ("partition_region", "pause_region")], ids="-".join)
def test_history_has_no_anomaly_while_regions_fail(start_cluster, faults):
    cluster = start_cluster(3, 3, rtt_ms="20:30", survival="standby")
    with check_history(cluster) as injector:
        for region, name in enumerate(faults, start=2):
            with REGION_FAULTS[name](injector, region):
                if name != "roll_back_region":
                    leader = wait_for_takeover(cluster, region, region)
                    with connect_to_node(cluster, leader) as connection:
                        connection.fetch_rows(f"CREATE TABLE IF NOT EXISTS {name} (id integer)")
                wait_for_commits(cluster, cluster.sites)
            wait_for_commits(cluster, cluster.sites)
            injector.restore_protection()


def test_feed_and_archive_continue_while_a_region_is_destroyed(start_cluster, tmp_path):
    cluster = start_cluster(3, 1, survival="standby")
    assert [list_regions(cluster, site) for site in cluster.sites] == [[1, 2], [2, 3], [1, 3]]
    execute_with_retries(cluster, CREATE_ITEMS)
    with run_archive(cluster, tmp_path), follow_changes(cluster) as feed:
        create_backup(cluster, tmp_path)
        for region in (1, 2):
            insert_items(cluster, 10 * region)
            cluster.wait_until_protected()
            destroy_region(cluster, region)
            wait_for_takeover(cluster, region, region)
            insert_items(cluster, 10 * region + 1)
            assert read_survival(cluster, "is_protected", site=3) == [["f"]] * 3
            wait_for_archive(cluster)
            cluster.run_command("restart", f"--region={region}")
            cluster.wait_until_protected()
        for number in (10, 11, 20, 21):
            assert [int(change["key"]["id"]) for change in feed.read_changes()] == [number] * 3
        wait_for_archive(cluster)
    restored, _ = restore_cluster(start_cluster, tmp_path, "latest")
    assert restored.execute("SELECT count(*) FROM items") == [(12,)]


def test_feeds_that_read_a_site_through_another_survive_its_takeover(start_cluster):
    """Site 1's writes give site 3 entries with only witness records, at which a page can end."""
    cluster = start_cluster(3, 1, survival="standby")
    execute_with_retries(cluster, CREATE_ITEMS)
    cluster.wait_until_protected()
    numbers = itertools.count()
    is_writing = True

    def write_items():
        while is_writing:
            execute_with_retries(
                cluster, f"INSERT INTO items VALUES (1, {next(numbers)}) ON CONFLICT DO NOTHING")

    with contextlib.ExitStack() as stack:
        feeds = [stack.enter_context(follow_changes(cluster, "--url", cluster.get_url(1)))
                 for _ in range(12)]
        writers = [start_call(write_items) for _ in range(8)]
        try:
            for feed in feeds:
                feed.read_changes()
            destroy_region(cluster, 3)
        finally:
            is_writing = False
        for writer in writers:
            writer.result()
        wait_for_takeover(cluster, 3, 3)
        execute_with_retries(cluster, "INSERT INTO items VALUES (3, -1) ON CONFLICT DO NOTHING")
        for feed in feeds:
            while int(feed.read_changes()[0]["key"]["id"]) != -1:
                pass


def test_standby_is_turned_on_and_off_and_survives_a_restart(start_cluster):
    cluster = start_cluster(3, 1)
    execute_with_retries(cluster, CREATE_ITEMS)
    insert_items(cluster, 1)
    cluster.run_command("set-survival", "standby", "--base-port", cluster.reserve_node_ports(3))
    cluster.survival = "standby"
    wait_for_protection(cluster, [1, 2, 3])
    assert [node["role"] for node in cluster.get_nodes(1)] == ["leader", "standby"]
    insert_items(cluster, 2)
    cluster.stop()
    cluster.start()
    cluster.wait_until_protected()

    cluster.run_command("move-site", "--site=1", "--region=2")
    wait_until(lambda: read_survival(cluster, "problem") == [["sites 1 and 2 share a region"]] * 3)
    cluster.stop()
    cluster.start()
    insert_items(cluster, 3)
    cluster.run_command("move-site", "--site=1", "--region=1")
    wait_for_protection(cluster, [1, 2, 3])

    cluster.run_command("set-survival", "none")
    assert [list_regions(cluster, site) for site in cluster.sites] == [[1], [2], [3]]
    wait_until(lambda: all(f"site {site} no longer sends its log" in cluster.read_log(site)
                           for site in cluster.sites))
    assert execute_with_retries(cluster, "SELECT count(*) FROM items") == [["9"]]
    # Without survival, a site that reaches no other goes on.
    cluster.run_command("partition", "--region=1")
    execute_with_retries(cluster, "INSERT INTO items VALUES (1, 4) ON CONFLICT DO NOTHING")


@pytest.mark.parametrize("first_statement", ["SELECT pg_current_xact_id();", ""])
def test_batch_that_gets_40001_has_not_committed(start_cluster, first_statement):
    cluster = start_cluster(3, 1, rtt_ms="100:100", survival="standby")
    execute_with_retries(cluster, CREATE_ITEMS)
    numbers = itertools.count()

    def insert_until_error(connection):
        for number in numbers:
            sqlstate = try_statement(connection, f"BEGIN; {first_statement} "
                                                 f"INSERT INTO items VALUES (1, {number}); COMMIT")
            if sqlstate != SUCCESS:
                return number, sqlstate

    calls = []
    for connection in [cluster.connect() for _ in range(20)]:
        calls.append(start_call(insert_until_error, connection))
        time.sleep(0.013)  # The commits are spread over a round trip.
    # A stall can synchronize the clients, so that no commit is between a witness and its receipt.
    # Paused witnesses find every client's commit in their sockets, and cannot acknowledge it.
    witness_pids = [cluster.pids[site, 1] for site in (2, 3)]
    for pid in witness_pids:
        os.kill(pid, signal.SIGSTOP)
    time.sleep(0.5)
    cluster.run_command("partition", "--region=1")
    for pid in witness_pids:
        os.kill(pid, signal.SIGCONT)
    sqlstates = dict(call.result() for call in calls)
    wait_for_takeover(cluster, 1, 1)
    rows = execute_with_retries(cluster, "SELECT id FROM items", site=2)
    stored_sqlstates = {sqlstates[int(row[0])] for row in rows if int(row[0]) in sqlstates}
    assert stored_sqlstates and stored_sqlstates <= {"40003", "08006"}


def test_region_returns_with_the_disks_of_an_earlier_primary(start_cluster):
    cluster = start_cluster(3, 1, survival="standby")
    destroy_region(cluster, 3)
    wait_for_takeover(cluster, 3, 3)
    cluster.run_command("restart", "--region=3")
    cluster.wait_until_serving()
    directories = [node["data_dir"] for node in cluster.get_region_nodes(1)]
    cluster.run_command("pause", "--region=1")
    for directory in directories:
        shutil.copytree(directory, directory + ".old")
    cluster.run_command("resume", "--region=1")
    cluster.wait_until_protected()

    destroy_region(cluster, 1)
    for directory in directories:
        shutil.move(directory + ".old", directory)
    cluster.run_command("partition", "--region=1")  # Both of its nodes elect themselves.
    cluster.run_command("restart", "--region=1")
    wait_for_takeover(cluster, 1, 1)
    cluster.run_command("heal")
    cluster.wait_until_protected()
    destroy_region(cluster, 2)
    wait_for_takeover(cluster, 2, 2)


def test_lagging_standby_is_reported_and_fetches_the_tail_in_pages(start_cluster):
    cluster = start_cluster(3, 1, survival="standby")
    execute_with_retries(cluster, "CREATE TABLE notes (id integer PRIMARY KEY, body text)")
    assert cluster.execute("SELECT unavailable_nodes FROM interlock_sites") == [(None,)] * 3
    cluster.wait_until_protected()
    cluster.run_command("kill", site=1, node=2)
    for first_id in range(0, 6000, 1000):
        execute_with_retries(cluster, f"""
            INSERT INTO notes SELECT n, (SELECT string_agg(md5(n || ' ' || part), '')
                                         FROM generate_series(1, 32) part)
            FROM generate_series({first_id}, {first_id} + 999) n ON CONFLICT DO NOTHING""")
    wait_until(lambda: read_survival(cluster, "is_protected")[0] == ["f"])
    destroy_region(cluster, 1)
    cluster.run_command("restart", site=1, node=2)
    wait_for_takeover(cluster, 1, 1)
    assert execute_with_retries(cluster, "SELECT count(*) FROM notes", site=2) == [["6000"]]
    assert "fetching" in cluster.read_log(1, 2)


@pytest.mark.parametrize("has_old_disks", [True, False], ids=["old_disks", "empty_disks"])
def test_cluster_restarts_although_one_region_has_lost_data(start_cluster, has_old_disks):
    cluster = start_cluster(3, 1, survival="standby")
    execute_with_retries(cluster, CREATE_ITEMS)
    directories = [node["data_dir"] for node in cluster.get_region_nodes(1)]
    cluster.wait_until_protected()
    cluster.run_command("kill", "--region=1")
    for directory in directories:
        shutil.copytree(directory, directory + ".old")
    cluster.run_command("restart", "--region=1")
    insert_items(cluster, 1)  # The other sites have now witnessed a later term of site 1.
    cluster.wait_until_protected()
    insert_items(cluster, 2)

    for region in (1, 2, 3):
        cluster.run_command("kill", f"--region={region}")
    for directory in directories:
        shutil.rmtree(directory)
        if has_old_disks:
            shutil.move(directory + ".old", directory)
    for region in (1, 2, 3):
        cluster.run_command("restart", f"--region={region}")
    wait_for_takeover(cluster, 1, 1)
    insert_items(cluster, 3)
    assert execute_with_retries(cluster, "SELECT count(*) FROM items", site=2) == [["9"]]
    cluster.wait_until_protected()


def test_restarted_nodes_resume_their_logs_and_mirrors(start_cluster):
    cluster = start_cluster(3, 3, survival="standby",
                            settings=["raft.checkpoint_entries=100", "raft.retained_log_mib=0"])
    execute_with_retries(cluster, CREATE_ITEMS[:-1] + ", mirrored = true)")
    numbers = itertools.count()

    def write_several_checkpoints():
        with connect_to_node(cluster, cluster.wait_for_leader(1)) as connection:
            for _ in range(400):
                connection.fetch_rows(f"INSERT INTO items VALUES (1, {next(numbers)}) "
                                      "ON CONFLICT DO NOTHING")

    def wait_for_mirrors():
        insert_items(cluster, -1 - next(numbers))
        wait_until(lambda: execute_with_retries(
            cluster, "SELECT count(*) FROM interlock_mirrors WHERE is_ready AND lag_ms < 1000")
            == [["6"]])

    wait_for_mirrors()
    write_several_checkpoints()
    cluster.wait_until_protected()
    snapshot_count = cluster.read_log(1, 4).count("installed a snapshot")
    cluster.run_command("kill", site=1, node=4)
    wait_until(lambda: read_survival(cluster, "problem")[0] == ["it has no running standby"])
    write_several_checkpoints()
    cluster.run_command("restart", site=1, node=4)
    cluster.wait_until_protected()
    assert cluster.read_log(1, 4).count("installed a snapshot") == snapshot_count

    # The mirrors' checkpoints are older than those of site 1, whose leader then changes.
    cluster.run_command("kill", site=3)
    cluster.run_command("restart", site=1, node=cluster.wait_for_leader(1)["node"])
    write_several_checkpoints()
    cluster.run_command("restart", site=3)
    wait_for_mirrors()
    assert not [node for node in cluster.get_nodes(3)
                if "rebuilding the mirror of site 1" in cluster.read_log(3, node["node"])]


def test_sites_change_by_the_procedure_that_the_refusal_names(start_cluster):
    cluster = start_cluster(3, 1, survival="standby")
    execute_with_retries(cluster, CREATE_ITEMS)
    insert_items(cluster, 1)

    def change_sites(change):
        with pytest.raises(RuntimeError, match="remove the standby nodes, set survival to"):
            change()
        cluster.run_command("set-survival", "none")
        change()
        cluster.run_command("set-survival", "standby", "--base-port", cluster.reserve_node_ports(4))
        wait_for_protection(cluster, cluster.sites)

    base_port = cluster.reserve_node_ports(2)
    change_sites(lambda: cluster.add_site(base_port))
    execute_with_retries(cluster, "INSERT INTO items VALUES (4, 2) ON CONFLICT DO NOTHING")
    change_sites(lambda: cluster.remove_site(3, "--move-to=4"))
    destroy_region(cluster, 4)
    wait_for_takeover(cluster, 4, 4)
    assert execute_with_retries(cluster, "SELECT site, id FROM items ORDER BY site, id") == [
        ["1", "1"], ["2", "1"], ["4", "1"], ["4", "2"]]


def test_site_that_is_lost_with_its_standby_is_removed_by_force(start_cluster):
    cluster = start_cluster(4, 1, survival="standby")
    execute_with_retries(cluster, CREATE_ITEMS)
    insert_items(cluster, 1)
    cluster.run_command("kill", site=4)
    wait_until(lambda: "site 4 is unreachable" in cluster.read_log(1))
    cluster.remove_site(4, "--force")
    wait_for_protection(cluster, [1, 2, 3])
    insert_items(cluster, 2)
    destroy_region(cluster, 1)
    wait_for_takeover(cluster, 1, 1)
    assert execute_with_retries(cluster, "SELECT count(*) FROM items", site=2) == [["6"]]
