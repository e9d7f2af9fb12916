"""A table or role that takes the name of another gains nothing from it."""
import pytest

from local_cluster import wait_until
from support import assert_script_results, fetch_value, start_call, try_statement

TOKENS = "TABLE tokens (token text PRIMARY KEY, use_count integer)"
TEMPORARY_OBJECTS = """
SET ROLE reporting
CREATE FUNCTION pg_temp.count_salaries() RETURNS bigint SECURITY DEFINER LANGUAGE plpgsql
  AS 'BEGIN RETURN (SELECT count(*) FROM public.salaries); END'
CREATE TEMP VIEW pay AS SELECT * FROM salaries
CREATE TEMP TABLE notes AS SELECT 1 AS id
RESET ROLE
"""


def connect_as(cluster, user):
    return cluster.connect(user=user, password="secret")


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster()
    cluster.execute("""
        CREATE ROLE reporting;
        CREATE USER analyst PASSWORD 'secret' IN ROLE reporting;
        CREATE USER other PASSWORD 'secret';
        GRANT CREATE ON SCHEMA public TO analyst, other;
        CREATE TABLE salaries (amount integer)""")
    return cluster


def test_locks_hide_keys_of_another_sessions_temporary_table(cluster):
    owner, other = connect_as(cluster, "analyst"), connect_as(cluster, "other")
    for connection in (owner, other):
        connection.execute(f"CREATE TEMP {TOKENS}")
    owner.execute("BEGIN; INSERT INTO tokens VALUES ('secret')")
    query = ("SELECT key, relation IS NULL FROM pg_locks "
             "WHERE table_name = 'pg_temp.tokens' AND locktype = 'tuple'")
    assert other.execute(query).fetchall() == [(None, True)]
    assert owner.execute(query).fetchall() == [("(secret)", False)]


def test_views_hide_keys_of_table_with_the_cluster_name_of_an_own_one(cluster):
    """Views name a table of another database by that database's OID and a slash."""
    cluster.execute("CREATE DATABASE north OWNER other")
    oid = cluster.execute("SELECT oid FROM pg_database WHERE datname = 'north'")[0][0]
    owner, waiter = connect_as(cluster, "analyst"), connect_as(cluster, "analyst")
    other = cluster.connect(user="other", password="secret", dbname="north")
    other.execute(f"CREATE {TOKENS}")
    table = f'"{oid}/tokens"'
    owner.execute(f"CREATE {TOKENS.replace('tokens', table)}")
    owner.execute(f"INSERT INTO {table} VALUES ('secret')")
    delete = f"DELETE FROM {table} WHERE token = 'secret'"
    owner.execute(f"BEGIN; {delete}")
    assert try_statement(waiter, f"SET lock_timeout = 10; {delete}") == "40P01"
    call = start_call(waiter.execute, f"SET lock_timeout = '20s'; {delete}")
    wait_until(lambda: fetch_value(owner, "SELECT count(*) FROM interlock_lock_waits"))
    for view in ("pg_locks", "interlock_lock_waits", "interlock_recent_timeouts",
                 "interlock_hot_rows"):
        query = f"SELECT count(*) FROM {view} WHERE key = '(secret)'"
        assert (fetch_value(other, query), fetch_value(owner, query) > 0) == (0, True), view
    owner.execute("ROLLBACK")
    call.result()


@pytest.mark.parametrize("removal", ["DROP ROLE reporting",
                                     "ALTER ROLE reporting RENAME TO former"])
def test_new_role_lends_no_privilege_to_temporary_objects(cluster, removal):
    analyst = connect_as(cluster, "analyst")
    assert_script_results(analyst, TEMPORARY_OBJECTS)
    cluster.execute(removal)
    cluster.execute("CREATE ROLE reporting SUPERUSER")
    # The second query follows a change that stores the objects again.
    assert_script_results(analyst, 2 * """
SELECT pg_temp.count_salaries()
-- expected: ERROR 42501
TABLE pay
-- expected: ERROR 42501
TABLE notes
-- expected: 1
ALTER TABLE notes ALTER id SET DEFAULT 2
""" + "DROP VIEW pay\nDISCARD TEMP")


def test_temporary_objects_follow_renamed_roles(cluster):
    cluster.execute("GRANT SELECT ON salaries TO reporting; GRANT other TO analyst")
    analyst = connect_as(cluster, "analyst")
    assert_script_results(analyst, TEMPORARY_OBJECTS + "GRANT INSERT ON notes TO other")
    cluster.execute("ALTER ROLE reporting RENAME TO swapped; ALTER ROLE other RENAME TO reporting; "
                    "ALTER ROLE swapped RENAME TO other")
    assert_script_results(analyst, """
SELECT pg_temp.count_salaries(), (SELECT count(*) FROM pay)
-- expected: 0 | 0
SELECT tableowner FROM pg_tables WHERE tablename = 'notes'
-- expected: other
SET ROLE reporting
INSERT INTO notes VALUES (2)
TABLE notes
-- expected: ERROR 42501
""")
