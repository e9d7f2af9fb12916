"""The SQL functions that start a change of the topology, and the job that finishes it."""
import contextlib
import itertools
import json
import shutil
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from fault_support import connect_to_site, execute_with_retries
from local_cluster import wait_until
from port_reservation import reserve_ports
from servers import PLACEMENT, run_cluster
from test_schema_jobs import (check_index_is_complete, create_tickets, get_index_states,
                              read_sqlstate, start_blocked_build)
from topology_support import read_progress


@pytest.fixture(scope="module")
def unchanged_cluster():
    """A cluster for calls that must be refused."""
    with run_cluster(site_count=2, nodes_per_site=1) as cluster:
        yield cluster


@pytest.fixture
def absent_node():
    """The endpoints of a node that never starts."""
    with reserve_ports(3) as port:
        yield {"host": "127.0.0.1", "sql_port": port, "peer_port": port + 1, "http_port": port + 2}


def check_refused(connection, sql, parameters, sqlstate, message):
    with pytest.raises(psycopg.Error, match=message) as failure:
        connection.execute(sql, parameters)
    assert failure.value.sqlstate == sqlstate


def read_site_states(cluster, site=1):
    rows = execute_with_retries(
        cluster, "SELECT DISTINCT site, site_state FROM interlock_topology ORDER BY site", site)
    return [state for _, state in rows]


def test_invalid_node_lists_are_refused(unchanged_cluster, absent_node):
    used_port = unchanged_cluster.get_nodes(2)[0]["sql_port"]
    cases = [
        (absent_node, "not a JSON array"),
        ([], "needs a node"),
        ([absent_node, 7], "element 2 .* not a JSON object"),
        ([{"host": "127.0.0.1"}], 'needs the number "sql_port"'),
        ([absent_node | {"host": None}], 'needs the string "host"'),
        ([absent_node | {"host": "two words"}], "not a DNS name or an IP address"),
        ([absent_node | {"sql_port": 0}], "sql_port=0"),
        ([absent_node | {"http_port": 65536}], "http_port=65536"),
        ([absent_node | {"sql_port": 1.5}], "sql_port=1.5"),
        ([absent_node | {"wan_host": "127.0.0.1"}], 'needs the number "wan_port"'),
        ([absent_node | {"zone": "a"}], 'unknown field "zone"'),
        ([absent_node, absent_node], "site 3 node 1 and sql_port of site 3 node 2 are both"),
        ([absent_node | {"http_port": used_port}], "sql_port of site 2 node 1 and http_port"),
    ]
    with unchanged_cluster.connect() as connection:
        for nodes, message in cases:
            check_refused(connection, "SELECT interlock_add_site(0, %s)", [json.dumps(nodes)],
                          "22023", message)
    assert unchanged_cluster.execute("SELECT * FROM interlock_topology") == [
        (0, site, "active", 1, "active", "127.0.0.1") for site in (1, 2)]


@pytest.mark.parametrize("sql, sqlstate, message", [
    ("SELECT interlock_add_site(0, '[')", "22P02", "json"),
    ("SELECT interlock_remove_site(1, 2)", "55000", "has epoch 0, but expected_epoch is 1"),
    ("SELECT interlock_remove_site(0, NULL)", "22004", "NULL"),
    ("SELECT interlock_remove_site(0, 3)", "22023", "site 3"),
    ("SELECT interlock_remove_site(0, -1)", "22023", "site -1"),
    ("SELECT interlock_change_nodes(0, 1, '[]', '{}')", "22023", "no node"),
    ("SELECT interlock_change_nodes(0, 1, '[]', '{1}')", "22023", "no node left"),
    ("SELECT interlock_change_nodes(0, 1, '[]', '{65}')", "22023", "node 65"),
    ("SELECT interlock_change_nodes(0, 1, '[]', '{NULL}')", "22004", "NULL"),
    ("SELECT interlock_cancel_topology_change(0)", "55000", "no change"),
    ("BEGIN; SELECT interlock_remove_site(0, 2)", "25001", "transaction block"),
])
def test_invalid_calls_are_refused(unchanged_cluster, sql, sqlstate, message):
    with contextlib.closing(unchanged_cluster.connect()) as connection:
        check_refused(connection, sql, None, sqlstate, message)


