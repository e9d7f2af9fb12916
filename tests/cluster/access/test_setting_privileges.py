"""The role that settings and size functions check, and the names of settings."""
import psycopg
import pytest

from support import assert_script_results, fetch_value, try_statement


def connect_as(cluster, user):
    return cluster.connect(user=user, password="secret")


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster()
    cluster.execute("""
        CREATE ROLE reporting;
        CREATE USER analyst PASSWORD 'secret' IN ROLE reporting;
        CREATE USER other PASSWORD 'secret';
        GRANT CREATE ON SCHEMA public TO analyst""")
    return cluster


def test_database_size_needs_connect_privilege(cluster):
    cluster.execute("CREATE DATABASE north")
    cluster.execute("REVOKE CONNECT ON DATABASE north FROM PUBLIC")
    analyst = connect_as(cluster, "analyst")
    assert try_statement(analyst, "SELECT pg_database_size('north')") == "42501"
    assert fetch_value(analyst, "SELECT pg_database_size(current_database())") >= 0
    cluster.execute("GRANT pg_read_all_stats TO analyst")
    assert fetch_value(analyst, "SELECT pg_database_size('north')") == 0


def test_settings_follow_current_role(cluster):
    connect_as(cluster, "analyst").execute("""
        CREATE FUNCTION disable_log() RETURNS text SECURITY DEFINER LANGUAGE sql
          AS $$ SELECT set_config('log_min_duration_statement', '-1', false) $$""")
    administrator = cluster.connect()
    assert_script_results(administrator, """
SELECT disable_log()
-- expected: ERROR 42501
BEGIN; SET LOCAL ROLE analyst; SHOW is_superuser
-- expected: off
COMMIT; SHOW is_superuser
-- expected: on
SET SESSION AUTHORIZATION analyst; RESET ALL; SHOW is_superuser
-- expected: off
SET log_min_duration_statement = -1
-- expected: ERROR 42501
""")
    assert administrator.info.parameter_status("is_superuser") == "off"
    administrator.execute("DISCARD ALL")
    assert administrator.info.parameter_status("is_superuser") == "on"
    administrator.execute("SET log_min_duration_statement = -1")


def test_initial_role_without_membership_is_ignored(cluster):
    cluster.execute("ALTER ROLE analyst SET role = reporting; "
                    "ALTER ROLE other SET role = reporting")
    assert [fetch_value(connect_as(cluster, user), "SELECT current_user")
            for user in ("analyst", "other")] == ["reporting", "other"]


def test_unknown_interlock_setting_is_refused(cluster):
    assert_script_results(cluster.connect(), """
SET interlock.speculaton = off
-- expected: ERROR 42704
SELECT set_config('Interlock.Staleness', '1s', true)
-- expected: ERROR 42704
ALTER ROLE analyst SET interlock.speculaton = off
-- expected: ERROR 42704
SET Interlock.Speculation = off; SET interlocking.mode = 1
""")
    with pytest.raises(psycopg.OperationalError, match="interlock.speculaton"):
        cluster.connect(options="-c interlock.speculaton=off")
