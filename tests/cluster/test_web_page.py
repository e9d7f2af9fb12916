"""The web page, in a real browser."""
import contextlib
import re

import psycopg
import pytest
from selenium.webdriver.common.by import By
from selenium.webdriver.common.keys import Keys
from selenium.webdriver.support.select import Select

from browser import open_web_page
from http_client import fetch_status
from local_cluster import wait_until

MARKUP = "<img src=x onerror=alert(1)>"


def get_text(driver, selector):
    return driver.execute_script("return document.querySelector(arguments[0]).innerText", selector)


def count_elements(driver, selector):
    return driver.execute_script("return document.querySelectorAll(arguments[0]).length", selector)


def cause_lock_timeout(cluster):
    """A transaction of site 2 aborts one of site 3, on a row of site 1 whose key is MARKUP."""
    update = "UPDATE items SET note = 'changed' WHERE site = 1 AND name = %s"
    with cluster.connect(2) as holder, cluster.connect(3) as waiter, holder.transaction():
        holder.execute(update, [MARKUP])
        waiter.execute("SET lock_timeout = 50")
        with pytest.raises(psycopg.errors.DeadlockDetected):
            waiter.execute(update, [MARKUP])


def check_selection_and_settings_stay(driver):
    driver.execute_script("getSelection().selectAllChildren("
                          "document.querySelector('#hot-rows tbody td:nth-child(3)'))")
    driver.execute_async_script("refreshStatus().then(arguments[0])")
    assert driver.execute_script("return getSelection().toString().trim()") == f"(1, {MARKUP})"

    driver.find_element(By.ID, "sites").send_keys(Keys.TAB)
    driver.execute_async_script("refreshStatus().then(arguments[0])")
    assert count_elements(driver, "#commit-chart path.dimmed") == 2
    assert count_elements(driver, "#sites tr:focus") == 1

    for selector_id, value in (("range", "30"), ("locks-held", "5")):
        Select(driver.find_element(By.ID, selector_id)).select_by_value(value)
    driver.refresh()
    wait_until(lambda: count_elements(driver, "#locks-held option"))
    assert driver.execute_script("return [...document.querySelectorAll('select')]"
                                 ".map(selector => selector.value)") == ["30", "p99_ms", "5"]


def check_phone_shows_main_figures(driver):
    driver.execute_cdp_cmd("Emulation.setDeviceMetricsOverride",
                           {"width": 360, "height": 640, "deviceScaleFactor": 2, "mobile": True})
    assert driver.execute_script("""
        scrollTo(0, 0);
        return document.documentElement.scrollWidth <= 360 &&
            [...document.querySelectorAll("#health, .total")].every(
                element => element.getBoundingClientRect().bottom <= 640)""")


def test_page_follows_the_cluster(create_cluster):
    cluster = create_cluster(nodes_per_site=1)
    cluster.execute("CREATE TABLE items (site integer, name text, note text, "
                    "PRIMARY KEY (site, name)) WITH (site_column = 'site')")
    cluster.execute("INSERT INTO items VALUES (1, %s, '')", [MARKUP])

    with open_web_page(cluster, cluster.wait_for_leader(1)) as driver:
        wait_until(lambda: get_text(driver, "#health") == "All nodes of 3 sites serve")
        assert count_elements(driver, "#sites tbody tr") == 3

        def shows_commits():
            cluster.execute("UPDATE items SET note = 'sampled' WHERE site = 1")
            return re.search("[1-9]", get_text(driver, "#total-commits"))

        wait_until(shows_commits)
        for chart in ["commit", "abort", "timeout", "table"]:
            wait_until(lambda: count_elements(driver, f"#{chart}-chart path[d*=L]") == 3)

        cause_lock_timeout(cluster)
        wait_until(lambda: MARKUP in get_text(driver, "#hot-rows"))
        assert count_elements(driver, "img") == 0
        wait_until(lambda: "Site 2\t0\t0\t1" in get_text(driver, "#abort-causes"))
        check_selection_and_settings_stay(driver)
        check_phone_shows_main_figures(driver)
        assert driver.get_log("browser") == []

        cluster.run_command("partition", site=3)
        wait_until(lambda: get_text(driver, "#health") == "Site 3 does not answer")
        cluster.run_command("kill", site=1)
        wait_until(lambda: re.search(r"This node does not answer.* The figures are [\d.]+ s old",
                                     get_text(driver, "#health")))