def test_only_administrators_change_the_topology(unchanged_cluster):
    unchanged_cluster.execute("CREATE USER clerk PASSWORD 'secret'")
    unchanged_cluster.execute("CREATE USER archiver REPLICATION PASSWORD 'secret'")
    with unchanged_cluster.connect(user="archiver", password="secret") as connection:
        for call in ("add_site(0, '[]')", "remove_site(0, 2)", "change_nodes(0, 1, '[]', '{}')",
                     "cancel_topology_change(0)", "topology_progress()"):
            check_refused(connection, f"SELECT interlock_{call}", None, "42501", "denied")
        assert connection.execute("SELECT interlock_topology_row()").fetchone()[0]
    with unchanged_cluster.connect(user="clerk", password="secret") as connection:
        check_refused(connection, "SELECT interlock_topology_row()", None, "42501", "denied")


def test_absent_site_blocks_no_other_work_and_is_added_once(create_cluster, absent_node):
    cluster = create_cluster(site_count=2, nodes_per_site=1)

    def add_site(site):
        try:
            return str(cluster.execute("SELECT interlock_add_site(0, %s)",
                                       [json.dumps([absent_node])], site)[0][0])
        except psycopg.Error as error:
            return error.sqlstate

    with ThreadPoolExecutor() as executor:
        assert sorted(executor.map(add_site, (1, 2, 2))) == ["1", "55000", "55000"]
    wait_until(lambda: "site 3 does not answer" in read_progress(cluster, site=2))
    cluster.execute("CREATE TABLE tariffs (id integer) WITH (replicated = true)")
    cluster.execute("INSERT INTO tariffs VALUES (1)")
    assert cluster.execute("SELECT interlock_cancel_topology_change(1)") == [(2,)]
    assert read_site_states(cluster) == ["active", "active", "retired"]
    assert read_progress(cluster) == ""
    log = "".join(path.read_text() for path in cluster.directory.glob("site*.log"))
    assert log.count("topology epoch 1: site 3 is joining") == 1
    assert log.count("site 3 does not answer") == 1


def generate_replicated_changes():
    for number in itertools.count(1):
        yield f"UPDATE tariffs SET price = price + 1, code = -code WHERE id % 997 = {number % 997}"
        yield f"DELETE FROM tariffs WHERE id = {number * 7919 % 30000}"
        yield f"INSERT INTO tariffs VALUES ({-number}, {1000000 + number}, 1)"
        yield "TRUNCATE stations"
        yield f"INSERT INTO stations SELECT n + {number} FROM generate_series(1, 100) n"
        yield f"ALTER TABLE tariffs ALTER price SET DEFAULT {number}"


def test_new_site_copies_replicated_tables_while_they_change(create_cluster):
    cluster = create_cluster(site_count=2, nodes_per_site=1, rtt_ms="40")
    for statement in (
            "CREATE TABLE tariffs (id integer PRIMARY KEY, code integer UNIQUE, price integer) "
            "WITH (replicated = true)",
            "INSERT INTO tariffs SELECT n, n, 1 FROM generate_series(1, 30000) n",
            "CREATE TABLE stations (id integer PRIMARY KEY) WITH (replicated = true)",
            "CREATE TABLE depots AS SELECT n AS id FROM generate_series(1, 500) n"):
        cluster.execute(statement)
    with ThreadPoolExecutor() as executor, connect_to_site(cluster, 2) as connection:
        addition = executor.submit(cluster.add_site)
        wait_until(lambda: read_site_states(cluster)[2:] in (["copying"], ["active"]))
        connection.fetch_rows("ALTER TABLE depots SET (replicated = true)")
        connection.fetch_rows("CREATE INDEX IF NOT EXISTS tariffs_price ON tariffs (price)")
        for statement in generate_replicated_changes():
            connection.fetch_rows(statement)
            if addition.done():
                break
        assert addition.result() == 3
    queries = {"SELECT * FROM tariffs ORDER BY id": "tariffs",
               "SELECT * FROM tariffs WHERE code > -99999 ORDER BY code": "tariffs_code_key",
               "SELECT * FROM tariffs WHERE price > 0 ORDER BY price, id": "tariffs_price",
               "SELECT * FROM stations ORDER BY id": "stations",
               "SELECT * FROM depots ORDER BY id": "depots"}
    for query, source in queries.items():
        assert source in str(cluster.execute(f"EXPLAIN {query}", site=3))
        assert cluster.execute(query, site=3) == cluster.execute(query, site=1)


