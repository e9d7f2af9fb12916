"""The web page, in a real browser."""
import contextlib
import re
import subprocess

import psycopg
import pytest
from selenium.webdriver.common.by import By
from selenium.webdriver.common.keys import Keys
from selenium.webdriver.support.select import Select

from browser import (count_elements, count_line_segments, get_text, list_overflowing_elements,
                     open_web_page, set_viewport, wait_for_health)
from http_client import fetch_status
from local_cluster import EXECUTABLE, REPOSITORY, wait_until

MARKUP = "<img src=x onerror=alert(1)>"


def cause_lock_timeout(cluster):
    """A transaction of site 2 aborts one of site 3, on a row of site 1 whose key is MARKUP."""
    update = "UPDATE items SET note = note || '.' WHERE site = 1 AND name = %s"
    with cluster.connect(2) as holder, cluster.connect(3) as waiter, holder.transaction():
        holder.execute(update, [MARKUP])
        waiter.execute("SET lock_timeout = 50")
        with pytest.raises(psycopg.errors.DeadlockDetected):
            waiter.execute(update, [MARKUP])


def check_selection_and_settings_stay(driver):
    # A wait for a schema lock, during the setup, can be listed before that row.
    driver.execute_script("""getSelection().selectAllChildren(
        [...document.querySelectorAll('#hot-rows tbody td:nth-child(3)')]
            .find(cell => cell.textContent.includes(arguments[0])))""", MARKUP)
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
    set_viewport(driver, 360, 640)
    assert driver.execute_script("""
        scrollTo(0, 0);
        return document.documentElement.scrollWidth <= 360 &&
            [...document.querySelectorAll("#health, .total")].every(
                element => element.getBoundingClientRect().bottom <= 640)""")


def check_legend_matches_the_manual(driver):
    manual = (REPOSITORY / "docs" / "tuning.md").read_text().lower()
    legend = get_text(driver, "#trial-legend").lower()
    for verdict in ("inconclusive", "discarded"):
        meaning = re.findall(rf"\| {verdict} \| (.*?) \|", manual)[0]
        assert f"{verdict}: {meaning}." in legend


def test_page_follows_the_cluster(start_cluster):
    cluster = start_cluster(3, rtt_ms="4:8", uses_driver_defaults=True)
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


def test_page_names_failed_nodes_and_shows_an_outage(start_cluster):
    cluster = start_cluster(2, 3, rtt_ms="4:8")
    _, follower, survivor = cluster.get_nodes(2)
    name = f"Site 2 node {follower['node']}"
    with open_web_page(cluster, cluster.wait_for_leader(1)) as driver:
        cluster.run_command("kill", site=2, node=follower["node"])
        wait_until(lambda: get_text(driver, "#health") == f"{name} is down")
        cluster.run_command("restart", site=2, node=follower["node"])
        wait_until(lambda: f"{name} is back" in get_text(driver, "#health"))
        wait_until(lambda: count_line_segments(driver, 2) == 1)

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
        wait_until(lambda: count_line_segments(driver, 2) == 2)


