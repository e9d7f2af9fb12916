"""After a forced recovery, global keys and sequences agree with the rows that survive."""

import contextlib

import psycopg
import pytest

from forced_recovery import (commit_statement, create_wagons, force_recovery_after, is_repaired,
                             lose_sequence_values, replace_with_old_disks)
from local_cluster import REPOSITORY, poll_until
from stored_releases import install_data_directories
from support import (BY_SITE, SUCCESS, assert_script_results, fetch_value, insert_series,
                     try_statement)


def test_global_key_covers_rows_that_survive_at_another_site(start_cluster):
    cluster, connection = create_wagons(start_cluster)
    connection.execute("ALTER TABLE wagons ADD UNIQUE (code)")
    with force_recovery_after(cluster, is_lost=True):
        connection.execute("INSERT INTO wagons SELECT 1, n, n FROM generate_series(101, 140) n")
    assert_script_results(connection, """
INSERT INTO wagons SELECT 2, n, n FROM generate_series(101, 140) n ON CONFLICT (code) DO NOTHING
-- expected: INSERT 0 0
""")


def test_global_key_follows_every_kind_of_lost_write(start_cluster):
    cluster, connection = create_wagons(start_cluster)
    connection.execute("CREATE UNIQUE INDEX ON wagons (code, (weight % 2)) WHERE weight > 0")
    with force_recovery_after(cluster, is_lost=True):
        connection.execute("INSERT INTO wagons SELECT n % 2 + 1, n, n, n "
                           "FROM generate_series(101, 140) n")
        connection.execute("DELETE FROM wagons WHERE id <= 20")
        connection.execute("UPDATE wagons SET code = code + 20 WHERE id <= 40")
    used_codes = {code for code, in connection.execute("SELECT code FROM wagons")}
    inserted_codes = {code for code, in connection.execute(
        "INSERT INTO wagons SELECT 1, 1000 + n, n, n FROM generate_series(1, 140) n "
        "ON CONFLICT DO NOTHING RETURNING code")}
    assert inserted_codes == set(range(1, 141)) - used_codes


def test_other_site_cannot_insert_a_duplicate_before_the_repair(start_cluster):
    cluster, connection = create_wagons(start_cluster)
    connection.execute("ALTER TABLE wagons ADD UNIQUE (code)")
    with force_recovery_after(cluster, is_lost=True, waits_for_repair=False):
        connection.execute("INSERT INTO wagons SELECT 1, n, n FROM generate_series(101, 140) n")
    sql = ("INSERT INTO wagons SELECT 2, n, n FROM generate_series(101, 140) n "
           "ON CONFLICT (code) DO NOTHING")
    assert poll_until(lambda: try_statement(connection, sql) == SUCCESS, 60)
    assert fetch_value(connection, "SELECT count(*) FROM wagons WHERE site = 2") == 20


def test_global_key_is_repaired_when_a_missing_site_returns(start_cluster):
    cluster = start_cluster(3, 3)
    connection = cluster.connect(1, 1)
    connection.execute(f"CREATE TABLE wagons (site int, code int UNIQUE) {BY_SITE}")
    with force_recovery_after(cluster, is_lost=True, waits_for_repair=False):
        connection.execute("INSERT INTO wagons SELECT 1, n FROM generate_series(1, 40) n")
        cluster.run_command("kill", site=3)

    def count_found_rows():
        with contextlib.suppress(psycopg.OperationalError):
            return sum(fetch_value(connection, f"SELECT count(*) FROM wagons WHERE code = {code}")
                       for code in range(1, 41))

    sql = "SELECT * FROM wagons WHERE site = 2 FOR UPDATE"
    assert poll_until(lambda: try_statement(connection, sql) == SUCCESS, 60)
    cluster.run_command("restart", site=3)
    assert poll_until(lambda: count_found_rows() == 40, 60)


