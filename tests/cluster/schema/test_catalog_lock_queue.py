"""Transactions beside schema and privilege changes. Each case named `control` omits the trigger."""

import contextlib
import threading
import time

import pytest

from support import BY_SITE, SUCCESS, fetch_value, start_call, try_statement

HANDLED_ERROR = "DO $$ BEGIN DROP TABLE nothing; EXCEPTION WHEN undefined_table THEN NULL; END $$"
SKIPPED_CHANGE = "DO $$ BEGIN DROP TABLE IF EXISTS nothing; END $$"
UNREACHED_CHANGE = "DO $$ BEGIN IF false THEN DROP TABLE nothing; END IF; END $$"
FIRST_BLOCKS = pytest.mark.parametrize("block", [HANDLED_ERROR, SKIPPED_CHANGE, UNREACHED_CHANGE],
                                       ids=["handler", "skipped", "control"])


def start_sessions(start_cluster, site_count=2):
    cluster = start_cluster(site_count)
    administrator = cluster.connect(1)
    administrator.execute("CREATE USER clerk PASSWORD 'secret'; CREATE TABLE notes (id integer); "
                          "INSERT INTO notes VALUES (1); GRANT ALL ON notes TO clerk")
    return cluster, administrator, connect_clerk(cluster)


def connect_clerk(cluster):
    return cluster.connect(2, user="clerk", password="secret")


@FIRST_BLOCKS
def test_revocation_applies_after_do_block(start_cluster, block):
    _, administrator, clerk = start_sessions(start_cluster)
    clerk.execute("BEGIN")
    clerk.execute(block)
    administrator.execute("REVOKE ALL ON notes FROM clerk")
    assert try_statement(clerk, "DELETE FROM notes; COMMIT") in ("42501", "40001")


@FIRST_BLOCKS
def test_migration_is_seen_whole_after_do_block(start_cluster, block):
    _, administrator, clerk = start_sessions(start_cluster)
    clerk.execute("BEGIN")
    clerk.execute(block)
    administrator.execute("CREATE TABLE fares (id integer); UPDATE notes SET id = 2")
    assert (fetch_value(clerk, "SELECT id FROM notes"),
            fetch_value(clerk, "SELECT count(*) FROM pg_class WHERE relname = 'fares'")) == (2, 1)


@pytest.mark.parametrize("first_read", ["pg_class", "generate_series(1, 1)"],
                         ids=["catalog", "control"])
def test_replaced_table_is_not_denied(start_cluster, first_read):
    _, administrator, clerk = start_sessions(start_cluster)
    clerk.execute(f"BEGIN READ ONLY; SELECT count(*) FROM {first_read}")
    administrator.execute("DROP TABLE notes; CREATE TABLE notes (id integer); "
                          "GRANT ALL ON notes TO clerk")
    assert try_statement(clerk, "SELECT * FROM notes") in (SUCCESS, "40001")


@pytest.mark.parametrize("is_granted, expected", [(True, "40001"), (False, "42501")])
def test_dropped_table_is_denied_only_without_privilege(start_cluster, is_granted, expected):
    _, administrator, clerk = start_sessions(start_cluster)
    if not is_granted:
        administrator.execute("REVOKE ALL ON notes FROM clerk")
    clerk.execute("BEGIN READ ONLY; SELECT count(*) FROM pg_class")
    administrator.execute("DROP TABLE notes")
    assert try_statement(clerk, "SELECT * FROM notes") == expected


@pytest.mark.parametrize("change", ["DROP OWNED BY clerk", "ALTER USER clerk PASSWORD 'other'"],
                         ids=["drop_owned", "control"])
def test_user_without_privileges_aborts_nobody(start_cluster, change):
    _, administrator, clerk = start_sessions(start_cluster)
    administrator.execute("REVOKE ALL ON notes FROM clerk")
    clerk.execute("ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO PUBLIC")
    administrator.execute("BEGIN; SELECT count(*) FROM pg_class; INSERT INTO notes VALUES (2)")
    try_statement(clerk, change)
    assert try_statement(administrator, "COMMIT") == SUCCESS


@pytest.mark.parametrize("is_outage", [False, True], ids=["concurrent", "outage"])
@pytest.mark.parametrize("template", ["DO $$ BEGIN {}; END $$", "{}"],
                         ids=["block", "control"])
def test_block_without_change_takes_no_lock(start_cluster, template, is_outage):
    cluster, administrator, _ = start_sessions(start_cluster, 3)
    administrator.execute(f"CREATE TABLE seats (site integer) {BY_SITE}")
    sessions = {site: cluster.connect(site) for site in (2, 3)}
    if is_outage:
        cluster.run_command("kill", site=1)
        time.sleep(3)
    for site, session in sessions.items():
        session.execute(f"BEGIN; INSERT INTO seats VALUES ({site})")
        sql = template.format("CREATE TABLE IF NOT EXISTS notes (id integer)")
        assert try_statement(session, sql) == SUCCESS


@pytest.mark.parametrize("template", [
    "DO $$ BEGIN PERFORM {}; END $$", "SELECT {}"],
    ids=["block", "control"])
def test_advisory_lock_holder_can_migrate(start_cluster, template):
    cluster, holder, _ = start_sessions(start_cluster)
    migration = "pg_advisory_xact_lock(1); CREATE TABLE IF NOT EXISTS fares (id integer)"
    waiter = cluster.connect(2)
    waiter.execute("BEGIN; INSERT INTO notes VALUES (2)")
    holder.execute("BEGIN; SELECT pg_advisory_xact_lock(1)")
    future = start_call(try_statement, waiter, template.format(migration))
    time.sleep(0.3)
    state = try_statement(holder, "CREATE TABLE fares (id integer); COMMIT")
    holder.rollback()
    future.result()
    assert state == SUCCESS


@contextlib.contextmanager
def repeat_calls(function, arguments):
    """Calls function(argument, stop) repeatedly, on one thread for each of `arguments`."""
    stop = threading.Event()

    def repeat(argument):
        while not stop.is_set():
            function(argument, stop)

    futures = [start_call(repeat, argument) for argument in arguments]
    try:
        time.sleep(1)
        yield
    finally:
        stop.set()
        for future in futures:
            future.result()


@pytest.mark.parametrize("holder_count", [20, 1],
                         ids=["many", "control"])
def test_revocation_passes_queued_holders(start_cluster, holder_count):
    cluster, administrator, _ = start_sessions(start_cluster)

    def hold_lock(clerk, stop):
        state = try_statement(clerk, "BEGIN; ALTER USER clerk SET search_path = public")
        while state == SUCCESS and not stop.wait(0.05):
            state = try_statement(clerk, "SELECT 1")
        clerk.rollback()

    with repeat_calls(hold_lock, [connect_clerk(cluster) for _ in range(holder_count)]):
        assert try_statement(administrator, "REVOKE ALL ON notes FROM clerk") == SUCCESS
