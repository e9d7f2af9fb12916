"""Foreign keys, global keys, moving rows and explicit locks, between sessions and under faults."""

import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from support import BY_SITE, RETRYABLE_ERRORS

SCHEMA = """
    CREATE SCHEMA {0};
    CREATE TABLE {0}.customers (id bigint PRIMARY KEY, site integer, credit integer DEFAULT 0);
    INSERT INTO {0}.customers SELECT n, n % 3 + 1 FROM generate_series(1, 6) n;
    ALTER TABLE {0}.customers SET (site_column = 'site');
    CREATE TABLE {0}.bookings (
        site integer, id bigint, request integer UNIQUE, PRIMARY KEY (site, id),
        customer bigint REFERENCES {0}.customers ON DELETE CASCADE,
        payer bigint REFERENCES {0}.customers) """ + BY_SITE
TIMEOUT_SECONDS = 150
PROGRESS_TIMEOUT_SECONDS = 120  # Between two commits.
RANDOM_STATEMENTS = [
    *["INSERT INTO bookings VALUES ({site}, {id}, {request}, {customer}, NULL)"] * 3,
    "INSERT INTO bookings VALUES ({site}, {id}, {request}, {customer}) ON CONFLICT DO NOTHING",
    "INSERT INTO customers VALUES ({customer}, {site})",
    "INSERT INTO customers VALUES ({customer}, {site}) ON CONFLICT (id) DO UPDATE SET credit = 1",
    "UPDATE bookings SET site = {site}, payer = {customer} WHERE request = {request}",
    "UPDATE bookings SET request = {request} WHERE customer = {customer} AND site = {site}",
    "UPDATE customers SET site = {site} WHERE id = {customer}",
    "DELETE FROM customers WHERE id = {customer}",
    "DELETE FROM bookings WHERE request = {request}",
]


def explain(cluster, statement):
    return "\n".join(line for line, in cluster.execute(f"EXPLAIN {statement}"))


def test_booking_takes_one_round_and_a_lookup_two_sites(cluster, table_name):
    cluster.execute(SCHEMA.format(table_name))
    plan = explain(cluster, f"INSERT INTO {table_name}.bookings VALUES (1, 1, 2, 3)")
    assert "Check bookings_customer_fkey" in plan
    assert "commit included: 1" in plan
    plan = explain(cluster, f"ANALYZE SELECT * FROM {table_name}.customers WHERE id = 2")
    # The first read is a guess at the client's own site.
    assert [line.split(": ")[1].split(";")[0] for line in plan.splitlines()
            if line.startswith("  ")] == ["site 1", "site 2", "site 3"], plan
    assert "commit included: 2" in plan


def test_check_and_update_of_the_parent_do_not_conflict(cluster, table_name):
    cluster.execute(f"""
        CREATE TABLE {table_name} (site integer, id integer, credit integer, name text,
                                   PRIMARY KEY (site, id)) {BY_SITE};
        CREATE TABLE {table_name}_child (site integer, id integer,
                                         FOREIGN KEY (site, id) REFERENCES {table_name});
        INSERT INTO {table_name} VALUES (2, 1, 5, 'a')""")
    with cluster.connect() as child, cluster.connect(3) as parent, child.transaction():
        child.execute(f"INSERT INTO {table_name}_child VALUES (2, 1)")
        parent.execute("SET lock_timeout = '200ms'")
        for assignment in ("credit = credit - 1", "name = 'b'"):
            parent.execute(f"UPDATE {table_name} SET {assignment} WHERE site = 2 AND id = 1")
        with pytest.raises(psycopg.errors.DeadlockDetected):
            parent.execute(f"DELETE FROM {table_name} WHERE site = 2 AND id = 1")


@pytest.mark.parametrize("definition", [
    "ALTER TABLE {0} ADD total integer GENERATED ALWAYS AS (a + b) STORED",
    "CREATE INDEX ON {0} ((a + b))",
    "CREATE INDEX ON {0} (a) WHERE b > 0",
    "ALTER TABLE {0} ADD FOREIGN KEY (a, b) REFERENCES {0}"])
def test_updates_of_two_columns_conflict_if_an_object_uses_both(cluster, table_name, definition):
    cluster.execute(f"""
        CREATE TABLE {table_name} (site integer, id integer, a integer, b integer,
                                   PRIMARY KEY (site, id)) {BY_SITE};
        INSERT INTO {table_name} VALUES (1, 1, 1, 1), (1, 2, 1, 1), (2, 1, 1, 1)""")
    cluster.execute(definition.format(table_name))
    with cluster.connect() as first, cluster.connect(2) as second, first.transaction():
        first.execute(f"UPDATE {table_name} SET a = a + 1 WHERE site = 1 AND id = 1")
        second.execute("SET lock_timeout = '200ms'")
        for value in ("2", "b + 1"):
            with pytest.raises(psycopg.errors.DeadlockDetected):
                second.execute(f"UPDATE {table_name} SET b = {value} WHERE site = 1 AND id = 1")


def run_random_statements(cluster, seed, count, progress):
    generator = random.Random(seed)
    commit_count = 0
    connection = None
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while commit_count < count:
        assert time.monotonic() < deadline, f"commit_count={commit_count}, expected {count}"
        statement = generator.choice(RANDOM_STATEMENTS).format(
            site=generator.randint(1, 3), id=generator.getrandbits(40),
            request=generator.randint(1, 20), customer=generator.randint(1, 8))
        try:
            if connection is None or connection.closed:
                connection = cluster.connect(seed % 3 + 1, generator.randint(1, 3),
                                             options="-c search_path=freight")
            if connection.execute(statement).rowcount:
                commit_count += 1
                progress.release()
        except (psycopg.IntegrityError, psycopg.OperationalError):
            pass
    connection.close()