def test_global_key_repair_exceeds_the_size_of_a_transaction(start_cluster):
    """Site 2 loses 70 MB of entries, and the deletion of others."""
    cluster = start_cluster(2, 1)
    connection = cluster.connect()
    connection.execute(f"CREATE TABLE wagons (site int, kind text, code int) {BY_SITE}")
    key = "kind, code, (repeat('x', 3900) || code)"
    connection.execute(f"CREATE UNIQUE INDEX ON wagons ({key}) WHERE code > 0")

    def make_insert(site, first_code, last_code):
        return f"""INSERT INTO wagons SELECT * FROM (
            SELECT {site}, 'it''s ' || n % 3, n FROM generate_series({first_code}, {last_code}) n
            ) w (site, kind, code) WHERE interlock_key_site(2, {key}) = 2 ON CONFLICT DO NOTHING"""

    commit_statement(connection, make_insert(1, 40001, 40100))
    commit_statement(connection, "SELECT FROM wagons FOR UPDATE")
    with replace_with_old_disks(cluster, [2]):
        commit_statement(connection, "DELETE FROM wagons")
        for first_code in range(1, 36000, 2000):
            commit_statement(connection, make_insert(1, first_code, first_code + 1999))
    assert poll_until(
        lambda: try_statement(connection, make_insert(2, 40001, 40100)) == SUCCESS, 400)
    for first_code in range(1, 36000, 2000):
        commit_statement(connection, make_insert(2, first_code, first_code + 1999))
    commit_statement(connection, "SELECT FROM wagons FOR UPDATE")
    assert connection.execute(
        "SELECT DISTINCT site, code > 40000 FROM wagons ORDER BY site").fetchall() == [
            (1, False), (2, True)]
    assert "could not repair" not in cluster.read_log(2)


def list_found_codes(connection, sql, codes):
    """Returns the codes for which `sql` finds a row, and those for which it finds none."""
    found_codes, missing_codes = [], []
    for code in codes:
        with contextlib.suppress(psycopg.OperationalError):
            row_count = connection.execute(sql.format(code)).rowcount
            (found_codes if row_count else missing_codes).append(code)
    return found_codes, missing_codes


@pytest.mark.parametrize("is_mirrored", [False, True], ids=["plain", "mirrored"])
def test_global_key_finds_rows_while_a_site_is_missing(start_cluster, is_mirrored):
    cluster = start_cluster(3, 1)
    connection = cluster.connect()
    connection.execute(f"CREATE TABLE wagons (site int, code int UNIQUE) {BY_SITE}")
    commit_statement(connection, f"ALTER TABLE wagons SET (mirrored = {is_mirrored})")
    commit_statement(connection, "INSERT INTO wagons SELECT 2, n FROM generate_series(21, 40) n "
                     "ON CONFLICT DO NOTHING")
    commit_statement(connection, "SELECT FROM wagons WHERE site = 2 FOR UPDATE")
    with replace_with_old_disks(cluster, [2]):
        commit_statement(connection, "INSERT INTO wagons SELECT 1, n FROM generate_series(1, 20) n "
                         "ON CONFLICT DO NOTHING")
        commit_statement(connection, "DELETE FROM wagons WHERE site = 2")
        commit_statement(connection, "SELECT FROM wagons FOR UPDATE")
        cluster.run_command("kill", site=3)
    commit_statement(connection, "SELECT FROM wagons WHERE site = 2 FOR UPDATE")
    lookup = "SELECT FROM wagons WHERE code = {}"
    codes = range(1, 41)

    def finds_restored_row():
        return list_found_codes(connection, lookup + " FOR UPDATE", range(21, 41))[0]

    assert poll_until(finds_restored_row, 60)
    assert list_found_codes(cluster.connect(2), lookup + " FOR UPDATE", codes)[1] == []
    for site in (1, 2):
        assert list_found_codes(cluster.connect(site), lookup, range(1, 21))[1] == []
    for code in range(1, 21):
        assert try_statement(connection, f"INSERT INTO wagons VALUES (2, {code})") != SUCCESS

    cluster.run_command("kill", site=2)
    cluster.run_command("restart", site=2)
    cluster.run_command("restart", site=3)
    assert poll_until(lambda: list_found_codes(connection, lookup, codes) == ([*codes], []), 60)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception,
                   reason="BUG-84: a site that was down does not know of another's forced recovery")
def test_returning_site_finds_a_row_whose_deletion_was_lost(start_cluster):
    cluster = start_cluster(3, 1)
    connection = cluster.connect()
    connection.execute(f"CREATE TABLE wagons (site int, code int UNIQUE) {BY_SITE}")
    commit_statement(connection, "INSERT INTO wagons SELECT 2, n FROM generate_series(1, 20) n "
                     "ON CONFLICT DO NOTHING")
    commit_statement(connection, "SELECT FROM wagons FOR UPDATE")
    with replace_with_old_disks(cluster, [2]):
        commit_statement(connection, "DELETE FROM wagons")
        commit_statement(connection, "SELECT FROM wagons FOR UPDATE")
        cluster.run_command("kill", site=3)
    commit_statement(connection, "SELECT FROM wagons WHERE site = 2 FOR UPDATE")
    cluster.run_command("kill", site=2)
    cluster.run_command("restart", site=3)
    commit_statement(connection, "SELECT FROM wagons WHERE site = 3 FOR UPDATE")
    lookup = "SELECT FROM wagons WHERE code = {}"
    if poll_until(lambda: list_found_codes(connection, lookup, range(1, 21))[1], 30):
        pytest.fail("a lookup finds no row, although site 2 has one")


