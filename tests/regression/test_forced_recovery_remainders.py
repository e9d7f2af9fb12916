"""Open defects of the repair after a forced recovery."""

import contextlib

import psycopg
import pytest

from local_cluster import REPOSITORY
from support import BY_SITE, assert_script_results, wait_until
from test_forced_recovery_repair import create_wagons, force_recovery_after
from test_stored_releases import install_data_directories


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception,
                   reason="BUG-84: a surviving row lacks its global key's entry at the lost site")
def test_global_key_covers_rows_that_survive_at_another_site(start_cluster):
    cluster, connection = create_wagons(start_cluster)
    connection.execute("ALTER TABLE wagons ADD UNIQUE (code)")
    with force_recovery_after(cluster, is_lost=True):
        connection.execute("INSERT INTO wagons SELECT 1, n, n FROM generate_series(101, 140) n")
    assert_script_results(connection, """
INSERT INTO wagons SELECT 2, n, n FROM generate_series(101, 140) n ON CONFLICT (code) DO NOTHING
-- expected: INSERT 0 0
""")


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception,
                   reason="BUG-85: a sequence repeats if over an eighth of its values were lost")
def test_small_sequence_does_not_repeat_lost_values(start_cluster):
    cluster, connection = create_wagons(start_cluster)
    cluster.connect(2).execute("CREATE SEQUENCE numbers MAXVALUE 200")
    connection.execute(
        f"CREATE TABLE bookings (site int, id bigint DEFAULT nextval('numbers')) {BY_SITE}")
    insert = "INSERT INTO bookings (site) SELECT 1 FROM generate_series(1, 40)"
    with force_recovery_after(cluster, is_lost=True) as leader:
        cluster.connect(2, leader).execute(insert)
    cluster.connect(2).execute(insert)
    assert_script_results(connection, """
SELECT count(*), count(DISTINCT id) FROM bookings
-- expected: 80 | 80
""")


@pytest.mark.parametrize("is_alone", [
    False,
    pytest.param(True, marks=pytest.mark.xfail(
        strict=True, raises=pytest.fail.Exception,
        reason="BUG-144: an upgrade repeats the repair of an earlier forced recovery")),
], ids=["control", "alone"])
def test_site_with_an_earlier_forced_recovery_serves_after_upgrade(create_cluster, is_alone):
    """`tools/write_release_fixture --force-site 2 forced_recovery/0.3.0` wrote the fixture."""
    cluster = install_data_directories(
        create_cluster, REPOSITORY / "tests" / "fixtures" / "forced_recovery" / "0.3.0")
    if is_alone:
        cluster.run_command("restart", site=2)
    else:
        cluster.start()

    def try_insert():
        with contextlib.suppress(psycopg.OperationalError), cluster.connect(site=2) as connection:
            return connection.execute("INSERT INTO legs VALUES (2, 2)")

    if not wait_until(try_insert, 30):
        pytest.fail("site 2 commits no local INSERT within timeout_s=30")
