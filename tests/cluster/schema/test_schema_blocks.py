"""DO blocks that change the schema, and a transaction's catalog after a change without effect."""

import pytest

from local_cluster import poll_until
from support import BY_SITE, RETRYABLE_ABORTS, SUCCESS, fetch_value, start_call, try_statement

FAILING_BLOCK = "DO $$BEGIN CREATE TABLE t (); EXCEPTION WHEN OTHERS THEN NULL; END$$"
SKIPPING_BLOCK = "DO $$BEGIN DROP TABLE IF EXISTS missing; END$$"


def create_table(cluster):
    connection = cluster.connect()
    connection.execute("CREATE TABLE t (site integer, id integer, old text, "
                       f"PRIMARY KEY (site, id)) {BY_SITE}")
    connection.execute("INSERT INTO t VALUES (1, 1, 'a'), (1, 2, 'b')")
    return connection


def test_block_sees_its_own_changes(start_cluster):
    connection = create_table(start_cluster())
    has_column = ("EXISTS (SELECT FROM information_schema.columns "
                  "WHERE table_name = 't' AND column_name = 'new')")
    connection.execute(f"""DO $$BEGIN
        IF NOT {has_column} THEN ALTER TABLE t ADD new text; END IF;
        IF {has_column} THEN UPDATE t SET new = old; END IF;
        ALTER TABLE t DROP old; END$$""")
    assert connection.execute("SELECT new FROM t ORDER BY id").fetchall() == [("a",), ("b",)]

    connection.execute("ALTER TABLE t ADD CONSTRAINT positive CHECK (id >= 0)")
    has_check = "EXISTS (SELECT FROM pg_constraint WHERE conname = 'positive')"
    connection.execute(f"""DO $$BEGIN
        IF {has_check} THEN ALTER TABLE t DROP CONSTRAINT positive; END IF;
        IF NOT {has_check} THEN ALTER TABLE t ADD CONSTRAINT positive CHECK (id > 0); END IF;
        END$$""")
    assert try_statement(connection, "INSERT INTO t VALUES (1, 0)") == "23514"

    connection.execute("""DO $$BEGIN
        BEGIN
          CREATE TABLE undone ();
          IF to_regclass('undone') IS NOT NULL THEN RAISE 'undo'; END IF;
        EXCEPTION WHEN raise_exception THEN NULL; END;
        IF to_regclass('undone') IS NULL THEN CREATE TABLE undone (id integer); END IF; END$$""")
    assert try_statement(connection, "SELECT id FROM undone") == SUCCESS


@pytest.mark.parametrize("statements", [
    ["SAVEPOINT a", "CREATE TABLE t ()", "ROLLBACK TO a"],
    ["SAVEPOINT a", "DROP TABLE IF EXISTS missing", "ROLLBACK TO a"],
    [FAILING_BLOCK], [SKIPPING_BLOCK]], ids=["failed", "skipped", "handler", "skipping_block"])
def test_change_without_effect_does_not_keep_revoked_privileges(start_cluster, statements):
    cluster = start_cluster()
    administrator = create_table(cluster)
    administrator.execute("CREATE USER app PASSWORD 'secret'; GRANT ALL ON t TO app")
    user = cluster.connect(user="app", password="secret")
    for statement in ["BEGIN", *statements]:
        try_statement(user, statement)
    administrator.execute("REVOKE ALL ON t FROM app")
    assert try_statement(user, "DELETE FROM t") == "42501"


@pytest.mark.parametrize("block", [FAILING_BLOCK, SKIPPING_BLOCK], ids=["handler", "skipping"])
def test_block_without_effect_does_not_hide_later_tables(start_cluster, block):
    cluster = start_cluster()
    other, connection = create_table(cluster), cluster.connect()
    connection.execute(f"BEGIN; {block}")
    other.execute("CREATE TABLE later ()")
    connection.execute("DROP TABLE IF EXISTS later")
    connection.execute("COMMIT")
    assert try_statement(other, "TABLE later") == "42P01"


@pytest.mark.parametrize("condition", [
    "NOT EXISTS (SELECT FROM pg_tables WHERE tablename = 'saved')", "to_regclass('saved') IS NULL"],
    ids=["pg_tables", "to_regclass"])
def test_block_that_reaches_no_change_is_serializable(start_cluster, condition):
    cluster = start_cluster()
    connection = create_table(cluster)
    connection.execute("SELECT pg_advisory_lock(1)")
    block = start_call(try_statement, cluster.connect(), f"""DO $$BEGIN
        IF {condition} THEN
          PERFORM pg_advisory_xact_lock(2); PERFORM pg_advisory_xact_lock(1);
          INSERT INTO t VALUES (1, 3);
        ELSIF false THEN DROP TABLE saved; END IF; END$$""")
    assert poll_until(
        lambda: not fetch_value(connection, "SELECT pg_try_advisory_xact_lock(2)"), 60)
    connection.execute("CREATE TABLE saved AS TABLE t")
    connection.execute("SELECT pg_advisory_unlock(1)")
    assert block.result() in (SUCCESS, *RETRYABLE_ABORTS)
    assert fetch_value(connection, "SELECT count(*) FROM t") == 2


