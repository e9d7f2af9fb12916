"""A sequence repeats no value after a forced recovery."""

import subprocess

import psycopg
import pytest

from forced_recovery import (commit_statement, create_wagons, force_recovery_after,
                             lose_sequence_values, replace_with_old_disks, wait_for_recovery_status)
from local_cluster import wait_until
from support import BY_SITE, assert_script_results, fetch_value, try_statement

# The repair's skip from 10 ends just past this value, so the first inserts show any duplicates.
LOST_START = 268435400


def insert_wagons(cluster, site):
    connection = cluster.connect(site)
    commit_statement(connection, f"SELECT FROM wagons WHERE site = {site} FOR UPDATE")
    connection.execute(f"INSERT INTO wagons (site) SELECT {site} FROM generate_series(1, 200)")


def count_duplicate_ids(cluster):
    connection = cluster.connect(2)
    commit_statement(connection, "SELECT FROM wagons FOR UPDATE")
    return fetch_value(connection, "SELECT count(*) - count(DISTINCT id) FROM wagons")


@pytest.mark.parametrize("site_count, late_site", [(2, None), (3, 3), (3, 2)],
                         ids=["all_sites", "third_site_down", "complete_site_down"])
def test_surviving_setval_is_kept(start_cluster, site_count, late_site):
    """Site 2 loses nothing. The first two sites to be forced wait for `late_site`."""
    cluster = start_cluster(site_count, 1)
    sites = range(1, site_count + 1)
    connection = cluster.connect(2)
    connection.execute(f"CREATE TABLE wagons (site int NOT NULL, id bigserial) {BY_SITE}")
    connection.execute("SELECT setval('wagons_id_seq', 10)")
    commit_statement(connection, "SELECT FROM wagons FOR UPDATE")
    early_sites = [site for site in sites if site != late_site]
    old_sites = [site for site in early_sites if site != 2]
    with replace_with_old_disks(cluster, old_sites, forced_sites=early_sites):
        commit_statement(connection, "SELECT FROM wagons FOR UPDATE")
        commit_statement(connection, f"SELECT setval('wagons_id_seq', {LOST_START})")
        insert_wagons(cluster, 2)
        commit_statement(connection, "SELECT FROM wagons FOR UPDATE")
        if late_site:
            cluster.run_command("kill", site=late_site)
    if late_site:
        for site in early_sites:
            wait_for_recovery_status(cluster, site, f"waiting for every site: site {late_site}")
        cluster.run_command("restart", "--force-recovery", site=late_site)
    for site in sites:
        insert_wagons(cluster, site)
    assert count_duplicate_ids(cluster) == 0
    assert fetch_value(cluster.connect(2), "SELECT min(id) FROM wagons WHERE site = 2") > LOST_START


def test_surviving_setval_is_kept_in_either_direction(start_cluster):
    cluster = start_cluster(2, 1)
    connection = cluster.connect(2)
    connection.execute(f"""CREATE TABLE wagons (site int NOT NULL) {BY_SITE};
        CREATE SEQUENCE ascending; CREATE SEQUENCE descending INCREMENT -1""")
    connection.execute("SELECT setval('ascending', 10), setval('descending', -10)")
    commit_statement(connection, "SELECT FROM wagons FOR UPDATE")
    value = 5_000_000_000
    with replace_with_old_disks(cluster, [1], forced_sites=[1, 2]):
        commit_statement(connection, "SELECT FROM wagons FOR UPDATE")
        commit_statement(connection,
                         f"SELECT setval('ascending', {value}), setval('descending', -{value})")
        commit_statement(connection, "SELECT FROM wagons FOR UPDATE")
    for site in (1, 2):
        connection = cluster.connect(site)
        commit_statement(connection, "SELECT FROM wagons FOR UPDATE")
        assert fetch_value(connection, "SELECT nextval('ascending')") > value
        assert fetch_value(connection, "SELECT nextval('descending')") < -value