def test_global_key_is_repaired_after_two_sites_served_without_a_third(start_cluster):
    cluster = start_cluster(4, 1)
    connection = cluster.connect()
    connection.execute(f"CREATE TABLE wagons (site int, code int UNIQUE) {BY_SITE}")
    commit_statement(connection, "SELECT FROM wagons FOR UPDATE")
    with replace_with_old_disks(cluster, [2, 3]):
        commit_statement(connection, "INSERT INTO wagons SELECT 1, n FROM generate_series(1, 40) n "
                         "ON CONFLICT DO NOTHING")
        commit_statement(connection, "SELECT FROM wagons FOR UPDATE")
        cluster.run_command("kill", site=4)
    commit_statement(connection, "SELECT FROM wagons WHERE site IN (2, 3) FOR UPDATE")
    cluster.run_command("restart", site=4)
    assert poll_until(lambda: len(list_found_codes(
        connection, "SELECT FROM wagons WHERE code = {}", range(1, 41))[0]) == 40, 60)


def test_replicated_copies_are_equal_after_forced_recovery(start_cluster):
    cluster, connection = create_wagons(start_cluster)
    connection.execute("CREATE TABLE fares (id int PRIMARY KEY, price int UNIQUE) "
                       "WITH (replicated = true)")
    connection.execute("INSERT INTO fares VALUES (1, 5), (3, 500), (4, 600), (8, 700)")
    with force_recovery_after(cluster, is_lost=True):
        connection.execute("UPDATE fares SET price = price + 1 WHERE id < 4")
        connection.execute("DELETE FROM fares WHERE id = 8; INSERT INTO fares VALUES (2, 9)")
    connection.execute("UPDATE fares SET price = 7 WHERE id = 1")
    assert_script_results(cluster.connect(2, 1), """
SELECT id, price FROM fares ORDER BY id
-- expected: 1 | 7 / 2 | 9 / 3 | 501 / 4 | 600
SELECT id FROM fares WHERE price IN (5, 6, 500, 700)
-- expected: no rows
INSERT INTO fares VALUES (9, 501)
-- expected: ERROR 23505
""")


def test_repair_converts_values_as_the_lost_rewrite_did(start_cluster):
    cluster, connection = create_wagons(start_cluster)
    columns = [("before", "'open'"), ("after", "'open'"), ("interval", "'1 day 2 hours'"),
               ("text", "'ab    '")]
    for name in ("before", "after"):
        connection.execute(f"CREATE TYPE {name} AS ENUM ('open', 'closed')")
    for index, (column_type, value) in enumerate(columns):
        connection.execute(f"CREATE TABLE t{index} (site int NOT NULL, v {column_type}) {BY_SITE}")
        connection.execute(f"INSERT INTO t{index} VALUES (2, {value})")
    with force_recovery_after(cluster, is_lost=True):
        assert_script_results(connection, """
ALTER TYPE before RENAME VALUE 'open' TO 'free'
ALTER TABLE t0 ALTER v TYPE text
DROP TYPE before
ALTER TABLE t1 ALTER v TYPE text
ALTER TYPE after RENAME VALUE 'open' TO 'free'
ALTER TABLE t3 ALTER v TYPE varchar(3)
ALTER TABLE t3 ALTER v TYPE text
SET IntervalStyle = iso_8601
ALTER TABLE t2 ALTER v TYPE text
""")
    assert connection.execute("SELECT t0.v, t1.v, t2.v, t3.v FROM t0, t1, t2, t3").fetchall() == [
        ("free", "open", "P1DT2H", "ab ")]


def test_repair_repeats_a_conversion_from_a_dropped_enum(start_cluster):
    cluster = start_cluster(2, 1)
    connection = cluster.connect()
    connection.execute(f"""CREATE TABLE wagons (site int NOT NULL) {BY_SITE};
        CREATE TYPE state AS ENUM ('open', 'closed');
        CREATE TABLE loads (site int NOT NULL, state state, note int) {BY_SITE};
        CREATE TABLE doors (site int NOT NULL, state state) {BY_SITE};
        INSERT INTO loads VALUES (2, 'closed'); INSERT INTO doors VALUES (2, 'open')""")
    with replace_with_old_disks(cluster, [2]):
        for sql in ("ALTER TABLE loads ALTER note TYPE text USING state::text",
                    "ALTER TABLE doors ALTER state TYPE text", "DROP TYPE state CASCADE"):
            commit_statement(connection, sql)
    assert poll_until(lambda: is_repaired(cluster), 60)
    # Only the table that keeps the dropped column has a type of its own.
    assert_script_results(cluster.connect(2), """
SELECT note, state FROM loads, doors
-- expected: closed | open
SELECT count(*) FROM pg_type WHERE typtype = 'e'
-- expected: 1
""")