def test_page_names_failed_nodes_and_shows_an_outage(create_cluster):
    cluster = create_cluster(site_count=2)
    _, follower, survivor = cluster.get_nodes(2)
    name = f"Site 2 node {follower['node']}"
    with open_web_page(cluster, cluster.wait_for_leader(1)) as driver:
        def count_line_segments():
            return driver.execute_script("return document.querySelectorAll('#commit-chart path')[1]"
                                         "?.getAttribute('d').split('M').length - 1")

        cluster.run_command("kill", site=2, node=follower["node"])
        wait_until(lambda: get_text(driver, "#health") == f"{name} is down")
        cluster.run_command("restart", site=2, node=follower["node"])
        wait_until(lambda: f"{name} is back" in get_text(driver, "#health"))
        wait_until(lambda: count_line_segments() == 1)

        failed = [node["node"] for node in cluster.get_nodes(2) if node["node"] != survivor["node"]]
        for node in failed:
            cluster.run_command("kill", site=2, node=node)
        with open_web_page(cluster, survivor) as survivor_driver:
            wait_until(lambda: get_text(survivor_driver, "#health") == "This site has no leader")
            assert get_text(survivor_driver, "#total-commits") == "no data"
            assert get_text(survivor_driver, "#in-doubt") == "No data"
            assert "Site 1\tno data" in get_text(survivor_driver, "#sites")
        wait_until(lambda: get_text(driver, "#health") == "Site 2 does not answer")
        for node in failed:
            cluster.run_command("restart", site=2, node=node)
        wait_until(lambda: count_line_segments() == 2)


def test_page_shows_waiters_trials_and_all_in_doubt_transactions(create_cluster):
    cluster = create_cluster(site_count=1, nodes_per_site=1)
    cluster.execute("CREATE TABLE items (id integer PRIMARY KEY, value integer); "
                    "INSERT INTO items VALUES (1, 0), (2, 0)")
    node = cluster.wait_for_leader(1)
    with open_web_page(cluster, node) as driver, contextlib.ExitStack() as stack:
        holder, middle, last = (stack.enter_context(contextlib.closing(cluster.connect()))
                                for _ in range(3))
        ids = []
        for connection, row_id in ((holder, 1), (middle, 2), (last, 0)):
            connection.execute("SET lock_timeout = '20s'; BEGIN")
            connection.execute(f"UPDATE items SET value = 1 WHERE id = {row_id}")
            ids.append(connection.execute("SELECT pg_current_xact_id()::text").fetchone()[0])
        middle.pgconn.send_query(b"UPDATE items SET value = 2 WHERE id = 1")
        last.pgconn.send_query(b"UPDATE items SET value = 2 WHERE id = 2")
        wait_until(lambda: f"{ids[1]} → {ids[0]}" in get_text(driver, "#lock-waits"))

        # Rows that take minutes of load to produce are rendered from a copy of the status.
        status = fetch_status(cluster, node)
        status["views"]["interlock_in_doubt"] = 120 * [{"site": 1, "age_ms": 1}]
        status["views"]["interlock_trials"] = [{
            "site": 1, "age_ms": 0, "locks_held": 3, "timeout_ms": 200, "tried_timeout_ms": 450,
            "own_gain": -6.439, "neighbour_gain": 0.0953, "verdict": "rejected"}]
        in_doubt, trials = driver.execute_script("""
            renderDetails(arguments[0]);
            renderTrials(arguments[0]);
            return ["in-doubt", "trials"].map(id => getElement(id).innerText)""", status)
        assert in_doubt.startswith("100 of 120")
        assert re.search(r"\d\d:\d\d:\d\d\tSite 1.*200 → 450 ms with 3 locks held\t-99.8%\t\+10%",
                         trials)
        assert re.search(r"Site 1(\t[\d.,]+){4}", get_text(driver, "#timeouts"))