def lose_setval_while_site_2_is_down(start_cluster, value):
    """Only site 2 keeps setval(`value`), and sites 1 and 3 wait for it. It also keeps
    values that each site has handed out after that call. Returns the cluster."""
    cluster = start_cluster(3, 1)
    connection = cluster.connect(2)
    connection.execute(f"CREATE TABLE wagons (site int NOT NULL, id bigserial) {BY_SITE}")
    commit_statement(connection, "SELECT FROM wagons FOR UPDATE")
    with replace_with_old_disks(cluster, [1, 3]):
        commit_statement(connection, "SELECT FROM wagons FOR UPDATE")
        commit_statement(connection, f"SELECT setval('wagons_id_seq', {value})")
        for site in (1, 2, 3):
            commit_statement(cluster.connect(site),
                             "INSERT INTO wagons (site) SELECT 2 FROM generate_series(1, 200)")
        commit_statement(connection, "SELECT FROM wagons FOR UPDATE")
        cluster.run_command("kill", site=2)
    for site in (1, 3):
        wait_for_recovery_status(cluster, site, "waiting for every site: site 2")
    return cluster


@pytest.mark.parametrize("options", [[], ["--force-recovery"]], ids=["restarted", "forced"])
def test_setval_is_repeated_when_its_site_returns(start_cluster, options):
    value = 5_000_000_000
    cluster = lose_setval_while_site_2_is_down(start_cluster, value)
    cluster.run_command("restart", *options, site=2)

    for site in (1, 2, 3):
        cursor = cluster.poll_query("SELECT nextval('wagons_id_seq')", site, timeout_s=120)
        assert cursor.fetchone()[0] > value
        insert_wagons(cluster, site)
    assert count_duplicate_ids(cluster) == 0


def test_no_value_is_handed_out_while_the_site_with_a_setval_is_down(start_cluster):
    cluster = lose_setval_while_site_2_is_down(start_cluster, 5_000_000_000)
    with pytest.raises(psycopg.OperationalError):
        cluster.connect(1).execute("SELECT nextval('wagons_id_seq')")


@pytest.mark.parametrize("options", ["MAXVALUE 200", "MAXVALUE 200 CYCLE"], ids=["plain", "cycle"])
def test_column_default_does_not_repeat_values_of_a_small_sequence(start_cluster, options):
    cluster, connection = create_wagons(start_cluster)
    cluster.connect(2, 1).execute(f"CREATE SEQUENCE numbers {options}")
    connection.execute(
        f"CREATE TABLE bookings (site int, id bigint DEFAULT nextval('numbers')) {BY_SITE}")
    insert = "INSERT INTO bookings (site) SELECT 1 FROM generate_series(1, 40)"
    with force_recovery_after(cluster, is_lost=True) as leader:
        cluster.connect(2, leader).execute(insert)
    wait_until(lambda: all(node["is_serving"] for node in cluster.get_nodes()), 60)
    assert {try_statement(cluster.connect(site, node), insert)
            for site in (1, 2) for node in (1, 2, 3)} == {"55000"}
    connection.execute("SELECT setval('numbers', max(id)) FROM bookings")
    cluster.connect(2, 1).execute(insert)
    assert connection.execute("SELECT count(*), count(DISTINCT id) FROM bookings").fetchone() == (
        80, 80)


def test_alteration_keeps_a_sequence_suspended(start_cluster):
    cluster, lost_values = lose_sequence_values(
        start_cluster, {"plain": "MAXVALUE 200", "cycling": "MAXVALUE 200 CYCLE"})
    connection = cluster.connect(2)
    for name in lost_values:
        for options in ("CACHE 2", "START 5", "OWNED BY wagons.site", "INCREMENT 1 AS integer"):
            commit_statement(connection, f"ALTER SEQUENCE {name} {options}")
            assert try_statement(connection, f"SELECT nextval('{name}')") == "55000"
        for options in ("INCREMENT 2", "MAXVALUE 100", "CYCLE" if name == "plain" else "NO CYCLE"):
            with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState, match="RESTART"):
                connection.execute(f"ALTER SEQUENCE {name} {options}")
    assert_script_results(connection, """
ALTER SEQUENCE plain MAXVALUE 300
SELECT nextval('plain')
-- expected: ERROR 55000
SELECT setval('plain', 250)
-- expected: 250
SELECT nextval('plain')
-- expected: 251
ALTER SEQUENCE cycling MAXVALUE 300
-- expected: ERROR 55000
ALTER SEQUENCE cycling MAXVALUE 300 RESTART 41
SELECT nextval('cycling')
-- expected: 41
""")