def test_repair_exceeds_the_size_of_a_transaction(start_cluster):
    cluster, connection = create_wagons(start_cluster)
    tables = ["manifests", "permits"]
    for table in tables:
        connection.execute(
            f"CREATE TABLE {table} (site int, id int, note text, PRIMARY KEY (site, id)) {BY_SITE}")
        insert_series(connection, table, "2, n, repeat('x', 100000)", 340)
    with force_recovery_after(cluster, is_lost=True):
        for table in tables:
            connection.execute(f"ALTER TABLE {table} ALTER id TYPE numeric")
        connection.execute(
            "CREATE TABLE fares (id int PRIMARY KEY, note text) WITH (replicated = true)")
        for first_id in range(0, 700, 100):
            insert_series(connection, "fares", f"{first_id} + n, repeat('x', 100000)", 100)
    assert_script_results(cluster.connect(2, 1), """
SELECT (SELECT count(*) FROM manifests), (SELECT count(*) FROM permits), count(*) FROM fares
-- expected: 340 | 340 | 700
SELECT tablename FROM pg_tables WHERE tablename LIKE 'recovered%'
-- expected: no rows
""")


def test_small_sequence_does_not_repeat_lost_values(start_cluster):
    cluster, lost_values = lose_sequence_values(start_cluster, {
        "ascending": "MAXVALUE 200", "cycling": "MAXVALUE 200 CYCLE", "short": "AS smallint",
        "descending": "INCREMENT -3 MINVALUE -600", "late": "AS integer START 2147483400"})
    connection = cluster.connect(2)
    log_path = cluster.directory / "site2-node1.log"
    for name, values in lost_values.items():
        with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState, match="setval"):
            connection.execute(f"SELECT nextval('{name}')")
        if name == "cycling":
            with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState, match="setval"):
                connection.execute(f"SELECT last_value FROM {name}")
        else:
            assert fetch_value(connection, f"SELECT last_value FROM {name}") not in values
        assert poll_until(lambda: f'{name}\\" has too few values' in log_path.read_text(), 60)
        connection.execute(f"SELECT setval('{name}', {values[-1]})")
        assert fetch_value(connection, f"SELECT nextval('{name}')") == 2 * values[-1] - values[-2]


def test_large_sequence_skips_lost_values(start_cluster):
    cluster, lost_values = lose_sequence_values(start_cluster, {
        "plain": "AS integer", "cycling": "CYCLE", "sparse": "INCREMENT 100000000",
        "descending": "INCREMENT -1 CYCLE"})
    for name, values in lost_values.items():
        assert abs(fetch_value(cluster.connect(2), f"SELECT nextval('{name}')")) > abs(values[-1])


def recover_from_lost_rewrite(start_cluster):
    """`tools/write_release_fixture --old-site 2 lost_rewrite/0.3.0` wrote the fixture."""
    cluster = install_data_directories(
        start_cluster, REPOSITORY / "tests" / "fixtures" / "lost_rewrite" / "0.3.0")
    cluster.run_command("restart", "--force-recovery", site=2)
    cluster.start()
    return cluster


def test_rows_survive_the_loss_of_a_rewrite_by_an_earlier_release(start_cluster):
    cluster = recover_from_lost_rewrite(start_cluster)

    def find_recovered_table():
        with contextlib.suppress(psycopg.OperationalError), cluster.connect(site=2) as connection:
            return connection.execute(
                "SELECT tablename FROM pg_tables WHERE tablename LIKE 'recovered%'").fetchone()

    recovered_table, = poll_until(find_recovered_table, 60)
    with cluster.connect(site=2) as connection:
        assert connection.execute(f"TABLE {recovered_table}").fetchall() == [(2, 1, 7)]


@pytest.mark.parametrize("is_alone", [False, True], ids=["control", "alone"])
def test_site_with_an_earlier_forced_recovery_serves_after_upgrade(start_cluster, is_alone):
    """`tools/write_release_fixture --force-site 2 forced_recovery/0.3.0` wrote the fixture."""
    cluster = install_data_directories(
        start_cluster, REPOSITORY / "tests" / "fixtures" / "forced_recovery" / "0.3.0")
    if is_alone:
        cluster.run_command("restart", site=2)
    else:
        cluster.start()

    def try_insert():
        with contextlib.suppress(psycopg.OperationalError), cluster.connect(site=2) as connection:
            return connection.execute("INSERT INTO legs VALUES (2, 2)")

    if not poll_until(try_insert, 30):
        pytest.fail("site 2 commits no local INSERT within timeout_s=30")
