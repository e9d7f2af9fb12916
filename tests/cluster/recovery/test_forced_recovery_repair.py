"""A forced recovery loses only the transactions that the surviving disk lacks."""

import contextlib

import psycopg
import pytest

from forced_recovery import (commit_statement, create_wagons, force_recovery_after, is_repaired,
                             read_report, read_saved_rows, replace_with_old_disks)
from local_cluster import wait_until
from support import BY_SITE, SUCCESS, assert_script_results, try_statement

is_lost_cases = pytest.mark.parametrize("is_lost", [False, True], ids=["control", "lost"])


@is_lost_cases
@pytest.mark.parametrize("action", [
    "ALTER weight TYPE numeric(10, 2)", "ADD token uuid DEFAULT gen_random_uuid()",
    "DROP CONSTRAINT wagons_pkey"], ids=["type", "volatile_default", "primary_key"])
def test_repair_of_table_rewrite_keeps_earlier_rows(start_cluster, action, is_lost):
    cluster, connection = create_wagons(start_cluster)
    with force_recovery_after(cluster, is_lost):
        connection.execute(f"ALTER TABLE wagons {action}")
    rows = [(2, row_id, row_id, row_id) for row_id in range(1, 41, 2)]
    assert read_saved_rows(cluster, "wagons") == ({2: rows} if is_lost else {})
    assert connection.execute("SELECT site, count(*) FROM wagons GROUP BY site ORDER BY site"
                              ).fetchall() == [(1, 20), (2, 20)][:1 if is_lost else 2]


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


def test_every_kind_of_lost_rewrite_leaves_the_earlier_rows_in_recovered_tables(start_cluster):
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
    assert read_saved_rows(cluster, "wagons") == {2: [(2, n, n, n) for n in range(1, 41, 2)]}
    assert read_saved_rows(cluster, "fares") == {2: [(1, 5)]}
    assert read_saved_rows(cluster, "trips", "depot, at::text") == {
        2: [(1, "2030-01-01 00:00:00"), (2, "2030-01-02 00:00:00")]}
    assert read_saved_rows(cluster, "codes") == {2: [(2, "1"), (2, "invalid")]}
    assert_script_results(cluster.connect(2, 1), """
SELECT site, mass, state FROM wagons WHERE code = 2
-- expected: 1 | 9.5 t | old
INSERT INTO wagons SELECT 2, n, n FROM generate_series(2, 40) n ON CONFLICT (code) DO NOTHING
-- expected: INSERT 0 19
SELECT count(*), count(DISTINCT number) FROM wagons
-- expected: 39 | 39
INSERT INTO wagons VALUES (2, 0)
-- expected: ERROR 23514
SELECT id FROM fares WHERE price = 10
-- expected: 1
SELECT depot, at FROM trips ORDER BY depot
-- expected: 1 | 2029-12-31 15:00:00+00
SELECT nextval('numbers') > 5000000000
-- expected: t
""")


def test_rows_that_violate_a_lost_constraint_move_to_a_recovered_table(start_cluster):
    cluster = start_cluster(2, 1)
    connection = cluster.connect()
    connection.execute(f"""
        CREATE TABLE wagons (site int, id int, code int, weight int, PRIMARY KEY (site, id))
            {BY_SITE};
        CREATE INDEX ON wagons (site, weight);
        INSERT INTO wagons SELECT 2, n, n, n FROM generate_series(1, 9000) n;
        INSERT INTO wagons VALUES (2, 9001, 1, 1), (2, 9002, NULL, 1), (2, 9003, 9003, -1),
                                  (2, 9004, 0, 1)""")
    with replace_with_old_disks(cluster, [2]):
        commit_statement(connection, """DELETE FROM wagons WHERE id > 9000;
            ALTER TABLE wagons ALTER code SET NOT NULL, ADD CHECK (weight > 0);
            CREATE UNIQUE INDEX ON wagons (site, code); CREATE INDEX ON wagons ((1 / code))""")
    assert read_saved_rows(cluster, "wagons", "id") == {2: [(9001,), (9002,), (9003,), (9004,)]}
    assert_script_results(connection, """
SELECT count(*) FROM wagons WHERE site = 2 AND code BETWEEN 0 AND 9003
-- expected: 9000
SELECT id FROM wagons WHERE site = 2 AND code = 1
-- expected: 1
SELECT id FROM wagons WHERE site = 2 AND weight <= 1
-- expected: 1
SELECT count(*) FROM pg_index WHERE NOT indisvalid
-- expected: 0
""")


def test_orphans_are_reported_and_their_foreign_key_is_not_valid(start_cluster):
    cluster = start_cluster(2, 1)
    connection = cluster.connect()
    connection.execute(f"""
        CREATE TABLE wagons (site int NOT NULL, code int UNIQUE) {BY_SITE};
        CREATE TABLE loads (site int, id int, code int REFERENCES wagons (code),
                            PRIMARY KEY (site, id)) {BY_SITE};
        CREATE TABLE notes (code int REFERENCES wagons (code));
        CREATE TABLE seals (site int NOT NULL, code int REFERENCES wagons (code)) {BY_SITE};
        INSERT INTO wagons VALUES (1, 1); INSERT INTO seals VALUES (1, 1), (2, 1), (2, NULL);
        INSERT INTO loads SELECT 1, n, 1 FROM generate_series(1, 6000) n;
        CREATE USER guest""")
    with replace_with_old_disks(cluster, [2]):
        commit_statement(connection, """INSERT INTO wagons VALUES (2, 2);
            INSERT INTO notes VALUES (2);
            UPDATE loads SET code = 2 WHERE site = 1 AND id % 40 = 0""")
    orphans = read_report(cluster, "object_name, detail", "orphan_row")
    missing = 'Key (code)=(2) of table "{}" is not present in table "wagons"'
    assert sorted(orphans, key=lambda orphan: orphan[0]) == [
        ("loads_code_fkey",
         missing.format("loads") + f". The row has the Primary Key (site, id)=(1, {row_id})")
        for row_id in range(40, 4001, 40)] + [("notes_code_fkey", missing.format("notes"))]
    details = dict(read_report(cluster, "object_name, detail", "invalid_foreign_key"))
    assert "row_count=150" in details["loads_code_fkey"]
    assert "Key (code)" not in cluster.read_log(2)
    assert_script_results(connection, """
SELECT conname FROM pg_constraint WHERE NOT convalidated ORDER BY conname
-- expected: loads_code_fkey / notes_code_fkey
INSERT INTO wagons VALUES (2, 2)
ALTER TABLE loads VALIDATE CONSTRAINT loads_code_fkey
SET ROLE guest
TABLE interlock_recovery_report
-- expected: ERROR 42501
""")