def test_site_is_retired_once_its_rows_and_tables_have_moved(create_cluster):
    cluster = create_cluster(site_count=2, nodes_per_site=1)
    with cluster.connect(site=1) as connection:
        connection.execute(f"""
            CREATE TABLE depots (id serial PRIMARY KEY);
            CREATE TABLE tariffs (id serial PRIMARY KEY) WITH (replicated = true);
            CREATE TABLE customers (site integer, id integer, PRIMARY KEY (site, id)) {PLACEMENT};
            CREATE TABLE bookings (
                id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY, site integer NOT NULL,
                depot integer REFERENCES depots, customer_site integer, customer integer,
                CONSTRAINT customer FOREIGN KEY (customer_site, customer) REFERENCES customers
            ) {PLACEMENT};
            CREATE INDEX ON bookings (customer_site, customer)""")
        connection.execute("""
            INSERT INTO depots DEFAULT VALUES; INSERT INTO tariffs DEFAULT VALUES;
            INSERT INTO customers SELECT 1, n FROM generate_series(1, 2500) n;
            INSERT INTO bookings (site, depot, customer_site, customer)
                SELECT 1, 1, 1, n FROM generate_series(1, 2500) n""")
    retirement = "SELECT interlock_remove_site(0, 1)"
    with cluster.connect(site=2) as connection:
        check_refused(connection, retirement, None, "2BP01",
                      "it has rows of bookings, customers; it is the only site of depots\n")
        while connection.execute("UPDATE bookings SET site = 2 WHERE site = 1 AND id IN "
                                 "(SELECT id FROM bookings WHERE site = 1 LIMIT 1000)").rowcount:
            pass
        check_refused(connection, "UPDATE customers SET site = 2", None, "23503", "customer")
        connection.execute("ALTER TABLE bookings ALTER CONSTRAINT customer DEFERRABLE")
        for last_id in (1000, 2000, 3000):
            connection.execute(f"""
                BEGIN; SET CONSTRAINTS ALL DEFERRED;
                UPDATE customers SET site = 2 WHERE site = 1 AND id <= {last_id};
                UPDATE bookings SET customer_site = 2
                    WHERE customer_site = 1 AND customer <= {last_id};
                COMMIT""")
        check_refused(connection, retirement, None, "2BP01", "retired: it is the only site of")
        connection.execute("ALTER TABLE depots SET (replicated = true)")
        connection.execute("ALTER TABLE depots RESET (replicated)")
        assert connection.execute(retirement).fetchone() == (1,)
        wait_until(lambda: read_site_states(cluster, site=2) == ["retired", "active"])
        assert connection.execute(
            "SELECT count(*) FROM bookings b JOIN depots d ON d.id = depot JOIN customers c "
            "ON (c.site, c.id) = (customer_site, customer)").fetchone() == (2500,)
        for table in ("depots", "tariffs"):
            assert connection.execute(
                f"INSERT INTO {table} DEFAULT VALUES RETURNING id").fetchone()[0] > 1


