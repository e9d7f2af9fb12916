"""A site is cut off, paused or killed, with transactions open and in doubt."""
import contextlib
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from fault_support import connect_to_node, connect_to_site, execute_with_retries
from faults.injector import FAULTS, Injector
from faults.recorder import wait_for_quiescence
from local_cluster import wait_until

OUTAGES = ["partition_site", "pause_site", "kill_site"]
HOT_ROW, WRITTEN_ROW, BLOCKING_ROW = 1, 2, 3


@pytest.fixture
def three_sites(start_cluster):
    cluster = start_cluster(3, 3, rtt_ms="4:8")
    for sql in ("CREATE TABLE slots (site integer, id integer, holder text, available integer "
                "CHECK (available >= 0), PRIMARY KEY (site, id)) WITH (site_column = 'site')",
                *(f"INSERT INTO slots SELECT {site}, id, '', 10 FROM generate_series(1, 3) AS id"
                  for site in cluster.sites)):
        execute_with_retries(cluster, sql)
    return cluster


def build_update(site, row_id, assignment="holder = holder || 'changed'"):
    """The default assignment reads its column, so it conflicts with every other write of it."""
    return f"UPDATE slots SET {assignment} WHERE site = {site} AND id = {row_id}"


def wait_for_refusal(connection, sql):
    """Waits until `sql` is refused because of site 3. It must never succeed."""
    def is_refused():
        answer = connection.execute_batch([sql])
        assert answer.error_code in ("40001", "40P01"), answer
        return "site 3" in answer.error_message and "unreachable" in answer.error_message
    wait_until(is_refused)


def count_prepared(cluster, site):
    sql = f"SELECT prepared_transactions FROM interlock_sites WHERE site = {site}"
    return sum(int(count) for count, in execute_with_retries(cluster, sql, site))


@contextlib.contextmanager
def hold_prepared_transaction(cluster, node):
    """A client of `node`, at site 3, has sent COMMIT. Site 1 has voted, and the part at site 2
    waits for a lock. Yields the id, the future answer, and the connection that holds that lock."""
    with (ThreadPoolExecutor(1) as executor, connect_to_site(cluster, 2) as blocker,
          connect_to_node(cluster, node) as client):
        blocker.fetch_rows("BEGIN", build_update(2, BLOCKING_ROW, "holder = 'blocker'"))
        (server_id,), = client.fetch_rows("SET lock_timeout = '20s'", "BEGIN",
                                          "SELECT pg_current_xact_id()")
        answer = executor.submit(client.execute_batch, [
            build_update(1, HOT_ROW, "available = available - 4"), build_update(1, WRITTEN_ROW),
            build_update(2, BLOCKING_ROW), "COMMIT"])
        wait_until(lambda: count_prepared(cluster, 1))
        yield server_id, answer, blocker


def assert_outcome(cluster, server_id, expected_status, sold_count=0):
    with connect_to_site(cluster, 1) as connection:
        assert wait_for_quiescence(connection, cluster.sites) == []
    for site in cluster.sites:
        assert execute_with_retries(
            cluster, f"SELECT pg_xact_status({server_id})", site) == [[expected_status]]
    is_committed = expected_status == "committed"
    assert execute_with_retries(
        cluster, "SELECT count(*) FILTER (WHERE holder = 'changed'), sum(10 - available) FROM slots"
    ) == [[str(2 * is_committed), str(4 * is_committed + sold_count)]]


@pytest.mark.parametrize("fault_name", OUTAGES)
def test_outage_frees_unprepared_locks_and_spares_other_work(three_sites, fault_name):
    cluster = three_sites
    with connect_to_site(cluster, 3) as holder, connect_to_site(cluster, 1) as connection:
        holder.fetch_rows("BEGIN", build_update(1, WRITTEN_ROW),
                          "SELECT count(*) FROM slots WHERE site = 2")
        with FAULTS[fault_name](Injector(cluster), 3):
            wait_for_refusal(connection, "SELECT * FROM slots WHERE site = 3")
            start_time = time.monotonic()
            connection.fetch_rows("UPDATE slots SET holder = 'other' WHERE site IN (1, 2)")
            assert time.monotonic() - start_time < 15, "the locks waited for the 25 s deadline"
            if fault_name == "partition_site":
                execute_with_retries(cluster, build_update(3, HOT_ROW, "holder = 'other'"), site=3)
        expected_code = "closed" if fault_name == "kill_site" else "40001"
        assert holder.execute_batch(["COMMIT"]).error_code == expected_code
        assert connection.fetch_rows("SELECT id FROM slots WHERE holder = 'changed'") == []


