"""interlock_placement and its card: which tables cost round trips, and how to avoid those."""
import pytest

from browser import get_text, open_web_page
from local_cluster import wait_until

COLUMNS = "table_name, placement, round_trip_causes, recommendation"


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(2)
    cluster.execute("""
        CREATE SCHEMA "A b";
        CREATE TABLE "A b".wagons (id int PRIMARY KEY, site int NOT NULL, load int);
        CREATE INDEX ON "A b".wagons (load);
        ALTER TABLE "A b".wagons SET (site_column = 'site');
        INSERT INTO "A b".wagons SELECT n, 1, 0 FROM generate_series(1, 10) n;
        CREATE TABLE customers (id int PRIMARY KEY, total int);
        INSERT INTO customers VALUES (1, 0);
        CREATE TABLE outbox (site int, note text) WITH (site_column = 'site');
        CREATE TABLE tariffs (id int PRIMARY KEY) WITH (replicated = true)""")
    cluster.execute("SELECT pg_stat_statements_reset()")
    return cluster


def read_placement(cluster, columns=COLUMNS):
    return cluster.execute(f"SELECT {columns} FROM interlock_placement ORDER BY table_name")


def run_booking(connection):
    with connection.transaction():
        connection.execute("INSERT INTO outbox VALUES (2, 'booked')")
        connection.execute("SELECT * FROM tariffs")
        connection.execute("UPDATE customers SET total = total + 1 WHERE id = 1")
        connection.execute('UPDATE "A b".wagons SET load = load + 1 WHERE id = 3')


def test_recommended_statements_remove_the_round_trips_before_commit(cluster):
    with cluster.connect(2) as connection:
        for _ in range(3):
            run_booking(connection)
        wagons, customers = read_placement(cluster)
        assert customers == ("public.customers", "site 1", {"not_mirrored": 3},
                             "ALTER TABLE public.customers SET (mirrored = true)")
        assert wagons[:2] == ('"A b".wagons', "site_column")
        assert 3 <= wagons[2]["not_mirrored"] <= 6  # The global key's entry may be at site 1 too.

        for recommendation in (wagons[3], customers[3]):
            cluster.execute(recommendation)
        assert read_placement(cluster) == []

        def is_booking_one_round_trip():
            cluster.execute("SELECT pg_stat_statements_reset()")
            run_booking(connection)
            return cluster.execute("SELECT sum(round_trips) FROM pg_stat_statements "
                                   "WHERE query NOT LIKE '%%pg_stat%%'") == [(1,)]

        wait_until(is_booking_one_round_trip)
        assert read_placement(cluster) == []


def test_recipe_of_the_manual_spreads_and_mirrors_a_table(cluster):
    cluster.execute("CREATE TABLE bookings (id serial PRIMARY KEY, site int NOT NULL); "
                    "INSERT INTO bookings (site) VALUES (1), (2)")
    cluster.execute("ALTER TABLE bookings SET (site_column = 'site', mirrored = true)")
    wait_until(lambda: cluster.execute("SELECT bool_and(is_ready) FROM interlock_mirrors")[0][0])
    assert cluster.execute("SELECT site FROM bookings ORDER BY id") == [(1,), (2,)]
    assert read_placement(cluster, "placement") == [("site_column, mirrored",)]


def test_current_reads_of_a_mirrored_table_recommend_staleness(cluster):
    cluster.execute("ALTER TABLE customers SET (mirrored = true)")
    wait_until(lambda: cluster.execute("SELECT bool_and(is_ready) FROM interlock_mirrors")[0][0])
    with cluster.connect(2) as connection:
        for _ in range(100):
            connection.execute("SELECT * FROM customers")
        assert read_placement(cluster, "placement, recommendation") == [
            ("site 1, mirrored", "SET interlock.max_staleness = '1s'")]


def test_view_and_page_follow_renamed_and_dropped_tables(cluster):
    with cluster.connect(2) as connection:
        run_booking(connection)
    with open_web_page(cluster, cluster.wait_for_leader(1)) as driver:
        wait_until(lambda: "ALTER TABLE public.customers SET (mirrored = true)"
                   in get_text(driver, "#placement"))
    cluster.execute('ALTER TABLE customers RENAME TO clients; DROP TABLE "A b".wagons')
    assert read_placement(cluster, "table_name") == [("public.clients",)]
