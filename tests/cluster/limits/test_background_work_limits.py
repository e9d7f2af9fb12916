"""The SQL of jobs and row expiry blocks no login and no other job, and needs bounded memory."""
import time

from local_cluster import wait_until
from support import try_statement

ENDLESS_LOOP = "LANGUAGE plpgsql AS $$ BEGIN LOOP END LOOP; END $$"
UNFINISHED_JOBS = "SELECT 1 FROM interlock_jobs WHERE end_time IS NULL"


def assert_node_serves(cluster, duration_s):
    """Logs in and runs a job, again and again."""
    cluster.execute("CREATE TABLE counters AS SELECT 0 AS amount")
    deadline = time.monotonic() + duration_s
    while time.monotonic() < deadline:
        with cluster.connect(connect_timeout=10) as connection:
            connection.execute("SET interlock.dml_mode = 'partitioned'; "
                               "SET statement_timeout = '15s'")
            connection.execute("UPDATE counters SET amount = amount + 1")


def test_timeout_ends_an_endless_partitioned_statement(start_cluster):
    cluster = start_cluster()
    connection = cluster.connect()
    connection.execute("CREATE TABLE items AS SELECT 1 AS amount;"
                       f"CREATE FUNCTION loop_forever() RETURNS integer {ENDLESS_LOOP}")
    connection.execute("SET interlock.dml_mode = 'partitioned'; SET statement_timeout = '2s'")
    assert try_statement(connection, "UPDATE items SET amount = loop_forever()") == "57014"
    assert_node_serves(cluster, 1)
    # The transaction's deadline would end it only after 25 s.
    wait_until(lambda: not cluster.execute(UNFINISHED_JOBS), 15)


def test_node_serves_beside_endless_and_costly_expiry(start_cluster):
    cluster = start_cluster()
    cluster.execute(f"""
        CREATE TABLE holds (expires_at timestamptz) WITH (ttl_expression = 'expires_at');
        CREATE FUNCTION loop_forever() RETURNS trigger {ENDLESS_LOOP};
        CREATE TRIGGER loop_forever BEFORE DELETE ON holds
          FOR EACH ROW EXECUTE FUNCTION loop_forever();
        CREATE TABLE costly_holds (id integer PRIMARY KEY, created_at timestamptz)
          WITH (ttl_expression = $$created_at + interval '1 s' *
                                   (1 / id + length(upper(repeat('é', 4000000) || id)))$$);
        CREATE TABLE plain_holds (expires_at timestamptz) WITH (ttl_expression = 'expires_at');
        INSERT INTO costly_holds SELECT generate_series(0, 999), now();
        INSERT INTO holds VALUES (now()); INSERT INTO plain_holds VALUES (now())""")
    wait_until(lambda: not cluster.execute("TABLE plain_holds"))
    assert_node_serves(cluster, 3)


def test_memory_of_expiry_is_linear_in_the_tables(start_cluster):
    """A copy of the catalog for each of these tables would take about 900 MiB."""
    cluster = start_cluster()
    connection = cluster.connect()
    for first in range(0, 1500, 100):
        connection.execute(";".join(
            f"CREATE TABLE t{number} (expires_at timestamptz) WITH (ttl_expression = 'expires_at')"
            for number in range(first, first + 100)))
    connection.execute("INSERT INTO t999 VALUES (now())")  # It has the last name.
    wait_until(lambda: not connection.execute("TABLE t999").rowcount)
    assert cluster.peak_rss_mib <= 450
