"""Statements that need cluster version 5 at a site of INTERLOCK_PREVIOUS_EXECUTABLE.

Without that variable both sites run this build, and nothing is refused."""
import psycopg
import pytest

from faults.injector import Injector
from local_cluster import EXECUTABLE, poll_until
from stored_releases import PREVIOUS_EXECUTABLE, wait_for_latest_version
from support import BY_SITE, SUCCESS, assert_script_results, fetch_value, start_call, try_statement

IS_VALID = "leases.expires_at > clock_timestamp()"


@pytest.fixture
def mixed_cluster(start_cluster):
    """Only site 1 is upgraded."""
    cluster = start_cluster(2, is_started=False)
    cluster.executable = PREVIOUS_EXECUTABLE
    cluster.start()
    cluster.execute(f"""
        CREATE TABLE leases (site integer, id integer, expires_at timestamptz, n integer,
          PRIMARY KEY (site, id)) {BY_SITE};
        CREATE INDEX ON leases (site, expires_at); CREATE SEQUENCE numbers;
        INSERT INTO leases SELECT 2, k, now(), 0 FROM generate_series(1, 2000) k""")
    Injector(cluster).upgrade_node(cluster.get_nodes(1)[0])
    assert cluster.poll_query("SELECT FROM leases WHERE site = 2 AND id = 1 FOR UPDATE")
    return cluster


def read_after_write(connection, statements):
    """Returns the last value, or the SQLSTATE."""
    try:
        with connection.transaction(force_rollback=True):
            for statement in statements[:-1]:
                connection.execute(statement)
            return fetch_value(connection, statements[-1])
    except psycopg.errors.FeatureNotSupported as error:
        return error.sqlstate


def test_read_never_sees_a_later_write(mixed_cluster):
    write = "UPDATE leases SET n = 1"
    cases = [
        [f"WITH written AS ({write} RETURNING 1) "
         "SELECT max(n) FROM leases, (TABLE written LIMIT 1) first"],
        ["DECLARE pending CURSOR FOR SELECT n + 0 * nextval('numbers') FROM leases", write,
         "FETCH pending"],
        ["DECLARE pending CURSOR FOR SELECT n, repeat('x', 4000) FROM leases", write,
         "MOVE 1999 IN pending", "FETCH pending"]]
    refusal = "0A000" if PREVIOUS_EXECUTABLE != EXECUTABLE else 0
    with mixed_cluster.connect(1) as connection:
        connection.execute("SET lock_timeout = '20s'")
        assert [read_after_write(connection, case) for case in cases] == [refusal, refusal, 0]
    Injector(mixed_cluster).upgrade_node(mixed_cluster.get_nodes(2)[0])
    mixed_cluster.executable = EXECUTABLE
    wait_for_latest_version(mixed_cluster)
    assert mixed_cluster.poll_query("SELECT FROM leases WHERE site = 2 AND id = 1 FOR UPDATE")
    with mixed_cluster.connect(1) as connection:
        connection.execute("SET lock_timeout = '20s'")
        assert [read_after_write(connection, case) for case in cases] == [0, 0, 0]


def test_new_types_do_not_reach_the_previous_release(mixed_cluster):
    is_mixed = PREVIOUS_EXECUTABLE != EXECUTABLE
    with mixed_cluster.connect(1) as connection:
        assert_script_results(connection, f"""
CREATE FUNCTION touch() RETURNS void LANGUAGE plpgsql AS 'BEGIN END'
SELECT pg_typeof(touch()), pg_typeof(current_user)
-- expected: void | name
UPDATE leases SET n = length(concat(id, (SELECT touch()), current_user,
    (SELECT client_addr FROM pg_stat_activity WHERE pid = pg_backend_pid())))
  WHERE site = 2 AND id = 1 RETURNING n, pg_sleep(0)::text = ''
-- expected: 15 | t
SELECT count(CASE WHEN id < 3 THEN ''::void END) FROM leases
-- expected: 2
SELECT count(*) FROM leases WHERE id::text::xid = 7
-- expected: {"ERROR 0A000" if is_mixed else 1}
CREATE VIEW sessions AS SELECT current_user AS login, '7'::xid AS id
""")
    with mixed_cluster.connect(2) as connection:
        assert_script_results(connection, f"""
SELECT pg_typeof(login), pg_typeof(id) FROM sessions
-- expected: {"text | bigint" if is_mixed else "name | xid"}
""")


