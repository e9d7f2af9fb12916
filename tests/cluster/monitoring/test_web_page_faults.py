"""What the web page says about faults, in a real browser."""
from browser import (count_elements, count_line_segments, get_text, open_web_page, set_viewport,
                     wait_for_health)
from http_client import fetch_path, fetch_status
from local_cluster import wait_until


def test_page_names_the_node_that_blocks_a_recovery(start_cluster):
    cluster = start_cluster(1, 3)
    nodes = {node["node"]: node for node in cluster.get_nodes(1)}
    for command, node in (("kill", 1), ("kill", 3), ("restart", 1)):
        cluster.run_command(command, site=1, node=node)
    for node in (1, 2):
        with open_web_page(cluster, nodes[node]) as driver:
            wait_for_health(driver, "bad", "no leader: its recovery waits for node 3$")
            assert "--force-recovery" in get_text(driver, "#remedy")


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