@pytest.mark.parametrize("fault_name", OUTAGES)
def test_in_doubt_transaction_blocks_only_its_rows_and_amounts(three_sites, fault_name):
    cluster = three_sites
    with (hold_prepared_transaction(cluster, cluster.wait_for_leader(3)) as (
            server_id, answer, blocker), connect_to_site(cluster, 1) as connection):
        with FAULTS[fault_name](Injector(cluster), 3):
            wait_for_refusal(connection, build_update(1, WRITTEN_ROW))
            wait_for_refusal(connection, "SELECT max(holder) FROM slots WHERE site = 1")
            (*identity, age_ms, rows), = wait_until(lambda: connection.fetch_rows(
                "SELECT site, transaction_id, coordinator_site, row_count, age_ms, rows "
                "FROM interlock_in_doubt"))
            assert identity == ["1", server_id, "3", "2"]
            assert float(age_ms) >= 1000 and rows.count("slots") == 2

            # 6 units are certain. Whether a seventh exists depends on the unreachable site.
            connection.fetch_rows(build_update(1, HOT_ROW, "available = available - 6"))
            wait_for_refusal(connection, build_update(1, HOT_ROW, "available = available - 1"))
            wait_for_refusal(connection, f"SELECT pg_xact_status({server_id})")
            wait_until(lambda: not connection.fetch_rows(
                f"SELECT site FROM interlock_lock_waits WHERE transaction_id = {server_id}"))
            blocker.execute_batch(["ROLLBACK"])
        assert answer.result().error_code == ("closed" if fault_name == "kill_site" else "40001")
    assert_outcome(cluster, server_id, "aborted", sold_count=6)


@pytest.mark.parametrize("expected_status", ["committed", "aborted"])
def test_status_settles_the_outcome_after_the_clients_node_dies(three_sites, expected_status):
    cluster, injector = three_sites, Injector(three_sites)
    # A follower only relays, so the coordinator outlives it and commits.
    node = (injector.get_follower(3) if expected_status == "committed"
            else cluster.wait_for_leader(3))
    with (hold_prepared_transaction(cluster, node) as (server_id, answer, blocker),
          injector.kill_nodes(node)):
        blocker.execute_batch(["ROLLBACK"])
        assert answer.result().error_code == "closed"
    assert_outcome(cluster, server_id, expected_status)


def test_site_without_a_majority_reports_an_unknown_outcome_in_time(three_sites):
    cluster = three_sites
    leader, *followers = cluster.get_nodes(3)
    with connect_to_node(cluster, leader) as client:
        (server_id,), = client.fetch_rows("BEGIN", "SELECT pg_current_xact_id()")
        start_time = time.monotonic()
        client.fetch_rows(build_update(1, HOT_ROW, "available = available - 4"),
                          build_update(1, WRITTEN_ROW), build_update(3, WRITTEN_ROW))
        with Injector(cluster).pause_nodes(*followers):
            answer = client.execute_batch(["COMMIT"])
            assert time.monotonic() - start_time < 30
    assert answer.error_code == "40003" and server_id in answer.error_message
    sql = f"SELECT pg_xact_status({server_id})"
    wait_until(lambda: execute_with_retries(cluster, sql) != [["in progress"]])
    assert_outcome(cluster, server_id, execute_with_retries(cluster, sql)[0][0])


@pytest.mark.parametrize("client_node_index", [0, 1], ids=["leader", "follower"])
def test_graceful_stop_leaves_nothing_in_doubt(three_sites, client_node_index):
    cluster = three_sites
    injector = Injector(cluster)
    nodes = cluster.get_nodes(3)
    with hold_prepared_transaction(cluster, nodes[client_node_index]) as (
            server_id, answer, blocker):
        # The blocked transaction outlasts the drain, so the stopping leader must end it.
        injector.run_command("restart", nodes[0])
        answer.result()
        with injector.kill_nodes(*nodes):
            wait_until(lambda: count_prepared(cluster, 1) == 0)
        blocker.execute_batch(["ROLLBACK"])
        assert answer.result().error_code == ("57014" if client_node_index == 0 else "40001")
    assert_outcome(cluster, server_id, "aborted")