def test_new_types_and_notifications_wait_for_the_upgrade(mixed_cluster):
    expected = "0A000" if PREVIOUS_EXECUTABLE != EXECUTABLE else SUCCESS
    for statement in ("SELECT FROM leases WHERE int4range(id, NULL) @> 3",
                      "SELECT FROM leases WHERE (now(), now()) OVERLAPS (now(), now())",
                      "SELECT FROM leases WHERE id::text || '.0.0.0' = host('1.0.0.0')",
                      "CREATE TABLE visits (address inet)", "CREATE EXTENSION btree_gist",
                      "ALTER TABLE leases ADD EXCLUDE USING gist (site WITH =, id WITH =)",
                      "LISTEN events", "SELECT pg_notify('events', '')"):
        with mixed_cluster.connect(1) as connection:
            assert try_statement(connection, statement) == expected, statement


def test_new_definitions_do_not_reach_the_previous_release(mixed_cluster):
    refusal = "-- expected: ERROR 0A000" if PREVIOUS_EXECUTABLE != EXECUTABLE else ""
    with mixed_cluster.connect(1) as connection:
        assert_script_results(connection, f"""
CREATE FUNCTION ignore_event() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END'
CREATE FUNCTION get_rate() RETURNS integer RETURN 1
CREATE TRIGGER each_row AFTER UPDATE ON leases FOR EACH ROW EXECUTE FUNCTION ignore_event()
DO $$ BEGIN EXECUTE 'UPDATE leases SET n = $1 WHERE id = 1' USING 5; END $$
SELECT sum(n) FROM leases
-- expected: 5
INSERT INTO leases VALUES (2, 1) ON CONFLICT (site, id) DO UPDATE SET n = 6
{refusal}
CREATE TRIGGER once AFTER UPDATE ON leases EXECUTE FUNCTION ignore_event()
{refusal}
ALTER TABLE leases DISABLE TRIGGER each_row
{refusal}
CREATE FUNCTION get_rate(tons integer) RETURNS integer RETURN 2
{refusal}
ALTER TABLE leases ALTER n SET DEFAULT get_rate()
{refusal}
""")


def test_revoked_lease_is_not_renewed(mixed_cluster):
    revoker, waiter, observer = (mixed_cluster.connect(site) for site in (2, 1, 2))
    key = "site = 2 AND id = 1"
    for connection in (revoker, waiter):
        connection.execute("SET lock_timeout = '20s'")
    for statement in [
            f"UPDATE leases SET n = 1 WHERE {key} AND {IS_VALID}",
            f"UPDATE leases SET n = 1 WHERE site = 2 AND {IS_VALID}",
            f"UPDATE leases SET n = ({IS_VALID})::integer WHERE {key}",
            "INSERT INTO leases VALUES (2, 1) "
            f"ON CONFLICT (site, id) DO UPDATE SET n = 1 WHERE {IS_VALID}"]:
        revoker.execute(f"UPDATE leases SET expires_at = now() + interval '1 hour' WHERE {key}")
        revoker.execute(f"BEGIN; UPDATE leases SET expires_at = 'infinity' WHERE {key}")
        future = start_call(waiter.execute, statement)
        assert poll_until(lambda: observer.execute("SELECT FROM interlock_lock_waits").rowcount, 20)
        revoker.execute(f"UPDATE leases SET expires_at = clock_timestamp() WHERE {key}; COMMIT")
        future.result()
        assert fetch_value(revoker, f"SELECT n FROM leases WHERE {key}") == 0, statement
