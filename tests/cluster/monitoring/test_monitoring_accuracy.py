"""What /health, /metrics, /status and the web page say about standbys, lost regions and retries."""
import json

import pytest

from browser import get_text, open_web_page, wait_for_health
from http_client import fetch_path, fetch_status
from local_cluster import poll_until, wait_until
from regions import wait_for_takeover
from support import create_counters, fetch_value, start_call, try_statement


@pytest.fixture
def standby_cluster(start_cluster):
    cluster = start_cluster(3, survival="standby")
    cluster.wait_until_protected()
    return cluster


def find_standby(cluster):
    return next(node for node in cluster.get_nodes(1) if node["role"] == "standby")


def get_header_text(driver):
    return " ".join(get_text(driver, selector) for selector in ("#health", "#remedy", "#ended"))


@pytest.mark.xfail(strict=True, reason="MON-1: a standby answers 200, although it refuses clients")
def test_health_of_a_standby_is_503(standby_cluster):
    standby = find_standby(standby_cluster)
    assert not poll_until(lambda: fetch_path(standby_cluster, standby, "/health")[0] != 503, 10)


@pytest.mark.xfail(strict=False, reason="MON-1: only a leader reports that its site is protected")
def test_health_of_a_standby_reports_protection(standby_cluster):
    standby = find_standby(standby_cluster)
    assert poll_until(
        lambda: json.loads(fetch_path(standby_cluster, standby, "/health")[1])["is_protected"], 2)


@pytest.mark.xfail(strict=True, reason="MON-2: a standby answers a member of pg_monitor with 503")
def test_monitoring_user_scrapes_every_node(standby_cluster):
    standby_cluster.execute("CREATE USER viewer PASSWORD 'secret' IN ROLE pg_monitor")
    nodes = standby_cluster.get_nodes()

    def list_failed_scrapes():
        return [(node["role"], status) for node in nodes if (
            status := fetch_path(standby_cluster, node, "/metrics", "viewer:secret")[0]) != 200]

    assert poll_until(lambda: not list_failed_scrapes(), 2), list_failed_scrapes()


@pytest.mark.xfail(strict=False, reason="MON-3: the page says that a removed node is back")
def test_page_announces_no_return_of_a_removed_node(start_cluster):
    cluster = start_cluster(1, 3)
    follower = cluster.find_node("follower")
    with open_web_page(cluster, cluster.wait_for_leader(1)) as driver:
        cluster.run_command("kill", site=1, node=follower)
        wait_for_health(driver, "warning", f"node {follower} is down")
        cluster.remove_nodes(1, follower)
        wait_for_health(driver, "good", "All nodes")
        assert f"node {follower} is back" not in get_header_text(driver)


@pytest.mark.xfail(strict=False, reason="MON-4: the page does not say that the site must move back")
def test_page_names_the_remedy_after_a_takeover(standby_cluster):
    with open_web_page(standby_cluster, standby_cluster.wait_for_leader(1)) as driver:
        standby_cluster.run_command("kill", "--region=2")
        wait_for_takeover(standby_cluster, 2, lost_region=2)
        standby_cluster.run_command("restart", "--region=2")
        wait_for_health(driver, "warning", "is unprotected")
        has_remedy = poll_until(lambda: "move-site" in get_header_text(driver), 3)
        assert has_remedy, get_header_text(driver)


@pytest.mark.xfail(strict=False, reason="MON-5: the node's problem replaces the cause and remedy")
def test_page_of_an_isolated_region_keeps_its_remedy(standby_cluster):
    leader = standby_cluster.wait_for_leader(2)
    with open_web_page(standby_cluster, leader) as driver:
        standby_cluster.run_command("partition", "--region=2")
        wait_for_health(driver, "bad", "is not witnessed")
        assert get_text(driver, "#remedy")


@pytest.mark.xfail(strict=False, reason="MON-6: a stale page says that every site is protected")
def test_stale_page_claims_no_protection(standby_cluster):
    with open_web_page(standby_cluster, standby_cluster.wait_for_leader(1)) as driver:
        wait_until(lambda: "Every site is protected" in get_text(driver, "#survival"))
        standby_cluster.run_command("kill", "--region=1")
        wait_for_health(driver, "bad", "This node does not answer")
        assert "Every site is protected" not in get_text(driver, "#survival")


@pytest.mark.xfail(strict=False, reason="MON-7: no session shows the retries that the site counts")
def test_status_lists_the_session_of_a_counted_retry(start_cluster):
    cluster = start_cluster()
    holder, writer, node = cluster.connect(), cluster.connect(), cluster.wait_for_leader(1)
    create_counters(holder, 1, 1)
    holder.execute("BEGIN; SELECT * FROM counters FOR UPDATE")

    def retry_update():
        while try_statement(writer, "UPDATE counters SET amount = amount * 2") == "40P01":
            pass

    start_call(retry_update)
    observer = cluster.connect()
    wait_until(lambda: fetch_value(observer, "SELECT oldest_retry_ms FROM interlock_sites"), 15)
    assert poll_until(lambda: any(
        session["retries"] for session in fetch_status(cluster, node)["sessions"]), 2)


@pytest.mark.xfail(strict=False, reason="MON-9: reads of another site's row have no latency")
def test_status_has_the_latency_of_remote_reads(start_cluster):
    cluster = start_cluster(2)
    connection, node = cluster.connect(), cluster.wait_for_leader(1)
    create_counters(connection, 2, 1)

    def read_row_and_latency():
        connection.execute("SELECT amount FROM counters WHERE site = 2 AND id = 1")
        return any(sample.get("read_p99_ms")
                   for sample in fetch_status(cluster, node)["sites"][0]["history"])

    assert poll_until(read_row_and_latency, 4)
