"""Spellings of timestamps and zones, and an update of the zones' rules while nodes run."""

import itertools
import pathlib
import shutil

import pytest

from support import BY_SITE, SUCCESS, fetch_value, format_result, try_statement

SYSTEM_ZONE_DIRECTORY = pathlib.Path("/usr/share/zoneinfo")
DATES = ["2027-07-03", "20270703", "Jul 03 2027", "3 Jul 2027", "7/3/2027", "2027.07.03"]
TIMES = ["", " 08:15", "T08:15:30", "-08:15:30", "-08:15", "-08", " -08:15", "+08:15", " 8:15 PM",
         " 081530", "T0815", " 08.15.30", " 8:15.5", " 08:15:", ",08:15", "_08:15"]
CLOCK_TIMES = ["13:30", "1:30 PM", "1:30pm", "12:30:15.5 AM"]
ZONES = ["+03", "-5", "-5:30", "-0330", "+330", "+03:30", "+03:", "+3:5", "+03:30:15", "+033015",
         "GMT+3", "GMT+0300", "GMT-330", "UTC+03:30", "UTC-0530", "<+03>-0300", "Etc/GMT+3",
         "Z", "UTC", "Europe/Berlin", "CEST", "Fixed/UTC+03:00:00"]


def list_spellings():
    for date, time in itertools.product(DATES, TIMES):
        yield from (f"'{date}{time}'::{name}" for name in ("date", "timestamp", "timestamptz"))
    for zone in ZONES:
        for separator, time in itertools.product(("", " "), ("", " 12:00", "T12:00:00")):
            yield f"'2027-07-03{time}{separator}{zone}'::timestamptz"
        for separator, time in itertools.product(("", " "), CLOCK_TIMES):
            yield f"'{time}{separator}{zone}'::time"
            yield from (f"'2027-07-03 {time}{separator}{zone}'::{name}"
                        for name in ("time", "date", "timestamp", "timestamptz"))
        yield f"timestamptz '2027-07-03 12:00Z' AT TIME ZONE '{zone}'"
        yield f"make_timestamptz(2027, 7, 3, 12, 0, 0, '{zone}')"
        yield f"date_trunc('day', timestamptz '2027-07-03 12:00Z', '{zone}')"


def test_accepted_spelling_has_the_value_that_postgresql_gives(connections):
    differences = []
    accepted_count = 0
    for expression in list_spellings():
        actual, expected = (format_result(connection.pgconn.exec_(f"SELECT {expression}".encode()))
                            for connection in connections)
        if not actual.startswith("ERROR 22"):
            accepted_count += 1
            if actual != expected:
                differences.append(f"{expression}: {actual}, expected {expected}")
    assert not differences, "\n".join(differences)
    assert accepted_count > 150


def install_zone(zone_directory, name, source_name):
    path = zone_directory / name
    path.parent.mkdir(parents=True, exist_ok=True)
    shutil.copy(SYSTEM_ZONE_DIRECTORY / source_name, path.with_suffix(".new"))
    path.with_suffix(".new").rename(path)


def test_nodes_follow_an_update_of_the_zone_files(start_cluster, tmp_path):
    zone_directory = tmp_path / "zones"
    install_zone(zone_directory, "Asia/Almaty", "Etc/GMT-6")
    cluster = start_cluster(2, is_manual=True, is_started=False)
    cluster.command_prefix = ["env", f"TZDIR={zone_directory}"]
    cluster.start()
    assert cluster.poll_query(f"CREATE TABLE departures (site int, at timestamptz) {BY_SITE}")
    connection = cluster.connect()
    connection.execute("""SET TIME ZONE 'Asia/Almaty';
        INSERT INTO departures VALUES (1, '2027-06-01 18:30Z'), (2, '2027-06-01 18:30Z')""")
    query = "SELECT count(*) FROM departures WHERE {}::date = '2027-06-01' AND site IN ({})"
    local_times = ("at", "(at AT TIME ZONE 'Asia/Almaty')")
    assert [fetch_value(connection, query.format(time, 1)) for time in local_times] == [0, 0]
    assert try_statement(connection, "SELECT now() AT TIME ZONE 'Europe/Kyiv'") == "22023"

    install_zone(zone_directory, "Asia/Almaty", "Etc/GMT-5")
    install_zone(zone_directory, "Europe/Kyiv", "Europe/Kyiv")
    connection.execute("SELECT pg_sleep(0.01)")  # A thread looks at a file once a millisecond.
    assert [fetch_value(connection, query.format(time, "1, 2")) for time in local_times] == [2, 2]
    assert fetch_value(connection, "SELECT max(at)::text FROM departures").endswith("23:30:00+05")
    assert fetch_value(connection, "SHOW TimeZone") == "Asia/Almaty"
    assert try_statement(connection, "SELECT now() AT TIME ZONE 'Europe/Kyiv'") == SUCCESS


@pytest.fixture
def differing_zones(start_cluster, tmp_path):
    """A connection to site 1. Only the rules of Asia/Almaty differ from those of site 2."""
    cluster = start_cluster(2, is_manual=True, is_started=False)
    for site, source_name in ((1, "Etc/GMT-6"), (2, "Etc/GMT-5")):
        zone_directory = tmp_path / f"zones{site}"
        install_zone(zone_directory, "Asia/Almaty", source_name)
        install_zone(zone_directory, "Europe/Kyiv", "Europe/Kyiv")
        cluster.command_prefix = ["env", f"TZDIR={zone_directory}"]
        cluster.create_node(site)
    assert cluster.poll_query(
        f"CREATE TABLE departures (site int, at timestamptz, zone text) {BY_SITE}", timeout_s=60)
    connection = cluster.connect()
    connection.execute("INSERT INTO departures SELECT site, '2027-06-01 18:30Z', 'Asia/Almaty' "
                       "FROM generate_series(1, 2) site")
    return connection


def test_site_with_other_rules_refuses_only_that_zone(differing_zones):
    connection = differing_zones
    for zone, expected_sqlstate in (("Asia/Almaty", "40001"), ("Europe/Kyiv", SUCCESS)):
        connection.execute("PREPARE find(text) AS SELECT count(*) FROM departures "
                           "WHERE (at AT TIME ZONE $1)::date = '2027-06-01'")
        for sql in (
                f"SET LOCAL TIME ZONE '{zone}'; "
                "SELECT count(*) FROM departures WHERE at::date = '2027-06-01'",
                f"SELECT count(*) FROM departures WHERE timezone('{zone}', at)::date > '2027-1-1'",
                f"UPDATE departures SET at = date_trunc('day', at, '{zone}')",
                f"EXECUTE find('{zone}')"):
            assert try_statement(connection, sql) == expected_sqlstate, sql
        connection.execute("DEALLOCATE find")


@pytest.mark.xfail(strict=True, reason="the gateway does not know a zone that a row names")
def test_sites_agree_on_a_zone_that_rows_name(differing_zones):
    sql = "SELECT count(*) FROM departures WHERE (at AT TIME ZONE zone)::date = '2027-06-01'"
    assert try_statement(differing_zones, sql) == "40001" or fetch_value(differing_zones, sql) != 1