def test_page_shows_waiters_trials_and_all_in_doubt_transactions(start_cluster):
    cluster = start_cluster(uses_driver_defaults=True)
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
        middle.pgconn.send_query(b"UPDATE items SET value = 2 * value WHERE id = 1")
        last.pgconn.send_query(b"UPDATE items SET value = 2 * value WHERE id = 2")
        wait_until(lambda: f"{ids[1]} → {ids[0]}" in get_text(driver, "#lock-waits"))

        # Rows that take minutes of load to produce are rendered from a copy of the status.
        status = fetch_status(cluster, node)
        status["views"]["interlock_in_doubt"] = 120 * [{"site": 1, "age_ms": 1}]
        status["views"]["interlock_trials"] = [{
            "site": 1, "age_ms": 0, "locks_held": 3, "timeout_ms": 200, "tried_timeout_ms": 450,
            "own_gain": -6.439, "neighbour_gain": 0.0953, "verdict": "rejected",
            "score_gain": -0.2231, "score_noise": 0.0296}, {
            "site": 1, "age_ms": 1, "kind": "operator", "change": "reset", "own_gain": None,
            "verdict": "applied"}]
        in_doubt, trials = driver.execute_script("""
            renderDetails(arguments[0]);
            renderTrials(arguments[0]);
            return ["in-doubt", "trials"].map(id => getElement(id).innerText)""", status)
        assert in_doubt.startswith("100 of 120")
        assert re.search(r"\d\d:\d\d:\d\d\tSite 1.*200 → 450 ms with 3 locks held\t-99.8%\t\+10%",
                         trials)
        assert "+10%\t-20% ± 3%\trejected" in trials
        check_legend_matches_the_manual(driver)
        assert "operator\treset\t–\t–\t–\tapplied" in trials
        assert re.search(r"Site 1(\t[\d.,]+){4}", get_text(driver, "#timeouts"))


def test_page_shows_the_root_blocker_and_whole_keys_at_every_width(start_cluster):
    cluster = start_cluster(3, rtt_ms="4:8", uses_driver_defaults=True)
    names = [f"Hamburg Billwerder to Basel Badischer Bahnhof on 2027-01-0{day}" for day in range(4)]
    cluster.execute("CREATE TABLE items (name text PRIMARY KEY, note text); "
                    "CREATE USER clerk PASSWORD 'secret'; GRANT ALL ON items TO clerk")
    with (open_web_page(cluster, cluster.wait_for_leader(1)) as driver,
          contextlib.ExitStack() as stack):
        connections = [stack.enter_context(contextlib.closing(cluster.connect(
            site, user="clerk", password="secret", options="-c lock_timeout=24s",
            application_name=MARKUP))) for site in (3, 2, 1, 2)]
        updates = [f"UPDATE items SET note = note || '{MARKUP}' WHERE name = '{name}'"
                   for name in names]
        cluster.execute("INSERT INTO items SELECT unnest(%s::text[])", [names])
        ids = []
        for connection, update in zip(connections, updates):
            connection.execute("BEGIN")
            ids.append(connection.execute("SELECT pg_current_xact_id()::text").fetchone()[0])
            connection.execute(update)
        for connection, update in zip(connections[1:], updates):
            connection.pgconn.send_query(update.encode())

        command = f"SELECT pg_terminate_backend({connections[0].info.backend_pid});"
        session = (rf"clerk \({re.escape(MARKUP)}\)\s+Site 3 node 1, from 127[\d.]+:\d+\s+"
                   + re.escape(f"idle in transaction\t{updates[0]}\t{command}"))
        wait_until(lambda: re.search(rf"{ids[0]}\t3\t0\t[\d.]+ s\s+{session}",
                                     get_text(driver, "#blockers")))
        assert re.search(rf"write\s+{session}", get_text(driver, "#long-transactions"))
        assert count_elements(driver, "#blockers tbody tr") == 1
        assert re.search("(?s)last 100 lock timeouts.*Recent timeouts",
                         get_text(driver, "section:has(#blockers)"))
        assert count_elements(driver, "img") == 0
        for width in (1280, 360):
            set_viewport(driver, width, 640)
            waits = get_text(driver, "#lock-waits")
            assert " → ".join(ids[2::-1]) in waits and all(name in waits for name in names[:3])
            assert list_overflowing_elements(driver, "html, .limited, .limited td") == []
        driver.find_element(By.ID, "blockers").send_keys(Keys.TAB)
        assert count_elements(driver, "#lock-waits:focus") == 1

        assert cluster.execute(command) == [(True,)]
        wait_until(lambda: command not in get_text(driver, "#blockers"))


