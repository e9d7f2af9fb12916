"""Index builds end by themselves, and catalogs converge after a forced recovery."""
import contextlib
import shutil

import psycopg
import pytest

from fault_support import execute_with_retries
from local_cluster import wait_until
from support import BY_SITE

ROWS_PER_SITE = 20000
CREATE_INDEX = "CREATE UNIQUE INDEX IF NOT EXISTS tickets_code ON tickets (site, code)"
LAST_ROW = f"site = 1 AND id = {ROWS_PER_SITE}"


def create_tickets(start_cluster, nodes_per_site, rtt_ms="400"):
    """The default `rtt_ms` leaves a test time to act between two steps of a build."""
    cluster = start_cluster(2, nodes_per_site, rtt_ms=rtt_ms, uses_driver_defaults=True)
    cluster.execute("CREATE TABLE tickets (site integer, id integer, code integer, "
                    f"PRIMARY KEY (site, id)) {BY_SITE}")
    for site in cluster.sites:
        cluster.execute(f"INSERT INTO tickets SELECT {site}, n, n "
                        f"FROM generate_series(1, {ROWS_PER_SITE}) n")
    return cluster


def get_index_states(cluster, site=1):
    """Returns indisvalid of each secondary index."""
    rows = execute_with_retries(cluster, "SELECT indisvalid FROM pg_index WHERE NOT indisprimary",
                                site)
    return [value == "t" for value, in rows]


def start_blocked_build(cluster, connection):
    """Sends CREATE_INDEX, and returns a connection whose lock on the last row blocks its build."""
    connection.pgconn.send_query(CREATE_INDEX.encode())
    blocker = cluster.connect(autocommit=False)
    wait_until(lambda: get_index_states(cluster) == [False])
    blocker.execute(f"SELECT 1 FROM tickets WHERE {LAST_ROW} FOR UPDATE")
    return contextlib.closing(blocker)


def read_sqlstate(connection):
    result = connection.pgconn.get_result()
    assert connection.pgconn.get_result() is None
    return (result.error_field(psycopg.pq.DiagnosticField.SQLSTATE) or b"00000").decode()


def check_index_is_complete(cluster):
    assert get_index_states(cluster) == [True]
    for site in cluster.sites:
        query = f"SELECT count(*) FROM tickets WHERE site = {site} AND code > 0"
        assert "tickets_code" in str(cluster.execute(f"EXPLAIN {query}", site=site))
        assert cluster.execute(query, site=site) == [(ROWS_PER_SITE,)]
        with pytest.raises(psycopg.errors.UniqueViolation):
            cluster.execute(f"INSERT INTO tickets VALUES ({site}, 0, {ROWS_PER_SITE - 1})")


def test_build_finishes_after_its_node_is_lost(start_cluster):
    cluster = create_tickets(start_cluster, nodes_per_site=3)
    leader = cluster.wait_for_leader(1)["node"]
    with start_blocked_build(cluster, cluster.connect(node=leader)):
        cluster.run_command("kill", site=1, node=leader)
    wait_until(lambda: get_index_states(cluster) == [True])
    check_index_is_complete(cluster)


def test_repeated_statement_waits_for_the_build_of_a_lost_connection(start_cluster):
    cluster = create_tickets(start_cluster, nodes_per_site=1)
    cluster.execute(f"UPDATE tickets SET code = 1 WHERE {LAST_ROW}")
    connection = cluster.connect()
    with start_blocked_build(cluster, connection):
        connection.close()
        with pytest.raises(psycopg.errors.SerializationFailure, match="still being built"):
            cluster.execute(f"BEGIN; {CREATE_INDEX}; COMMIT")
    # The leader removes the first index, and this statement then fails by itself.
    with pytest.raises(psycopg.errors.UniqueViolation):
        cluster.execute(CREATE_INDEX, site=2)
    assert get_index_states(cluster) == []
    assert "could not create unique index" in cluster.read_logs()


def test_build_that_failed_in_a_partition_is_never_published(start_cluster):
    cluster = create_tickets(start_cluster, nodes_per_site=1)
    with cluster.connect() as connection:
        with start_blocked_build(cluster, connection):
            cluster.run_command("partition", site=2)
        assert read_sqlstate(connection) == "40001"
    cluster.run_command("heal")
    wait_until(lambda: get_index_states(cluster) == [])
    cluster.execute(CREATE_INDEX)
    check_index_is_complete(cluster)


def test_canceled_build_is_removed_before_the_error(start_cluster):
    cluster = create_tickets(start_cluster, nodes_per_site=1)
    with cluster.connect() as connection:
        with start_blocked_build(cluster, connection):
            connection.cancel()
        assert read_sqlstate(connection) == "57014"
    assert get_index_states(cluster) == []


def test_catalogs_converge_after_a_forced_recovery_loses_schema_changes(start_cluster):
    cluster = create_tickets(start_cluster, nodes_per_site=3, rtt_ms="4")
    cluster.execute("CREATE TABLE obsolete (id integer)", site=2)
    wait_until(lambda: cluster.execute("SELECT count(*) FROM interlock_in_doubt") == [(0,)])
    cluster.run_command("restart", site=2, node=3)  # It then has all of the above on its disk.
    cluster.wait_until_serving()
    cluster.run_command("kill", site=2, node=3)
    for statement in ("ALTER TABLE tickets ADD COLUMN price integer DEFAULT 7", CREATE_INDEX,
                      "DROP TABLE obsolete",
                      "CREATE USER clerk PASSWORD 'secret' IN ROLE pg_read_all_data"):
        execute_with_retries(cluster, statement)
    assert execute_with_retries(cluster, "SELECT max(price) FROM tickets") == [["7"]]
    for node in (1, 2):
        cluster.run_command("kill", site=2, node=node)
    for node in (1, 2):
        shutil.rmtree(cluster.directory / f"site2-node{node}")
        cluster.run_command("restart", site=2, node=node)
    cluster.run_command("restart", "--force-recovery", site=2, node=3)
    cluster.wait_until_serving()

    wait_until(lambda: get_index_states(cluster, site=2) == [True])
    check_index_is_complete(cluster)
    with cluster.connect(site=2, user="clerk", password="secret") as connection:
        assert connection.execute("SELECT sum(price) FROM tickets").fetchone() == (
            14 * ROWS_PER_SITE,)
    cluster.execute("CREATE TABLE obsolete (id integer)", site=2)
