"""The HTTP port and the log."""
import json
import re
import socket
import subprocess
import time

import pytest
from prometheus_client.parser import text_string_to_metric_families

from http_client import fetch_path, fetch_status, get_credentials
from local_cluster import REPOSITORY, poll_until, wait_until
from log_readers import create_backup, follow_changes, run_archive
from support import BY_SITE


def fetch_metrics(cluster, node):
    status, text = fetch_path(cluster, node, "/metrics", get_credentials(cluster), use_tls=True)
    assert status == 200, text
    return {sample.name: sample for family in text_string_to_metric_families(text)
            for sample in family.samples}


def exchange_bytes(node, request):
    with socket.create_connection((node["host"], node["http_port"]), timeout=30) as client:
        client.sendall(request)
        return client.makefile("rb").read()


def test_health_needs_no_password(cluster):
    leader = cluster.wait_for_leader(2)
    status, text = fetch_path(cluster, leader, "/health")
    assert (status, json.loads(text)) == (
        200, {"site": 2, "node": leader["node"], "role": "leader", "is_serving": True})


@pytest.mark.parametrize("path", ["/", "/status", "/metrics", "/unknown"])
def test_other_paths_need_the_password(cluster, path):
    node = cluster.wait_for_leader(1)
    credentials = get_credentials(cluster)
    user, password = credentials.split(":")
    for wrong in [None, "", user, f"{user}:", f"{user}:{password}x", f"other:{password}"]:
        assert fetch_path(cluster, node, path, wrong)[0] == 401
    assert fetch_path(cluster, node, path, credentials)[0] == (404 if path == "/unknown" else 200)


def test_monitoring_role_is_admitted_even_without_a_leader(start_cluster):
    cluster = start_cluster(1, 3)
    node, *others = cluster.get_nodes(1)

    def fetch_statuses(credentials):
        return {fetch_path(cluster, node, path, credentials)[0]
                for path in ("/", "/status", "/metrics")}

    cluster.execute("CREATE ROLE on_call IN ROLE pg_monitor; "
                    "CREATE USER watcher PASSWORD 'a:b' IN ROLE on_call; "
                    "CREATE USER former PASSWORD 'secret' IN ROLE on_call; "
                    "CREATE ROLE disabled PASSWORD 'secret' IN ROLE on_call; "
                    "CREATE USER clerk PASSWORD 'secret' IN ROLE pg_read_all_data")
    wait_until(lambda: fetch_statuses("former:secret") == {200})
    cluster.execute("REVOKE on_call FROM former")
    wait_until(lambda: fetch_statuses("former:secret") == {401})
    for credentials in ("watcher:a", "clerk:secret", "disabled:secret", "pg_monitor:",
                        ":" + cluster.get_status()["password"]):
        assert fetch_statuses(credentials) == {401}
    for other in others:
        cluster.run_command("kill", site=1, node=other["node"])
    wait_until(lambda: fetch_path(cluster, node, "/health")[0] == 503)
    assert fetch_statuses("watcher:a:b") == {200}


def test_client_at_another_address_must_use_https(cluster):
    addresses = subprocess.check_output(["hostname", "--all-ip-addresses"], text=True).split()
    source_host = next((address for address in addresses if "." in address), None)
    if source_host is None:
        pytest.skip("this machine has no IPv4 address but loopback")
    node, credentials = cluster.wait_for_leader(1), get_credentials(cluster)
    for path, given_credentials, use_tls, expected_status in [
            ("/health", None, False, 200), ("/", None, False, 403), ("/", None, True, 401),
            ("/status", credentials, False, 403), ("/status", credentials, True, 200)]:
        assert fetch_path(cluster, node, path, given_credentials, use_tls,
                          source_host)[0] == expected_status


def test_only_the_leader_reports_the_metrics_of_its_site(cluster, table_name):
    leader = cluster.wait_for_leader(1)
    before = fetch_metrics(cluster, leader)["interlock_commits_total"]
    assert before.labels == {"site": "1", "node": str(leader["node"])}
    with cluster.connect(1) as connection:
        connection.execute(f"CREATE TABLE {table_name} (id integer PRIMARY KEY)")
        for key in range(20):
            connection.execute(f"INSERT INTO {table_name} VALUES ({key})")
        assert fetch_metrics(cluster, leader)["interlock_sql_connections"].value >= 1
    wait_until(lambda: fetch_metrics(cluster, leader)["interlock_commits_total"].value
               >= before.value + 20)
    follower_metrics = fetch_metrics(cluster, cluster.get_nodes(1)[1])
    assert follower_metrics["interlock_leader"].value == 0
    assert "interlock_commits_total" not in follower_metrics


