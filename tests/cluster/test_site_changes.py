"""Plans, sequences, global keys and advisory locks while sites are added and retired."""
import contextlib
import itertools
import threading
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from local_cluster import REPOSITORY, wait_until
from servers import PLACEMENT, RETRYABLE_ERRORS
from test_stored_releases import open_data_directories

COUNT_ROWS = "SELECT count(*) FROM items"


def read_value(connection, query, *parameters):
    return connection.execute(query, parameters, prepare=True).fetchone()[0]


@contextlib.contextmanager
def run_clients(cluster, sites, run_request):
    """Repeats `run_request(connection, site, request_number)` at each of `sites`."""
    should_stop = threading.Event()

    def run_client(site):
        with cluster.connect(site) as connection:
            for number in itertools.takewhile(lambda _: not should_stop.is_set(),
                                              itertools.count()):
                with contextlib.suppress(*RETRYABLE_ERRORS):
                    run_request(connection, site, number)

    with ThreadPoolExecutor(len(sites)) as executor:
        clients = [executor.submit(run_client, site) for site in sites]
        try:
            yield
        finally:
            should_stop.set()
        for client in clients:
            client.result()


@pytest.mark.parametrize("is_mirrored", [False, True])
def test_idle_sessions_follow_the_sites(create_cluster, is_mirrored):
    cluster = create_cluster(site_count=2, nodes_per_site=1)
    cluster.execute("CREATE TABLE items (site integer, id integer, PRIMARY KEY (site, id)) "
                    f"WITH (site_column = 'site', mirrored = {is_mirrored})")
    cluster.execute("INSERT INTO items VALUES (2, 1)")
    with cluster.connect(2) as connection, cluster.connect(2) as long_reader:
        assert read_value(connection, COUNT_ROWS) == 1
        long_reader.execute("BEGIN READ ONLY DEFERRABLE")
        assert read_value(long_reader, COUNT_ROWS) == 1
        cluster.add_site()
        cluster.execute("INSERT INTO items VALUES (3, 1)", site=3)
        assert read_value(connection, COUNT_ROWS) == 2
        with connection.cursor().copy("COPY items FROM STDIN") as copy:
            copy.write_row((3, 2))
        assert read_value(long_reader, COUNT_ROWS) == 1
        long_reader.execute("COMMIT")

        cluster.remove_site(1)
        assert read_value(connection, COUNT_ROWS) == 3
        assert read_value(connection, COUNT_ROWS + " WHERE site = %s", 1) == 0
        with pytest.raises(psycopg.errors.CheckViolation, match="is 1, but must be one of 2, 3"):
            connection.execute("INSERT INTO items VALUES (1, 1)")
        connection.execute("CREATE INDEX ON items (id)")
        assert read_value(connection, COUNT_ROWS + " WHERE id = 1") == 2
        assert read_value(connection, "SELECT interlock_site_count()") == 2
        connection.execute("SET interlock.max_staleness = '5s'")
        assert read_value(connection, COUNT_ROWS) == 3


def test_keys_and_identity_values_stay_unique_under_load(create_cluster):
    cluster = create_cluster(site_count=3, nodes_per_site=1)
    cluster.execute("CREATE TABLE orders (id bigserial PRIMARY KEY, site integer, "
                    f"request text UNIQUE) {PLACEMENT}")
    cluster.execute("INSERT INTO orders (site, request) "
                    "SELECT 2, 'old' || n FROM generate_series(1, 20000) n")

    def write_order(connection, site, number):
        try:
            connection.execute("INSERT INTO orders (site, request) VALUES (%s, %s)",
                               [site, f"new{number}"])
        except psycopg.errors.UniqueViolation as error:
            assert error.diag.constraint_name == "orders_request_key"
        connection.execute("DELETE FROM orders WHERE request = %s", [f"old{3 * number}"])

    with run_clients(cluster, [2, 3], write_order):
        cluster.add_site()
        with run_clients(cluster, [4], write_order):
            cluster.remove_site(1)

    with cluster.connect(4) as connection:
        row_count, id_count, request_count, old_count = connection.execute(
            "SELECT count(*), count(DISTINCT id), count(DISTINCT request), "
            "count(*) FILTER (WHERE request >= 'old') FROM orders").fetchone()
        assert row_count == id_count == request_count > old_count
        # A missing entry would admit a duplicate, and a surplus one would refuse a deleted key.
        assert connection.execute(
            "INSERT INTO orders (site, request) SELECT 4, 'old' || n "
            "FROM generate_series(1, 20000) n ON CONFLICT (request) DO NOTHING"
        ).rowcount == 20000 - old_count > 0
        assert connection.execute(
            "INSERT INTO orders SELECT id, 4 FROM orders ON CONFLICT (id) DO NOTHING").rowcount == 0


def test_added_site_needs_no_other_site_for_values(create_cluster):
    cluster = create_cluster(site_count=1, nodes_per_site=1)
    cluster.execute("CREATE SEQUENCE tickets")
    take_value = "SELECT nextval('tickets')"
    assert cluster.execute(take_value) == [(1,)]
    cluster.add_site()
    with cluster.connect(2) as connection:
        wait_until(lambda: read_value(connection, take_value) > 1_000_000)
        cluster.run_command("kill", site=1, node=1)
        values = [read_value(connection, take_value) for _ in range(100)]
    assert values == list(range(values[0], values[0] + 100))


def test_advisory_locks_exclude_during_a_retirement(create_cluster):
    cluster = create_cluster(site_count=3, nodes_per_site=1)
    try_lock = "SELECT pg_try_advisory_lock(1)"

    def check_exclusion(connection, *_):
        assert not read_value(connection, try_lock)

    with cluster.connect(3) as holder, cluster.connect(2) as other:
        assert read_value(holder, try_lock)
        with run_clients(cluster, [2], check_exclusion):
            cluster.remove_site(1)
        check_exclusion(other)
        assert read_value(holder, "SELECT pg_advisory_unlock(1)")
        assert read_value(other, try_lock)


@pytest.mark.parametrize("table", ["events", "orders"])
def test_site_is_added_while_open_transactions_take_values(create_cluster, table):
    """The sequence of events is an implicit one of release 0.2.0."""
    cluster = open_data_directories(create_cluster, REPOSITORY / "tests" / "fixtures" / "0.2.0")
    wait_until(lambda: "cluster version 3 is active"
               in (cluster.directory / "site1-node1.log").read_text())
    cluster.execute("CREATE TABLE orders (site integer DEFAULT 1, id bigserial, name text) "
                    + PLACEMENT)

    def insert_rows(connection, *_):
        with connection.transaction():
            for _ in range(3):
                connection.execute(f"INSERT INTO {table} (name) VALUES ('new')")
                connection.execute("SELECT pg_sleep(random() / 50)")

    with run_clients(cluster, 8 * [1], insert_rows):
        cluster.add_site()
        with cluster.connect(3) as connection:
            def has_own_counter():
                with contextlib.suppress(*RETRYABLE_ERRORS):
                    insert_rows(connection)
                    values = [read_value(connection, "SELECT nextval('orders_id_seq')")
                              for _ in range(10)]
                    # Sites 1 and 3 take turns on the odd values.
                    return values == list(range(values[0], values[0] + 40, 4))

            wait_until(has_own_counter)
    assert cluster.execute(f"SELECT count(*) = count(DISTINCT id) FROM {table}") == [(True,)]
