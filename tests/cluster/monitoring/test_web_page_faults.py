"""What the web page says about faults, in a real browser."""
from browser import (count_elements, count_line_segments, get_text, open_web_page, set_viewport,
                     wait_for_health)
from http_client import fetch_path, fetch_status, get_credentials
from local_cluster import erase_position_record, wait_until


def test_page_names_the_node_that_blocks_a_recovery(start_cluster):
    cluster = start_cluster(1, 3)
    nodes = {node["node"]: node for node in cluster.get_nodes(1)}
    for node in (1, 3):
        cluster.run_command("kill", site=1, node=node)
    erase_position_record(nodes[1]["data_dir"])
    cluster.run_command("restart", site=1, node=1)
    for node in (1, 2):
        with open_web_page(cluster, nodes[node]) as driver:
            wait_for_health(driver, "bad", "no leader: its recovery waits for node 3$")
            assert "--force-recovery" in get_text(driver, "#remedy")


def test_page_and_metrics_report_an_unprotected_site(start_cluster):
    cluster = start_cluster(1, 3, survival="voters")
    leader = cluster.wait_for_leader(1)
    with open_web_page(cluster, leader) as driver:
        wait_until(lambda: "Every site is protected" in get_text(driver, "#survival"))
        cluster.run_command("kill", "--region=3")
        wait_for_health(driver, "warning", "Site 1 is unprotected: node 3 in region 3 does not")
        assert get_text(driver, "#survival") == ""
    labels = f'{{site="1",node="{leader["node"]}"}}'
    expected_lines = {f"interlock_protected{labels} 0", f"interlock_survival_required{labels} 1"}
    wait_until(lambda: expected_lines <= set(
        fetch_path(cluster, leader, "/metrics", get_credentials(cluster))[1].splitlines()))


def test_page_reports_cut_links_and_their_repair(start_cluster):
    cluster = start_cluster(2, 3, rtt_ms="4:8")
    follower = cluster.get_nodes(1)[1]
    with open_web_page(cluster, follower) as driver:
        cluster.run_command("partition", site=1, node=follower["node"])
        wait_for_health(driver, "bad", "^This node is cut off from its site$")
        assert "no leader" not in get_text(driver, "body")
        cluster.run_command("heal")
        wait_for_health(driver, "good", "All nodes")

        cluster.run_command("partition", site=2)
        wait_for_health(driver, "bad", "^Site 2 does not answer$")
        for card in ("long-transactions", "mirrors", "total-commits"):
            wait_until(lambda: "Without site 2" in get_text(driver, f"section:has(#{card}) h2"))
        cluster.run_command("heal")
        wait_for_health(driver, "good", "Site 2 is back")
        wait_until(lambda: count_elements(driver, ".partial") == 0)

        for node in cluster.get_nodes(2)[1::-1]:  # A follower, and then the leader.
            cluster.run_command("partition", "--wan-only", site=2, node=node["node"])
            wait_for_health(driver, "warning", f"2 node {node['node']} cannot reach other sites")
            cluster.run_command("heal")
            wait_for_health(driver, "good", f"Site 2 node {node['node']} is back")

        # `interlock local` cannot cut a single link between two sites.
        status = fetch_status(cluster, follower)
        status["views"]["interlock_sites"][1]["unreachable_sites"] = "1"
        assert driver.execute_script("""
            renderHealth(arguments[0], getSiteRows(arguments[0]));
            return document.querySelector("#health.bad").innerText""",
                                     status) == "Site 2 cannot reach site 1"


def test_page_says_when_it_is_paused_or_stale(start_cluster):
    cluster = start_cluster(2, rtt_ms="4:8")
    with open_web_page(cluster, cluster.wait_for_leader(1)) as driver:
        set_viewport(driver, 1280, 600)
        wait_until(lambda: count_line_segments(driver, 1) == 1)
        driver.execute_script(
            "getSelection().selectAllChildren(document.querySelector('#sites .badge'))")
        cluster.run_command("kill", site=2)
        wait_for_health(driver, "bad", "Site 2 does not answer")
        assert "Paused while text is selected" in get_text(driver, "section:has(#sites) h2")
        driver.execute_script("getSelection().empty()")
        wait_until(lambda: "Site 2\tno answer" in get_text(driver, "#sites"))
        assert count_elements(driver, ".paused") == 0
        cluster.run_command("restart", site=2)
        wait_for_health(driver, "good", "Site 2 is back")

        driver.execute_script("scrollTo(0, document.body.scrollHeight)")
        segment_count = count_line_segments(driver, 1)
        cluster.run_command("kill", site=1)
        wait_for_health(driver, "bad", r"This node does not answer.* figures are [\d.]+ s old")
        assert driver.execute_script("""
            const {top, bottom} = getElement("remedy").getBoundingClientRect();
            return scrollY > 600 && top > 0 && bottom < 600 && getElement("remedy").innerText
            """) == "The figures below are stale."
        cluster.run_command("restart", site=1)
        wait_until(lambda: count_line_segments(driver, 1) > segment_count)


