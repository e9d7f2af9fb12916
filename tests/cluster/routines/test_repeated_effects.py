"""What the server repeats without the client's knowledge has each of its effects once."""
import pytest

from listener import Listener
from local_cluster import wait_until
from support import BY_SITE, RETRYABLE_ABORTS, SUCCESS, fetch_value, start_call, try_statement

JOB_COUNT = 3


def wait_for_lock_waiter(observer, call):
    wait_until(lambda: call.done() or fetch_value(
        observer, "SELECT count(*) FROM interlock_lock_waits"))


def run_beside_schema_change(cluster, client, table_name, block):
    """Returns the SQLSTATE of `block`, which another change outdates while it awaits the lock."""
    migrator, observer = cluster.connect(2), cluster.connect(1)
    client.execute(f"CREATE TABLE {table_name}_runs (id integer)")
    client.execute(f"BEGIN; INSERT INTO {table_name}_runs VALUES (1)")
    migrator.execute(f"BEGIN; CREATE TABLE {table_name}_unrelated (id integer)")
    call = start_call(try_statement, client, block)
    wait_for_lock_waiter(observer, call)
    migrator.execute("COMMIT")
    sqlstate = call.result()
    assert sqlstate == SUCCESS or sqlstate in RETRYABLE_ABORTS
    client.execute("COMMIT")
    return sqlstate


def test_restarted_block_does_not_repeat_a_nested_query(cluster, table_name):
    client = cluster.connect(1)
    client.execute(f"""
        CREATE TABLE {table_name} (site integer, id integer, PRIMARY KEY (site, id)) {BY_SITE};
        INSERT INTO {table_name} SELECT id, id FROM generate_series(1, {JOB_COUNT}) id;
        CREATE FUNCTION {table_name}_take() RETURNS SETOF {table_name} LANGUAGE sql
          AS 'DELETE FROM {table_name} RETURNING *'""")
    sqlstate = run_beside_schema_change(cluster, client, table_name, f"""
        DO $$ BEGIN
          DROP TABLE IF EXISTS pg_temp.taken;
          CREATE TEMP TABLE taken AS SELECT * FROM {table_name}_take();
          CREATE TABLE {table_name}_archive AS SELECT * FROM taken;
        END $$""")
    table = f"{table_name}_archive" if sqlstate == SUCCESS else table_name
    assert fetch_value(client, f"SELECT count(*) FROM {table}") == JOB_COUNT


def test_restarted_block_does_not_repeat_a_temporary_change(cluster, table_name):
    """A second CREATE TEMP TABLE would fail with 42P07."""
    run_beside_schema_change(cluster, cluster.connect(1), table_name, f"""
        DO $$ BEGIN
          CREATE TEMP TABLE scratch (id integer);
          CREATE TABLE {table_name} (id integer);
        END $$""")


@pytest.mark.parametrize(("statements", "payloads"), [
    ("""DECLARE jobs CURSOR FOR SELECT pg_notify('events', job) FROM unnest('{a,b,c}'::text[]) job;
        FETCH ALL jobs; EXECUTE add_one(1)""", ["a", "b", "c"]),
    ("EXECUTE add_one(length(pg_notify('events', random()::text)::text) + 1)", None)],
    ids=["fetch", "argument"])
def test_notifications_are_sent_once_across_a_lock_timeout(cluster, table_name, statements,
                                                           payloads):
    sender, holder, observer = cluster.connect(1), cluster.connect(1), cluster.connect(1)
    listener = Listener(cluster.connect(2), "events")
    sender.execute(f"""
        CREATE TABLE {table_name} (site integer PRIMARY KEY, counter integer) {BY_SITE};
        INSERT INTO {table_name} VALUES (1, 0);
        PREPARE add_one(integer) AS
          UPDATE {table_name} SET counter = counter + 1 WHERE site = $1""")
    holder.execute(f"BEGIN; SELECT * FROM {table_name} WHERE site = 1 FOR UPDATE")
    batch = start_call(try_statement, sender, f"BEGIN; {statements}; COMMIT")
    attempt_ids = set()

    def has_second_attempt():
        attempt_ids.update(observer.execute("SELECT transaction_id FROM interlock_lock_waits"))
        return len(attempt_ids) > 1 or batch.done()

    wait_until(has_second_attempt, 20)
    holder.execute("ROLLBACK")
    sqlstate = batch.result()
    assert sqlstate == SUCCESS or sqlstate in RETRYABLE_ABORTS
    sender.execute("ROLLBACK")
    received = listener.take_payloads(sender)
    if sqlstate != SUCCESS:
        assert received == []
    else:
        assert received == payloads if payloads else len(received) == 1