def test_dump_refuses_a_suspended_cycle(start_cluster):
    """A restored cycle would continue from its end to the lost values."""
    cluster, _ = lose_sequence_values(
        start_cluster, {"plain": "MAXVALUE 200", "cycling": "MAXVALUE 200 CYCLE"})
    connection = cluster.connect(2)
    commit_statement(connection, "SELECT FROM wagons FOR UPDATE")
    command = ["pg_dump", cluster.get_url(2)]
    result = subprocess.run(command, capture_output=True, text=True)
    assert result.returncode != 0 and "Call setval()" in result.stderr, result.stdout
    connection.execute("SELECT setval('cycling', 100)")
    dump = subprocess.check_output(command, text=True)
    assert "'public.cycling', 100, true" in dump and "'public.plain', 200, true" in dump


def test_alteration_keeps_a_suspended_sequence_usable_at_other_sites(start_cluster):
    cluster = start_cluster(2, 1)
    connection = cluster.connect(1)
    connection.execute(f"""CREATE TABLE wagons (site int NOT NULL, id smallserial,
        code smallint GENERATED ALWAYS AS IDENTITY) {BY_SITE}""")
    insert = "INSERT INTO wagons (site) VALUES (1)"
    connection.execute(insert)
    cluster.run_command("kill", site=2)
    cluster.run_command("restart", "--force-recovery", site=2)
    commit_statement(connection, "SELECT FROM wagons FOR UPDATE")
    for sql in ("ALTER SEQUENCE wagons_id_seq CACHE 2", "ALTER TABLE wagons ALTER code SET CACHE 2",
                "ALTER TABLE wagons ALTER code TYPE integer"):
        commit_statement(connection, sql)
        connection.execute(insert)
        assert try_statement(cluster.connect(2), insert) == "55000"
    counts = "SELECT count(*), count(DISTINCT id), count(DISTINCT code) FROM wagons"
    assert connection.execute(counts).fetchone() == (4, 4, 4)


@pytest.mark.parametrize("first_id, increment", [(LOST_START, 1), (1 << 50, 1), (-1 << 50, -1)])
def test_forced_site_continues_beyond_imported_ids(start_cluster, first_id, increment):
    """The imported rows are at site 2, and survive. Site 1 loses only its counter's advance."""
    cluster = start_cluster(2)
    connection = cluster.connect(2)
    commit_statement(connection, "CREATE TABLE wagons (site int NOT NULL, id bigint GENERATED BY "
                                 f"DEFAULT AS IDENTITY (INCREMENT {increment})) {BY_SITE}")
    commit_statement(connection, "SELECT FROM wagons FOR UPDATE")
    with replace_with_old_disks(cluster, [1]):
        commit_statement(connection, "SELECT FROM wagons FOR UPDATE")
        rows = "".join(f"2,{first_id + index * increment}\n" for index in range(400))
        cluster.import_text("wagons", "site,id\n" + rows).check_returncode()
        commit_statement(connection, "SELECT FROM wagons FOR UPDATE")
    insert_wagons(cluster, 1)
    assert fetch_value(cluster.connect(1), f"SELECT min(id * {increment}) FROM wagons "
                                           "WHERE site = 1") >= first_id * increment + 400


def test_sequence_with_one_counter_continues_beyond_imported_ids(start_cluster):
    """The repair's skip of an eighth of the values ends among the imported ids."""
    cluster = start_cluster(2)
    connection = cluster.connect(1)
    connection.execute(f"CREATE TABLE locks (site int) {BY_SITE}")
    connection.execute("CREATE TABLE fares (id int PRIMARY KEY GENERATED BY DEFAULT AS IDENTITY "
                       "(MAXVALUE 999999999)) WITH (replicated = true)")
    lock = "SELECT FROM locks FOR UPDATE"
    ids = range(124_999_900, 125_000_300)
    connection = cluster.connect(2)
    commit_statement(connection, lock)
    with replace_with_old_disks(cluster, [1]):
        commit_statement(connection, lock)
        cluster.import_text("fares", "id\n" + "".join(f"{id}\n" for id in ids)).check_returncode()
        commit_statement(connection, lock)
    connection = cluster.connect(1)
    commit_statement(connection, lock)
    if fetch_value(connection, "SELECT nextval('fares_id_seq')") in ids:
        pytest.fail("the sequence repeats an imported id")
