"""With voters in three regions, a cluster survives the loss of any one."""
import pytest

from fault_support import check_history, connect_to_node, execute_with_retries, wait_for_commits
from faults.injector import REGION_FAULTS
from local_cluster import wait_until
from log_readers import (create_backup, follow_changes, restore_cluster, run_archive,
                         wait_for_archive)
from regions import (destroy_region, list_regions, read_survival, wait_for_protection,
                     wait_for_takeover)
from servers import run_interlock


@pytest.mark.parametrize("faults", [("destroy_region", "roll_back_region"),
                                    ("partition_region", "pause_region")], ids="-".join)
def test_history_has_no_anomaly_while_regions_fail(start_cluster, faults):
    cluster = start_cluster(3, 3, rtt_ms="20:30", survival="voters")
    with check_history(cluster) as injector:
        for region, name in enumerate(faults, start=2):
            with REGION_FAULTS[name](injector, region):
                if name != "roll_back_region":
                    with connect_to_node(cluster, wait_for_takeover(cluster, region, region)) as (
                            connection):
                        connection.fetch_rows(f"CREATE TABLE IF NOT EXISTS {name} (id integer)")
                    wait_until(lambda: read_survival(cluster, "is_protected") == [["f"]] * 3)
                wait_for_commits(cluster, cluster.sites)
            wait_for_protection(cluster, [1, 2, 3])


def test_feed_and_archive_continue_while_a_region_is_destroyed(start_cluster, tmp_path):
    cluster = start_cluster(2, 3, survival="voters")
    assert [list_regions(cluster, site) for site in cluster.sites] == [[1, 2, 3]] * 2
    execute_with_retries(cluster, "CREATE TABLE items (site integer, id integer, PRIMARY KEY "
                                  "(site, id)) WITH (site_column = 'site')")

    def insert_rows(number):
        execute_with_retries(cluster, f"INSERT INTO items VALUES (1, {number}), (2, {number}) "
                                      "ON CONFLICT DO NOTHING", site=2)

    with run_archive(cluster, tmp_path), follow_changes(cluster) as feed:
        create_backup(cluster, tmp_path)
        insert_rows(1)
        destroy_region(cluster, 1)
        insert_rows(2)
        wait_for_archive(cluster)
        cluster.run_command("restart", "--region=1")
        wait_for_protection(cluster, [1, 2])
        destroy_region(cluster, 2)
        wait_for_takeover(cluster, 2, 2)
        insert_rows(3)
        for number in (1, 2, 3):
            assert [int(change["key"]["id"]) for change in feed.read_changes()] == [number] * 2
        wait_for_archive(cluster)
    restored, _ = restore_cluster(start_cluster, tmp_path, "latest")
    assert restored.execute("SELECT count(*) FROM items") == [(6,)]


def test_survival_is_turned_on_and_off_and_sites_move(start_cluster):
    cluster = start_cluster(2, 1)
    execute_with_retries(cluster, "CREATE TABLE items AS SELECT 7 AS id")
    assert read_survival(cluster, "is_protected, survival, problem") == [
        ["f", "none", f"all its voters are in region {region}"] for region in (1, 2)]
    assert "Unprotected against the loss of a region: sites 1, 2" in cluster.run_command("status")
    refusal = run_interlock("topology", "set-survival", "voters", "--config",
                            cluster.directory / "cluster.toml", check=False)
    assert "site 1 would not survive the loss of region 1" in refusal.stderr

    def run_change(command, *arguments, new_node_count):
        cluster.run_command(command, *arguments, "--base-port",
                            cluster.reserve_node_ports(new_node_count))

    run_change("set-survival", "voters", new_node_count=4)
    wait_for_protection(cluster, [1, 2])
    for command, arguments, message in [
            ("remove-node", ["--site=1", "--node=2"], "would not survive the loss of region 1"),
            ("set-survival", ["standby"], "needs at least 3 sites"),
            ("set-survival", ["all"], "unknown survival"),
            ("move-site", ["--site=3", "--region=1"], "site 3 does not exist"),
            ("up", ["--survival=none"], "set-survival")]:
        with pytest.raises(RuntimeError, match=message):
            cluster.run_command(command, *arguments)

    cluster.run_command("move-site", "--site=1", "--region=3")
    wait_for_protection(cluster, [3, 2])
    run_change("move-site", "--site=2", "--region=4", new_node_count=1)
    wait_for_protection(cluster, [3, 4])
    assert list_regions(cluster, 2) == [1, 3, 4]
    cluster.stop()
    cluster.start()
    wait_for_protection(cluster, [3, 4])

    run_change("set-survival", "none", new_node_count=4)
    assert [list_regions(cluster, site) for site in cluster.sites] == [[3] * 3, [4] * 3]
    assert read_survival(cluster, "is_protected, survival") == [["f", "none"]] * 2
    assert execute_with_retries(cluster, "SELECT id FROM items", site=2) == [["7"]]
    cluster.run_command("kill", "--region=4")
    assert read_survival(cluster, "site, is_protected, problem")[1] == [
        "2", "f", "it does not answer"]


def test_five_voters_stay_protected_only_while_any_region_could_fail(start_cluster):
    cluster = start_cluster(1, 5, survival="voters")
    assert list_regions(cluster, 1) == [1, 1, 2, 2, 3]
    assert "Every site is protected" in cluster.run_command("status")
    cluster.run_command("kill", site=1, node=5)
    wait_until(lambda: read_survival(cluster, "is_protected, problem") == [
        ["f", "node 5 in region 3 does not answer"]])
    wait_until(lambda: "loss of a region: site 1. See" in cluster.run_command("status"))
    cluster.run_command("restart", site=1, node=5)
    wait_for_protection(cluster, [1])
    destroy_region(cluster, 1)
    assert wait_for_takeover(cluster, 1, 1)
    cluster.run_command("restart", "--region=1")
    wait_for_protection(cluster, [1])


@pytest.mark.parametrize("arguments, expected_text", [
    (["--site=a,b,c"], "Survival is none"),
    (["--site=a,b@2,c:7000@3", "--site=d@2,e@3,f@1"], "Survival is voters"),
    (["--site=a,b@2,c@3", "--site=d,e,f"], "site 2 would not survive the loss of region 2"),
    (["--site=a,b,c", "--survival=voters"], "site 1 would not survive the loss of region 1"),
    (["--site=a,b,c@2,d@3"], "would not survive the loss of region 1"),
    (["--site=a,b@2", "--survival=none"], "must be in one region, or in three or more"),
    (["--site=a,b@2,c@3", "--survival=standby"], "needs at least 3 sites"),
    (["--site=a,b@2", "--site=c,d@3", "--site=e,f@1", "--survival=standby"], "Survival is standby"),
    (["--site=a,b@2", "--site=c,d@3", "--site=e@1,f@2", "--survival=standby"], "shares region 1"),
    (["--site=a@64"], "invalid region"),
])
def test_init_states_the_survival_or_refuses_the_layout(tmp_path, arguments, expected_text):
    result = run_interlock("init", "--output-dir", tmp_path / "cluster", *arguments, check=False)
    is_accepted = expected_text.startswith("Survival")
    assert (result.returncode == 0) == is_accepted
    assert expected_text in (result.stdout if is_accepted else result.stderr)
    assert (tmp_path / "cluster" / "cluster.toml").exists() == is_accepted
