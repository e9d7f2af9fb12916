"""A forced recovery loses only the transactions that the surviving disk lacks."""

import contextlib

import psycopg
import pytest

from forced_recovery import create_wagons, force_recovery_after, is_repaired
from local_cluster import wait_until
from support import BY_SITE, SUCCESS, assert_script_results, fetch_value, try_statement

is_lost_cases = pytest.mark.parametrize("is_lost", [False, True], ids=["control", "lost"])


@is_lost_cases
@pytest.mark.parametrize("action", [
    "ALTER weight TYPE numeric(10, 2)", "ADD token uuid DEFAULT gen_random_uuid()",
    "DROP CONSTRAINT wagons_pkey"], ids=["type", "volatile_default", "primary_key"])
def test_repair_of_table_rewrite_keeps_earlier_rows(start_cluster, action, is_lost):
    cluster, connection = create_wagons(start_cluster)
    with force_recovery_after(cluster, is_lost):
        connection.execute(f"ALTER TABLE wagons {action}")
    assert fetch_value(cluster.connect(2, 1), "SELECT count(*) FROM wagons WHERE site = 2") == 20


@is_lost_cases
def test_repaired_global_key_has_all_rows(start_cluster, is_lost):
    cluster, connection = create_wagons(start_cluster)
    with force_recovery_after(cluster, is_lost):
        connection.execute("ALTER TABLE wagons ADD UNIQUE (code)")
    codes = range(1, 41)
    missing_codes = [code for code in codes if not connection.execute(
        f"SELECT id FROM wagons WHERE code = {code}").fetchall()]
    duplicated_codes = [code for code in codes if SUCCESS == try_statement(
        connection, f"INSERT INTO wagons VALUES ({2 - code % 2}, {100 + code}, {code}, 0)")]
    assert (missing_codes, duplicated_codes) == ([], [])


@is_lost_cases
def test_sequence_does_not_repeat_values_that_another_site_stores(start_cluster, is_lost):
    cluster, connection = create_wagons(start_cluster)
    connection.execute(f"CREATE TABLE bookings (site int, id bigserial) {BY_SITE}")
    insert = "INSERT INTO bookings (site) SELECT 1 FROM generate_series(1, 5)"
    with force_recovery_after(cluster, is_lost) as leader:
        cluster.connect(2, leader).execute(insert)
    cluster.connect(2, 1).execute(insert)
    assert connection.execute("SELECT count(*), count(DISTINCT id) FROM bookings").fetchone() == (
        10, 10)


@is_lost_cases
def test_repair_keeps_rows_that_were_committed_after_recovery(start_cluster, is_lost):
    cluster, connection = create_wagons(start_cluster)
    with force_recovery_after(cluster, is_lost, waits_for_repair=False):
        connection.execute("TRUNCATE wagons")

    def try_insert():
        with contextlib.suppress(psycopg.Error):
            return cluster.connect(2, 1).execute("INSERT INTO wagons VALUES (2, 100)")

    wait_until(try_insert, 60)
    wait_until(lambda: is_repaired(cluster), 60)
    assert connection.execute("SELECT id FROM wagons").fetchall() == [(100,)]


def test_repair_repeats_every_kind_of_lost_rewrite(start_cluster):
    cluster, connection = create_wagons(start_cluster)
    assert_script_results(connection, f"""
ALTER TABLE wagons ADD UNIQUE (code), ADD CHECK (id > 1) NOT VALID, SET (mirrored = true)
CREATE TABLE fares (id int PRIMARY KEY, price int UNIQUE) WITH (replicated = true)
INSERT INTO fares VALUES (1, 5)
CREATE TABLE trips (site int NOT NULL, depot int, at timestamp) {BY_SITE}
INSERT INTO trips VALUES (2, 1, '2030-01-01'), (2, 2, '2030-01-02')
CREATE TABLE codes (site int NOT NULL, code text) {BY_SITE}
INSERT INTO codes VALUES (2, '1'), (2, 'invalid')
CREATE SEQUENCE numbers
""")
    with force_recovery_after(cluster, is_lost=True):
        assert_script_results(connection, """
SET TimeZone = 'Asia/Tokyo'
ALTER TABLE wagons ADD tare int DEFAULT 7
ALTER TABLE wagons ALTER weight TYPE numeric USING weight + tare + 0.5, DROP tare
ALTER TABLE wagons RENAME weight TO mass
ALTER TABLE wagons ALTER mass TYPE text USING mass || ' t', ADD number serial UNIQUE
ALTER TABLE wagons ADD state text DEFAULT 'old', ALTER state SET DEFAULT 'new'
ALTER TABLE fares ALTER price TYPE numeric USING price * 2
ALTER TABLE trips ALTER at TYPE timestamptz, SET (site_column = 'depot')
DELETE FROM codes WHERE code = 'invalid'
ALTER TABLE codes ALTER code TYPE int USING code::int
SELECT setval('numbers', 5000000000)
""")
    connection = cluster.connect(2, 1)
    (recovered_table,), = connection.execute(
        "SELECT tablename FROM pg_tables WHERE tablename LIKE 'recovered%'").fetchall()
    assert_script_results(connection, f"""
SELECT site, mass, state FROM wagons WHERE code = 1
-- expected: 2 | 8.5 t | old
SELECT count(DISTINCT number) FROM wagons
-- expected: 40
INSERT INTO wagons SELECT 3 - site, id + 100, code FROM wagons ON CONFLICT (code) DO NOTHING
-- expected: INSERT 0 0
INSERT INTO wagons VALUES (2, 0)
-- expected: ERROR 23514
SELECT id FROM fares WHERE price = 10
-- expected: 1
SELECT depot, at FROM trips ORDER BY depot
-- expected: 1 | 2029-12-31 15:00:00+00 / 2 | 2030-01-01 15:00:00+00
SELECT code FROM {recovered_table} ORDER BY code
-- expected: 1 / invalid
SELECT nextval('numbers') > 5000000000
-- expected: t
""")