@pytest.mark.parametrize("created_table", [
    None, "other", pytest.param("notes", marks=pytest.mark.xfail(
        strict=True, raises=AssertionError, reason="BUG-357: a repeated block locks first"))],
    ids=["control", "unrelated", "repeated"])
def test_advisory_lock_holder_migrates_before_a_block(start_cluster, created_table):
    """Creating `notes` outdates the block while it has lock 1, which `holder` then gets."""
    cluster = start_cluster()
    connection = create_table(cluster)
    holder, migrator = (cluster.connect(options="-c lock_timeout=20s") for _ in range(2))

    def wait_for_refusal(function):
        if not poll_until(lambda: not fetch_value(connection, f"SELECT {function}(1)"), 15):
            pytest.fail(f"{function}(1) still succeeds")

    connection.execute("SELECT pg_advisory_lock(2)")
    block = start_call(try_statement, migrator, """DO $$BEGIN
        BEGIN PERFORM FROM notes; EXCEPTION WHEN undefined_table THEN NULL; END;
        PERFORM pg_advisory_xact_lock_shared(1); PERFORM pg_advisory_xact_lock(2);
        CREATE TABLE fares (); END$$""")
    wait_for_refusal("pg_try_advisory_xact_lock")
    lock = start_call(holder.execute, "SELECT pg_advisory_lock(1)")
    wait_for_refusal("pg_try_advisory_xact_lock_shared")  # `holder` is in the queue.
    if created_table:
        connection.execute(f"CREATE TABLE {created_table} ()")
    connection.execute("SELECT pg_advisory_unlock(2)")
    lock.result()
    poll_until(lambda: block.done() or connection.execute("TABLE pg_locks").rowcount, 15)
    holder.execute("SET lock_timeout = '1s'")
    sqlstate = try_statement(holder, "CREATE TABLE routes ()")
    holder.execute("SELECT pg_advisory_unlock(1)")
    assert (sqlstate, block.result()) == (SUCCESS, SUCCESS)


@pytest.mark.parametrize("step", [
    "DROP TABLE IF EXISTS saved;",
    "BEGIN DROP TABLE saved; EXCEPTION WHEN undefined_table THEN NULL; END;"],
    ids=["if_exists", "handler"])
def test_block_that_skips_drop_is_serializable(start_cluster, step):
    cluster = start_cluster()
    connection = create_table(cluster)
    connection.execute("SELECT pg_advisory_lock(1)")
    block = start_call(try_statement, cluster.connect(), f"""DO $$BEGIN {step}
        PERFORM pg_advisory_xact_lock(2); PERFORM pg_advisory_xact_lock(1);
        INSERT INTO t VALUES (1, 3); END$$""")
    assert poll_until(
        lambda: not fetch_value(connection, "SELECT pg_try_advisory_xact_lock(2)"), 60)
    connection.execute("CREATE TABLE saved AS TABLE t")
    connection.execute("SELECT pg_advisory_unlock(1)")
    assert block.result() in (SUCCESS, *RETRYABLE_ABORTS)
    is_dropped = fetch_value(connection, "SELECT to_regclass('saved') IS NULL")
    assert fetch_value(connection, "SELECT count(*) FROM t") == (3 if is_dropped else 2)


def test_skipping_block_does_not_block_other_migration(start_cluster):
    cluster = start_cluster()
    first, second = create_table(cluster), cluster.connect()
    for index, connection in enumerate([first, second]):
        connection.execute("BEGIN")
        connection.execute("DO $$BEGIN CREATE TABLE IF NOT EXISTS t (); "
                           f"INSERT INTO t VALUES (1, {10 + index}); END$$")
    for index, connection in enumerate([first, second]):
        assert try_statement(connection, f"CREATE TABLE added{index} (); COMMIT") == SUCCESS
    assert fetch_value(first, "SELECT count(*) FROM t") == 4


def test_parameter_is_undefined(start_cluster):
    connection = create_table(start_cluster())
    for step in ("UPDATE t SET old = $1", "IF $1::integer IS NULL THEN DELETE FROM t; END IF"):
        assert try_statement(
            connection, f"DO $$BEGIN COMMENT ON TABLE t IS 'x'; {step}; END$$") == "42P02"
    assert fetch_value(connection, "SELECT count(old) FROM t") == 2


def test_condition_names(start_cluster):
    connection = create_table(start_cluster())
    connection.execute("CREATE SCHEMA s; CREATE VIEW v AS TABLE t")
    for step, condition, expected in [
            ("CREATE SCHEMA s", "duplicate_schema", SUCCESS),
            ("DROP TABLE t", "dependent_objects_still_exist", SUCCESS),
            ("DROP SCHEMA missing", "invalid_schema_name", SUCCESS),
            ("RAISE SQLSTATE '42P16'", "invalid_table_definition", SUCCESS),
            ("COMMENT ON TABLE t IS 'x'", "misspelled", "42704")]:
        assert try_statement(
            connection, f"DO $$BEGIN {step}; EXCEPTION WHEN {condition} THEN NULL; END$$"
        ) == expected, step