def test_page_follows_hot_rows_aborts_and_retries(start_cluster):
    cluster = start_cluster(uses_driver_defaults=True)
    cluster.execute("CREATE TABLE items (id integer PRIMARY KEY); "
                    "INSERT INTO items VALUES (1), (2)")
    with (open_web_page(cluster, cluster.wait_for_leader(1)) as driver,
          cluster.connect() as holder, cluster.connect(options="-c lock_timeout=1") as victim):
        def abort_and_read(row_id, selector):
            with holder.transaction(force_rollback=True):
                holder.execute(f"DELETE FROM items WHERE id = {row_id}")
                with pytest.raises(psycopg.errors.DeadlockDetected):
                    victim.execute(f"SELECT FROM items WHERE id = {row_id} FOR UPDATE")
            return get_text(driver, selector)

        wait_until(lambda: re.search(r"\d+% of the attempts of site 1 are aborted",
                                     abort_and_read(1, "#health")))
        assert count_elements(driver, "#health.warning") == 1
        wait_until(lambda: "WHERE id = 1 FOR UPDATE" in abort_and_read(1, "#retries"))
        wait_until(lambda: re.search(r"\(1\)\t0\t.* s ago", get_text(driver, "#hot-rows")))
        abort_and_read(2, "#hot-rows")
        wait_until(lambda: "(2)\t1\t1\t1" in get_text(driver, "#hot-rows tbody tr"))


def test_page_shows_8_sites_with_mirrors_and_a_long_read_over_https(start_cluster):
    cluster = start_cluster(8, rtt_ms="4:8", uses_driver_defaults=True)
    cluster.execute("CREATE TABLE items (site integer PRIMARY KEY) "
                    "WITH (site_column = 'site', mirrored = true)")
    with (open_web_page(cluster, cluster.wait_for_leader(1), "https") as driver,
          cluster.connect(8) as reader):
        set_viewport(driver, 1280, 800)
        wait_for_health(driver, "good", "All nodes of 8 sites serve")
        wait_until(lambda: get_text(driver, "#mirrors").count("\t1\tready\t") == 8)
        reader.execute("BEGIN READ ONLY DEFERRABLE")
        reader.execute("SELECT count(*) FROM items")
        wait_until(lambda: re.search(r"(?s)s\tread\t.*Site 8 node 1.*SELECT count",
                                     get_text(driver, "#long-transactions")))
        wait_until(lambda: count_elements(driver, "#commit-chart path[d*=L]") == 8)
        assert list_overflowing_elements(driver, "html, .table") == []

        # The samples of the previous 29 minutes are copies of the first one.
        driver.execute_script("""
            for (const samples of samplesBySite.values()) {
              for (let count = 0; count < 174; ++count) {
                samples.unshift({...samples[0], time_ms: samples[0].time_ms - 10000});
              }
            }
            redrawCharts();""")

        def count_points():
            return driver.execute_script("return document.querySelector('#commit-chart path')"
                                         ".getAttribute('d').split('h').length - 1")

        assert count_points() < 100
        driver.execute_script("location.hash = 'range=1800'")
        wait_until(lambda: count_points() > 170)
        assert get_text(driver, "#range option:checked") == "30 minutes"
        assert driver.get_log("browser") == []


def test_page_shows_the_backup_of_a_replication_user(start_cluster, tmp_path):
    cluster = start_cluster(2, rtt_ms="4:8")
    cluster.execute("CREATE USER backups REPLICATION PASSWORD 'secret'")
    with open_web_page(cluster, cluster.wait_for_leader(1)) as driver:
        wait_until(lambda: get_text(driver, "#log-readers") == "No backup")
        login = {"PGUSER": "backups", "PGPASSWORD": "secret"}
        subprocess.run([EXECUTABLE, "backup", "--output-dir", tmp_path / "backup"], check=True,
                       env=cluster.get_environment() | login)
        wait_until(lambda: re.search(r"\nbackup\t.*s\tSite", get_text(driver, "#log-readers")))
        assert count_elements(driver, "#log-readers tbody tr") == 1
