"""Functions that read, decide and write at several sites."""
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from support import BY_SITE, RETRYABLE_ERRORS

WAGONS_PER_SITE = 40


@pytest.fixture
def book(cluster, table_name):
    """The name of a function that picks a wagon at one site, and records its id at another."""
    cluster.execute(f"""
        CREATE TABLE {table_name}_wagons (site integer, id integer, is_free boolean DEFAULT true,
            PRIMARY KEY (site, id)) {BY_SITE};
        CREATE TABLE {table_name}_legs (site integer, id integer, wagon_site integer, wagon integer,
            PRIMARY KEY (site, id)) {BY_SITE};
        INSERT INTO {table_name}_wagons SELECT s, n
            FROM generate_series(1, 3) s, generate_series(1, {WAGONS_PER_SITE}) n;
        CREATE FUNCTION {table_name}(leg_site integer, leg integer, station integer) RETURNS integer
        LANGUAGE plpgsql AS $$ DECLARE picked integer; BEGIN
            UPDATE {table_name}_wagons SET is_free = false WHERE site = station AND id = (
                SELECT id FROM {table_name}_wagons WHERE site = station AND is_free
                LIMIT 1 FOR UPDATE) RETURNING id INTO picked;
            IF NOT FOUND THEN RAISE 'no free wagon at %', station; END IF;
            INSERT INTO {table_name}_legs VALUES (leg_site, leg, station, picked);
            RETURN picked;
        END $$""")
    yield table_name
    cluster.execute(f"DROP FUNCTION {table_name}")
    cluster.execute(f"DROP TABLE {table_name}_wagons, {table_name}_legs")


def assert_legs_match_wagons(cluster, book, expected_count):
    taken = cluster.execute(f"SELECT site, id FROM {book}_wagons WHERE NOT is_free ORDER BY 1, 2")
    assert cluster.execute(f"SELECT wagon_site, wagon FROM {book}_legs ORDER BY 1, 2") == taken
    assert len(taken) == expected_count


def test_failure_at_home_undoes_the_remote_write(cluster, book):
    with cluster.connect() as connection:
        call = f"SELECT {book}(%s::integer, %s::integer, %s::integer)"
        for leg in range(3):
            connection.execute(call, [1, leg, 2])
        with pytest.raises(psycopg.errors.UniqueViolation):
            connection.execute(call, [1, 0, 2])
        assert connection.execute(call, [2, 0, 2]).fetchall() == [(4,)]
        assert connection.execute(call, [3, 0, 2]).fetchall() == [(5,)]
    assert_legs_match_wagons(cluster, book, 5)


def test_concurrent_calls_take_each_wagon_once(cluster, book):
    def take_all_wagons(client):
        site = client % 3 + 1
        with cluster.connect(site=site) as connection:
            for leg in range(client * 1000, client * 1000 + 1000):
                try:
                    connection.execute(f"SELECT {book}({site}, {leg}, 2)")
                except RETRYABLE_ERRORS:
                    continue
                except psycopg.errors.RaiseException as error:
                    return error.diag.message_primary

    with ThreadPoolExecutor(6) as executor:
        assert set(executor.map(take_all_wagons, range(6))) == {"no free wagon at 2"}
    assert_legs_match_wagons(cluster, book, WAGONS_PER_SITE)


def test_notices_reach_the_client_and_endless_loop_is_canceled(cluster):
    with cluster.connect() as connection:
        notices = []
        connection.add_notice_handler(
            lambda notice: notices.append((notice.severity, notice.message_primary)))
        connection.execute("DO $$ BEGIN RAISE NOTICE 'a %', 1; RAISE WARNING 'b'; END $$")
        assert notices == [("NOTICE", "a 1"), ("WARNING", "b")]
        connection.execute("SET statement_timeout = 100")
        with pytest.raises(psycopg.errors.QueryCanceled):
            connection.execute(
                "DO $$ BEGIN LOOP BEGIN LOOP END LOOP; EXCEPTION WHEN OTHERS THEN END; END LOOP; "
                "END $$")


def test_explain_counts_the_commit_after_a_local_last_round(cluster, book):
    assert cluster.execute(f"EXPLAIN SELECT {book}(1, 0, 2)")[-2:] == [
        ("  Prepare the commit",), ("WAN rounds from site 1, commit included: 2",)]