def read_keys(cluster):
    """Returns the rows that scans find, and those that lookups through the global keys find."""
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while True:
        try:
            with cluster.connect() as connection, connection.transaction():
                connection.execute("SET search_path = freight")
                return [(connection.execute(f"{query} ORDER BY 1").fetchall(),
                         [row for value in range(1, 21)
                          for row in connection.execute(f"{query} WHERE {key} = {value}")])
                        for key, query in [
                            ("id", "SELECT id FROM customers"),
                            ("request", "SELECT request, customer, payer FROM bookings")]]
        except RETRYABLE_ERRORS:
            if time.monotonic() > deadline:
                raise


@pytest.mark.parametrize("is_mirrored", [False, True])
def test_constraints_hold_under_contention_and_failovers(start_cluster, is_mirrored):
    cluster = start_cluster(3, 3, rtt_ms="4:8", uses_driver_defaults=True)
    cluster.execute(SCHEMA.format("freight"))
    for table in ("customers", "bookings"):
        cluster.execute(f"ALTER TABLE freight.{table} SET (mirrored = {is_mirrored})")
    progress = threading.Semaphore(0)
    states = []
    with ThreadPoolExecutor(6) as executor:
        clients = [executor.submit(run_random_statements, cluster, seed, 50, progress)
                   for seed in range(6)]
        for step in range(9):
            assert all(progress.acquire(timeout=PROGRESS_TIMEOUT_SECONDS) for _ in range(30))
            if step in (2, 5):
                site = 2 + step // 5
                cluster.run_command("kill", site=site, node=cluster.wait_for_leader(site)["node"])
            states.append(read_keys(cluster))
        for client in clients:
            client.result()
    states.append(read_keys(cluster))
    for (customers, found_customers), (bookings, found_bookings) in states:
        assert (found_customers, found_bookings) == (customers, bookings)
        assert len(set(customers)) == len(customers)
        assert len({booking[0] for booking in bookings}) == len(bookings)
        assert {(key,) for booking in bookings for key in booking[1:] if key} <= set(customers)
    assert sum(len(bookings) for _, (bookings, _) in states) > 10


def test_lock_table_blocks_writers_at_every_site(cluster, table_name):
    cluster.execute(SCHEMA.format(table_name))
    insert = f"INSERT INTO {table_name}.bookings VALUES (3, 1)"
    with cluster.connect() as holder, cluster.connect(2) as writer:
        writer.execute("SET lock_timeout = '200ms'")
        with holder.transaction(), pytest.raises(psycopg.errors.DeadlockDetected):
            holder.execute(f"LOCK {table_name}.bookings IN SHARE MODE")
            writer.execute(insert)
        writer.execute("SET lock_timeout = '10s'")
        assert writer.execute(insert).rowcount == 1


def test_advisory_locks_exclude_sessions_at_other_sites(cluster):
    def call(connection, function):
        return connection.execute(f"SELECT pg_{function}(7001)").fetchone()[0]

    with cluster.connect(2) as second:
        with cluster.connect() as first:
            with first.transaction():
                call(first, "advisory_xact_lock_shared")
                assert not call(second, "try_advisory_lock")
                assert call(second, "try_advisory_xact_lock_shared")
            assert call(second, "try_advisory_lock")
            first.execute("SET statement_timeout = '200ms'")
            with pytest.raises(psycopg.errors.QueryCanceled):
                call(first, "advisory_lock")
            first.execute("RESET statement_timeout")
            assert call(second, "advisory_unlock")
            call(first, "advisory_lock")
            assert not call(second, "try_advisory_lock_shared")
        call(second, "advisory_lock")  # The end of a session releases its locks.


def test_pgbench_with_foreign_keys(start_cluster):
    cluster = start_cluster(2, rtt_ms="4:8")
    cluster.run_client("pgbench", "--initialize", "--foreign-keys")
    output = cluster.run_client("pgbench", "-c", 2, "-t", 10, "--max-tries", 1000, site=2).stdout
    assert "processed: 20/20" in output
    with pytest.raises(psycopg.errors.ForeignKeyViolation):
        cluster.execute("DELETE FROM pgbench_tellers")


def test_schemas_have_privileges(cluster, table_name):
    cluster.execute(SCHEMA.format(table_name) + f"; CREATE ROLE {table_name}")
    with cluster.connect() as connection:
        connection.execute(f"SET ROLE {table_name}; SET search_path = {table_name}")
        # As in PostgreSQL, the path skips a schema without USAGE.
        with pytest.raises(psycopg.errors.UndefinedTable):
            connection.execute("TABLE customers")
        for statement, grants in [
                (f"TABLE {table_name}.customers",
                 ["SELECT ON ALL TABLES IN SCHEMA {}", "USAGE ON SCHEMA {}"]),
                ("CREATE TYPE state AS ENUM ()", ["CREATE ON SCHEMA {}"]),
                ("CREATE TABLE notes (id bigint REFERENCES customers)",
                 ["REFERENCES ON {}.customers"]),
                ("DO 'BEGIN DROP TABLE notes; DELETE FROM bookings; END'",
                 ["DELETE ON {}.bookings"])]:
            for grant in grants:
                with pytest.raises(psycopg.errors.InsufficientPrivilege):
                    connection.execute(statement)
                connection.execute(f"RESET ROLE; GRANT {grant.format(table_name)} TO {table_name}")
                connection.execute(f"SET ROLE {table_name}")
            connection.execute(statement)
        for statement in ("COMMENT ON TABLE bookings IS 'x'", f"DROP SCHEMA {table_name} CASCADE",
                          "CREATE SCHEMA unowned"):
            with pytest.raises(psycopg.errors.InsufficientPrivilege):
                connection.execute(statement)
