"""After a forced recovery, global keys and sequences agree with the rows that survive."""

import contextlib
import re

import psycopg
import pytest

from forced_recovery import (commit_statement, create_wagons, force_recovery_after,
                             lose_sequence_values, read_report, read_saved_rows,
                             replace_with_old_disks, wait_for_recovery_status)
from local_cluster import REPOSITORY, poll_until, wait_until
from servers import run_interlock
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

    wait_for_recovery_status(cluster, 2, "waiting for every site: site 3")
    assert try_statement(connection, "SELECT * FROM wagons WHERE site = 2 FOR UPDATE") == "40001"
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
    assert read_report(cluster, "detail", "invalid_key") == []


def list_found_codes(connection, sql, codes):
    """Returns the codes for which `sql` finds a row, and those for which it finds none."""
    found_codes, missing_codes = [], []
    for code in codes:
        with contextlib.suppress(psycopg.OperationalError):
            row_count = connection.execute(sql.format(code)).rowcount
            (found_codes if row_count else missing_codes).append(code)
    return found_codes, missing_codes


@pytest.mark.parametrize("is_mirrored", [False, True], ids=["plain", "mirrored"])
def test_recovering_site_serves_nothing_while_a_site_is_missing(start_cluster, is_mirrored):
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
    wait_for_recovery_status(cluster, 2, "waiting for every site: site 3")
    lookup = "SELECT FROM wagons WHERE code = {}"
    codes = range(1, 41)

    def read_refusal():  # A request also times out while it waits for the first 5 s.
        with pytest.raises(psycopg.errors.SerializationFailure) as error:
            cluster.connect(2).execute("SELECT FROM wagons WHERE site = 2")
        return str(error.value)

    wait_until(lambda: re.search("(?s)site 2 is recovering.*site 3", read_refusal()))
    status = run_interlock("status", "--config", cluster.directory / "cluster.toml", check=False)
    assert "Site 2 is recovering from the loss of its log: waiting for every site" in status.stdout
    # For the sites that serve, the deletion stays committed until the recovery ends.
    assert list_found_codes(connection, lookup + " FOR UPDATE", range(21, 41))[0] == []
    assert list_found_codes(connection, lookup + " FOR UPDATE", range(1, 21))[1] == []
    commit_statement(connection, "INSERT INTO wagons VALUES (1, NULL)")
    for code in range(1, 21):
        assert try_statement(connection, f"INSERT INTO wagons VALUES (2, {code})") != SUCCESS

    cluster.run_command("kill", site=2)
    cluster.run_command("restart", site=2)
    cluster.run_command("restart", site=3)
    assert poll_until(lambda: list_found_codes(connection, lookup, codes) == ([*codes], []), 60)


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
    wait_for_recovery_status(cluster, 2, "waiting for every site")
    cluster.run_command("kill", site=2)
    cluster.run_command("restart", site=3)
    commit_statement(connection, "SELECT FROM wagons WHERE site = 3 FOR UPDATE")
    cluster.run_command("restart", site=2)
    # No lookup misses a row once any statement has seen one.
    commit_statement(connection, "SELECT FROM wagons WHERE site = 2 FOR UPDATE")
    lookup = "SELECT FROM wagons WHERE code = {}"
    assert list_found_codes(connection, lookup, range(1, 21)) == ([*range(1, 21)], [])


def test_two_sites_recover_together_when_a_missing_site_returns(start_cluster):
    cluster = start_cluster(4, 1)
    connection = cluster.connect()
    connection.execute(f"CREATE TABLE wagons (site int, code int UNIQUE) {BY_SITE}")
    commit_statement(connection, "SELECT FROM wagons FOR UPDATE")
    with replace_with_old_disks(cluster, [2, 3]):
        commit_statement(connection, "INSERT INTO wagons SELECT 1, n FROM generate_series(1, 40) n "
                         "ON CONFLICT DO NOTHING")
        commit_statement(connection, "SELECT FROM wagons FOR UPDATE")
        cluster.run_command("kill", site=4)
    for site in (2, 3):
        wait_for_recovery_status(cluster, site, "waiting for every site: site 4")
    cluster.run_command("restart", site=4)
    assert read_report(cluster, "site", "serving") == [(2,), (3,)]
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
    assert read_saved_rows(cluster, "fares") == {2: [(1, 5), (3, 500), (8, 700)]}
    connection.execute("UPDATE fares SET price = 7 WHERE id = 1")
    assert_script_results(cluster.connect(2, 1), """
SELECT id, price FROM fares ORDER BY id
-- expected: 1 | 7 / 2 | 9 / 3 | 501 / 4 | 600
SELECT id FROM fares WHERE price IN (5, 6, 500, 700)
-- expected: no rows
INSERT INTO fares VALUES (9, 501)
-- expected: ERROR 23505
""")