def test_retirement_sees_an_insert_that_commits_during_it(create_cluster):
    cluster = create_cluster(site_count=2, nodes_per_site=1)
    cluster.execute(f"CREATE TABLE wagons (site integer PRIMARY KEY) {PLACEMENT}")
    with ThreadPoolExecutor() as executor:
        with cluster.connect(autocommit=False) as writer:
            writer.execute("INSERT INTO wagons VALUES (2)")
            retirement = executor.submit(cluster.execute, "SELECT interlock_remove_site(0, 2)")
            wait_until(lambda: cluster.execute("SELECT 1 FROM interlock_recent_timeouts"))
        with pytest.raises(psycopg.errors.DependentObjectsStillExist, match="rows of wagons"):
            retirement.result()


def test_retirement_is_refused_while_the_site_builds_an_index(create_cluster):
    cluster = create_tickets(create_cluster, nodes_per_site=1)
    cluster.execute("DELETE FROM tickets WHERE site = 2")
    with cluster.connect(site=2) as connection:
        with start_blocked_build(cluster, connection):
            with pytest.raises(psycopg.errors.ObjectInUse, match='builds index "tickets_code"'):
                cluster.execute("SELECT interlock_remove_site(0, 2)", site=2)
        assert read_sqlstate(connection) == "00000"
    cluster.remove_site(2)


def test_index_build_of_another_site_outlives_a_retirement(create_cluster):
    cluster = create_tickets(create_cluster, nodes_per_site=1)
    cluster.execute("DELETE FROM tickets WHERE site = 2")
    with contextlib.closing(cluster.connect()) as connection:
        with start_blocked_build(cluster, connection):
            cluster.run_command("kill", site=1)  # The job's last checkpoint names site 2.
    cluster.run_command("restart", site=1)
    cluster.wait_until_serving()
    cluster.remove_site(2)
    wait_until(lambda: get_index_states(cluster) == [True])
    check_index_is_complete(cluster)


def test_retirement_warns_about_temporary_tables(create_cluster):
    cluster = create_cluster(site_count=2, nodes_per_site=1)
    with contextlib.closing(cluster.connect(site=2)) as owner, cluster.connect() as connection:
        owner.execute("CREATE TEMP TABLE drafts AS SELECT 1 AS id")
        process_id = owner.info.backend_pid
        warnings = []
        connection.add_notice_handler(lambda notice: warnings.append(notice.message_primary))
        connection.execute("SELECT interlock_remove_site(0, 2)")
        assert len(warnings) == 1 and warnings[0].endswith(f"process ids {process_id}")
        wait_until(lambda: read_site_states(cluster) == ["active", "retired"])
        with pytest.raises(psycopg.OperationalError):
            owner.execute("SELECT * FROM drafts")


def test_catalog_is_repaired_after_a_forced_recovery_loses_changes_of_sites(create_cluster):
    cluster = create_cluster(site_count=3, nodes_per_site=1)
    cluster.add_nodes(2, node_count=2)
    wait_until(lambda: cluster.execute("SELECT count(*) FROM interlock_in_doubt") == [(0,)])
    cluster.run_command("restart", site=2, node=3)  # It then has all of the above on its disk.
    cluster.wait_until_serving()
    cluster.run_command("kill", site=2, node=3)
    assert cluster.add_site(node_count=1) == 4
    cluster.remove_site(3)
    for node in (1, 2):
        cluster.run_command("kill", site=2, node=node)
    for node in (1, 2):
        shutil.rmtree(cluster.directory / f"site2-node{node}")
        cluster.run_command("restart", site=2, node=node)
    cluster.run_command("restart", "--force-recovery", site=2, node=3)
    cluster.wait_until_serving()

    wait_until(lambda: read_site_states(cluster, 2) == ["active", "active", "retired", "active"])
    execute_with_retries(cluster, f"CREATE TABLE wagons (site integer PRIMARY KEY) {PLACEMENT}", 2)
    execute_with_retries(cluster, "INSERT INTO wagons VALUES (1), (2), (4)", 2)
    assert execute_with_retries(cluster, "SELECT sum(site) FROM wagons", 4) == [["7"]]