def test_reads_are_counted_once_at_any_node(start_cluster):
    cluster = start_cluster(2)
    leader = cluster.wait_for_leader(1)
    with cluster.connect(1) as connection:
        connection.execute(f"""
            CREATE TABLE seats (site integer, id integer, PRIMARY KEY (site, id)) {BY_SITE};
            INSERT INTO seats VALUES (1, 1), (2, 1)""")

    def fetch_counts():
        metrics = fetch_metrics(cluster, leader)
        return [metrics[f"interlock_{name}_total"].value
                for name in ("commits", "read_only_commits")]

    expected_counts = fetch_counts()
    read = "SELECT id FROM seats WHERE site = {} AND id = 1"
    transactions = [[read.format(1)], [read.format(2)], ["SELECT count(*) FROM seats"],
                    ["BEGIN READ ONLY", read.format(1), read.format(2), "COMMIT"],
                    ["BEGIN READ ONLY DEFERRABLE", read.format(2), "COMMIT"]]
    for node in cluster.get_nodes(1):
        with cluster.connect(1, node["node"]) as connection:
            for staleness in ("0", "10s"):
                connection.execute(f"SET interlock.max_staleness = '{staleness}'")
                for statements in transactions:
                    for statement in statements:
                        connection.execute(statement)
                    expected_counts = [count + 1 for count in expected_counts]
    poll_until(lambda: fetch_counts() == expected_counts, 30)
    assert fetch_counts() == expected_counts


def test_alert_rules_use_only_metrics_that_exist(start_cluster, tmp_path):
    cluster = start_cluster()
    with run_archive(cluster, tmp_path), follow_changes(cluster):
        create_backup(cluster, tmp_path)
        metrics = fetch_metrics(cluster, cluster.wait_for_leader(1))
    rules = (REPOSITORY / "packaging" / "alerts.yml").read_text()
    assert set(re.findall(r"interlock_\w+", rules)) <= set(metrics)
    assert metrics["interlock_certificate_expiry_timestamp_seconds"].value > time.time() + 86400


def test_status_covers_every_site_from_a_follower(cluster):
    follower = cluster.get_nodes(3)[1]

    def fetch_complete_status():
        status = fetch_status(cluster, follower)
        return all(site["history"] and not site["error"] for site in status["sites"]) and status

    status = wait_until(fetch_complete_status)
    assert [row["site"] for row in status["views"]["interlock_sites"]] == [1, 2, 3]
    assert all(row["timeout_ms"] > 0 for row in status["views"]["interlock_timeouts"])
    later = fetch_status(cluster, follower, f"?since_ms={status['time_ms']}")
    assert all(sample["time_ms"] > status["time_ms"]
               for site in later["sites"] for sample in site["history"])


def test_pipelined_requests_are_answered_in_order(cluster):
    response = exchange_bytes(cluster.wait_for_leader(1),
                              b"GET /health HTTP/1.1\r\n\r\nGET / HTTP/1.0\r\n\r\n")
    assert response.startswith(b"HTTP/1.1 200") and b"}\nHTTP/1.1 401" in response


@pytest.mark.parametrize("request_bytes, expected_status", [
    (b"\x00\x01\x02 /\r\n\r\n", b"400"),
    (b"GET /health HTTP/1.1\r\nName: " + b"x" * 100_000, b"400"),
    (b"POST /health HTTP/1.1\r\nContent-Length: 1\r\n\r\nx", b"405"),
], ids=["binary", "oversized", "post"])
def test_invalid_request_is_refused(cluster, request_bytes, expected_status):
    assert exchange_bytes(cluster.wait_for_leader(1), request_bytes).split()[1] == expected_status


def test_log_lines_are_json(cluster):
    lines = (cluster.directory / "site1-node2.log").read_text().splitlines()
    assert lines
    for record in map(json.loads, lines):
        assert list(record) == ["time", "level", "site", "node", "message"]
        assert (record["site"], record["node"]) == (1, 2)


def test_commit_count_omits_the_nodes_own_transactions(start_cluster):
    cluster = start_cluster(uses_driver_defaults=True)
    with cluster.connect() as connection:
        def read_commit_count():
            return connection.execute("SELECT commits FROM interlock_sites").fetchone()[0]

        connection.execute("CREATE USER clerk PASSWORD 'secret'")
        initial_count = read_commit_count()
        # Each of these makes the node run transactions of its own.
        with cluster.connect(user="clerk", password="secret"):
            time.sleep(1.5)  # The node checks every 500 ms that the user still exists.
        connection.execute("CREATE TABLE items (id serial PRIMARY KEY)")
        connection.execute("INSERT INTO items DEFAULT VALUES")
        assert read_commit_count() == initial_count + 2