def test_page_tells_a_refused_password_from_a_stopped_node(start_cluster):
    cluster = start_cluster()
    cluster.execute("CREATE USER viewer PASSWORD 'secret'; GRANT pg_monitor TO viewer")
    node = cluster.wait_for_leader(1)
    wait_until(lambda: fetch_path(cluster, node, "/status", "viewer:secret")[0] == 200)
    with open_web_page(cluster, node, credentials="viewer:secret") as driver:
        wait_for_health(driver, "good", "All nodes")
        cluster.execute("ALTER USER viewer PASSWORD 'changed'")
        wait_for_health(driver, "bad", "^This node runs, .* If your password has changed")


def test_page_of_a_monitoring_user_survives_the_isolation_of_its_node(start_cluster):
    cluster = start_cluster(1, 3)
    cluster.execute("CREATE USER viewer PASSWORD 'secret'; GRANT pg_monitor TO viewer")
    number = cluster.find_node("follower")
    node, = (node for node in cluster.get_nodes(1) if node["node"] == number)
    wait_until(lambda: fetch_path(cluster, node, "/status", "viewer:secret")[0] == 200)
    with open_web_page(cluster, node, credentials="viewer:secret") as driver:
        wait_for_health(driver, "good", "All nodes")
        cluster.run_command("partition", site=1, node=number)
        wait_for_health(driver, "bad", "^This node is recovering or cut off.* figures are")
        cluster.run_command("heal")
        wait_for_health(driver, "good", "All nodes")


def test_page_tells_its_own_site_from_the_others(start_cluster):
    cluster = start_cluster(3, rtt_ms="4:8")
    node = cluster.wait_for_leader(1)
    with open_web_page(cluster, node) as driver:
        wait_for_health(driver, "good", "All nodes")
        healthy_status = fetch_status(cluster, node)
        cluster.run_command("partition", site=1)
        wait_for_health(driver, "bad", "^This site is cut off from all other sites$")

        # The errors of each step are those of a node whose site loses its leader, and returns.
        assert driver.execute_script("""
            const status = arguments[0];
            endTimes.clear();
            return [[1, 2, 3], [2, 3], []].map(silentSites => {
              for (const site of status.sites)
                site.error = silentSites.includes(site.site) ? "no answer" : null;
              renderHealth(status, getSiteRows(status));
              return getElement("health").innerText;
            })""", healthy_status) == [
                "This site does not answer", "This site is reconnecting to the others",
                "All nodes of 3 sites serve; Site 1 is back"]


def test_page_shows_lag_blockers_and_rates_within_its_width(start_cluster):
    cluster = start_cluster()
    node = cluster.wait_for_leader(1)
    with open_web_page(cluster, node) as driver:
        wait_for_health(driver, "good", "All nodes")
        set_viewport(driver, 1280, 800)
        assert driver.execute_script("""
            const status = arguments[0];
            const ids = ["100001", "100002", "100003"];
            status.sessions = ids.map(id => ({
              transaction_id: id, pid: 1234567, user: "admin", client: "127.0.0.1:50000", site: 1,
              node: 1, state: "active", age_ms: 900, query: "UPDATE slots SET a=1; ".repeat(40)}));
            status.views.interlock_recent_timeouts = ids.map(id => ({holder_id: id}));
            status.views.interlock_mirrors = [
              {site: 1, source_site: 1, table_name: "slots", is_ready: true, lag_ms: 12000}];
            renderLockWaits(status);
            renderMirrors(status);
            const blockers = getElement("blockers");
            return [blockers.querySelectorAll("tbody tr").length,
                    blockers.scrollHeight <= blockers.clientHeight,
                    document.querySelector("#mirrors .badge.warning").innerText,
                    describeChange({kind: "restart", timeout_ms: 400, tried_timeout_ms: 90})]
            """, fetch_status(cluster, node)) == [
                3, True, "lagging", "None: a new leader kept the site's table"]
        set_viewport(driver, 360, 800)
        assert driver.execute_script("""
            const cell = document.querySelector('#sites td[data-title="Commits/s"]');
            return cell.getBoundingClientRect().right < innerWidth""")