def test_lost_conversion_from_a_dropped_enum_keeps_the_labels(start_cluster):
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
    assert read_saved_rows(cluster, "loads", "state::text, note") == {2: [("closed", None)]}
    assert read_saved_rows(cluster, "doors", "state::text") == {2: [("open",)]}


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
    for table in tables:
        assert read_saved_rows(cluster, table, "count(*)") == {2: [(340,)]}
    assert fetch_value(cluster.connect(2, 1), "SELECT count(*) FROM fares") == 700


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
        start_cluster, REPOSITORY / "tests" / "fixtures" / "forced_recovery" / "0.3.0",
        settings=["node.require_acceptance=false"] if is_alone else [])
    if is_alone:
        cluster.run_command("restart", site=2)
    else:
        cluster.start()

    def try_insert():
        with contextlib.suppress(psycopg.OperationalError), cluster.connect(site=2) as connection:
            return connection.execute("INSERT INTO legs VALUES (2, 2)")

    if not poll_until(try_insert, 30):
        pytest.fail("site 2 commits no local INSERT within timeout_s=30")


def test_forced_recovery_at_cluster_version_4_waits_for_the_upgrade(start_cluster):
    fixture = REPOSITORY / "tests" / "fixtures" / "0.3.1"
    cluster = install_data_directories(start_cluster, fixture)
    cluster.run_command("restart", "--force-recovery", site=2)
    wait_for_recovery_status(cluster, 2, "waiting for cluster version 5")
    cluster.start()
    assert read_report(cluster, "site", "serving") == [(2,)]


def test_unfinished_repair_of_release_0_3_1_is_completed(start_cluster):
    """`tools/write_release_fixture --old-site 2 --down-site unfinished_repair/0.3.1` wrote the
    fixture. Site 2 has suspended its entries of a global key, and a sequence's counter."""
    cluster = install_data_directories(
        start_cluster, REPOSITORY / "tests" / "fixtures" / "unfinished_repair" / "0.3.1", 3)
    cluster.start()
    assert read_report(cluster, "object_name", "sequence_suspended") == [("wagons_number_seq",)]
    connection = cluster.connect(2)
    codes = range(1, 41)
    lookup = "SELECT FROM wagons WHERE code = {}"
    assert list_found_codes(connection, lookup, codes) == ([*codes], [])
    assert_script_results(connection, """
INSERT INTO wagons VALUES (2, 41)
-- expected: ERROR 55000
SELECT setval('wagons_number_seq', 1000)
INSERT INTO wagons SELECT 3, n FROM generate_series(1, 41) n ON CONFLICT DO NOTHING
-- expected: INSERT 0 1
""")


def test_key_whose_rebuild_fails_is_invalid(start_cluster):
    """An entry's key is a few bytes longer than that of the site's own index. So one of site 2's
    rows, whose deletion it loses, fits only the latter."""
    cluster = start_cluster(2, 1)
    connection = cluster.connect()
    connection.execute(f"""CREATE TABLE wagons (site int NOT NULL, code text) {BY_SITE};
        INSERT INTO wagons SELECT 2, repeat('x', n) FROM generate_series(4070, 4100) n""")
    with replace_with_old_disks(cluster, [2]):
        commit_statement(connection, "DELETE FROM wagons; ALTER TABLE wagons ADD UNIQUE (code)")
    (detail,), = read_report(cluster, "detail", "invalid_key")
    assert "exceeds maximum 4096" in detail
    lookup = "SELECT FROM wagons WHERE code = repeat('x', {})"
    found_lengths, _ = list_found_codes(connection, lookup, range(4070, 4101))
    saved_rows = read_saved_rows(cluster, "wagons", "length(code)")[2]
    assert found_lengths + [length for length, in saved_rows] == [*range(4070, 4101)]
