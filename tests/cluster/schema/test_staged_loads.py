"""A load into an empty table has no size limit, and takes effect as one transaction would."""
import contextlib
import time

import psycopg
import pytest

from local_cluster import poll_until, wait_until
from log_readers import create_backup
from support import (BY_SITE, RETRYABLE_ABORTS, SUCCESS, fetch_value, run_replica, start_call,
                     try_statement)

SCHEMA = f"""
    CREATE TABLE depots (id integer PRIMARY KEY, name text); INSERT INTO depots VALUES (1), (2);
    CREATE TABLE tickets (site integer, id integer, code text UNIQUE, old text,
                          depot integer NOT NULL REFERENCES depots ON DELETE CASCADE,
                          number serial CHECK (number > 0),
                          total integer GENERATED ALWAYS AS (id + depot) STORED,
                          PRIMARY KEY (site, id)) {BY_SITE};
    CREATE INDEX ON tickets (total); ALTER TABLE tickets DROP old"""
COPY = "COPY tickets (site, id, code, depot) FROM STDIN"
RUNNING_JOB = "SELECT job_id FROM interlock_jobs WHERE state = 'running'"
TICKET_COUNT = "SELECT count(*) FROM tickets"


def create_tickets(start_cluster, rtt_ms="2", **options):
    """With this setting, a COPY of 40 rows is staged."""
    cluster = start_cluster(2, rtt_ms=rtt_ms, **options)
    connection = cluster.connect()
    connection.execute(SCHEMA)
    connection.execute("SET interlock.job_step_rows = 1")
    return cluster, connection


def make_rows(first_id=1, row_count=60):
    return "".join(f"{1 + number % 2}\t{number}\tc{number}\t{1 + number % 2}\n"
                   for number in range(first_id, first_id + row_count))


def copy_rows(connection, rows, statement=COPY):
    """Returns the row count, or the error."""
    try:
        with connection.cursor() as cursor:
            with cursor.copy(statement) as copy:
                copy.write(rows)
            return cursor.rowcount
    except psycopg.Error as error:
        return error


def copy_around(cluster, connection, action):
    """Calls action(job_id) while the COPY has staged some rows. Returns as copy_rows()."""
    def run_action():
        action(wait_until(lambda: cluster.execute(RUNNING_JOB, site=2))[0][0])
    try:
        with connection.cursor() as cursor:
            with cursor.copy(COPY) as copy:
                copy.write(make_rows())
                connection.pgconn.flush()
                call = start_call(run_action)
                call.exception()  # Raised here, it would become the error of the COPY.
                copy.write(make_rows(61))
            result = cursor.rowcount
    except psycopg.Error as error:
        result = error
    call.result()
    return result


def list_final_states(cluster):
    def find_states():
        states = [state for state, in cluster.execute(
            "SELECT state FROM interlock_jobs ORDER BY start_time")]
        return not {"running", "rolling back"} & set(states) and [states]
    return wait_until(find_states, 30)[0]


def test_copy_fills_indexes_keys_and_defaults(start_cluster):
    cluster, connection = create_tickets(start_cluster)
    connection.execute("""
        CREATE FUNCTION shout() RETURNS trigger LANGUAGE plpgsql AS
          $$ BEGIN NEW.code := upper(NEW.code); RETURN NEW; END $$;
        CREATE TRIGGER shout BEFORE INSERT ON tickets FOR EACH ROW EXECUTE FUNCTION shout();
        ALTER TABLE tickets SET (mirrored = true);
        CREATE ROLE clerk; GRANT INSERT ON tickets TO clerk;
        GRANT USAGE ON tickets_number_seq TO clerk; SET ROLE clerk""")
    assert copy_rows(connection, make_rows()) == 60
    assert list_final_states(cluster) == ["succeeded"]
    reader = cluster.connect(2)
    assert fetch_value(reader, "SELECT id FROM tickets WHERE code = 'C7'") == 7
    assert fetch_value(reader, "SELECT count(DISTINCT number) FROM tickets") == 60
    assert fetch_value(reader, "SELECT count(*) FROM tickets WHERE total = 9") == 2
    assert try_statement(reader, "INSERT INTO tickets VALUES (1, 0, 'c7', 1)") == "23505"
    reader.execute("DELETE FROM depots WHERE id = 2")
    assert fetch_value(reader, TICKET_COUNT) == 30


@pytest.mark.parametrize("options", ["", "WITH (replicated = true)"])
def test_copy_checks_references_to_later_rows(start_cluster, options):
    cluster, connection = create_tickets(start_cluster)
    connection.execute(
        f"CREATE TABLE stops (id int PRIMARY KEY, next int REFERENCES stops) {options}")
    rows = "".join(f"{number}\t{number + 1}\n" for number in range(1, 60))
    assert copy_rows(connection, rows, "COPY stops FROM STDIN").sqlstate == "23503"
    assert copy_rows(connection, rows + "60\t1\n", "COPY stops FROM STDIN") == 60
    assert cluster.execute("SELECT sum(next) FROM stops", site=2) == [(1830,)]
    assert list_final_states(cluster) == ["failed", "succeeded"]


def test_bad_row_has_the_error_of_a_transaction(start_cluster):
    cluster, connection = create_tickets(start_cluster)
    bad_rows = ["2\t1\tx\t1\n", "1\t99\tc1\t1\n", "1\t99\tx\t3\n", "1\t99\tx\t\\N\n",
                "3\t99\tx\t1\n", "1\tmany\tx\t1\n"]

    def describe_errors():
        errors = []
        for row in bad_rows:
            connection.execute("SELECT setval('tickets_number_seq', 1)")
            error = copy_rows(connection, make_rows() + row).diag
            errors.append((error.sqlstate, error.message_primary, error.message_detail,
                           error.table_name, error.constraint_name))
        return errors
    staged_errors = describe_errors()
    assert list_final_states(cluster) == ["failed"] * len(bad_rows)
    connection.execute("RESET interlock.job_step_rows")
    assert staged_errors == describe_errors()
    assert fetch_value(connection, TICKET_COUNT) == 0


@pytest.mark.parametrize("statement, expected, row_count", [
    ("INSERT INTO tickets VALUES (1, 0, 'x', 1)", 120, 121),
    ("INSERT INTO tickets VALUES (1, 0, 'c1', 1)", "23505", 1),
    ("UPDATE depots SET name = 'Basel'", 120, 120),
    ("DELETE FROM depots WHERE id = 2", "23503", 0),
    ("ALTER TABLE tickets ADD CHECK (id < 5)", "40001", 0),
    ("TRUNCATE tickets RESTART IDENTITY", "40001", 0),
    ("SELECT interlock_cancel_job({})", "57014", 0)])
def test_concurrent_statement_counts_as_earlier(start_cluster, statement, expected, row_count):
    cluster, connection = create_tickets(start_cluster)

    def run_statement(job_id):
        assert cluster.execute(TICKET_COUNT) == [(0,)]
        cluster.connect(2).execute(statement.format(job_id))
    result = copy_around(cluster, connection, run_statement)
    assert getattr(result, "sqlstate", result) == expected
    assert fetch_value(connection, TICKET_COUNT) == row_count
    assert (list_final_states(cluster) == ["succeeded"]) == (expected == 120)


def test_lost_gateway_leaves_no_rows(start_cluster):
    cluster, connection = create_tickets(start_cluster)

    def restart_node(_):
        cluster.run_command("kill", site=1, node=1)
        cluster.run_command("restart", site=1, node=1)
    assert isinstance(copy_around(cluster, connection, restart_node), psycopg.OperationalError)
    cluster.poll_query("SELECT 1")
    assert list_final_states(cluster) == ["failed"]
    assert cluster.execute(TICKET_COUNT) == [(0,)]


def test_truncation_and_copy_commit_together(start_cluster):
    cluster, connection = create_tickets(start_cluster)
    connection.execute("INSERT INTO tickets VALUES (1, 1, 'c1', 1)")
    for ending, row_count in [("ROLLBACK", 1), ("COMMIT", 60)]:
        connection.execute("BEGIN")
        connection.execute("TRUNCATE TABLE ONLY tickets")
        assert copy_rows(connection, make_rows()) == 60
        assert fetch_value(connection, TICKET_COUNT) == 60
        connection.execute(ending)
        assert cluster.execute(TICKET_COUNT, site=2) == [(row_count,)]
    assert list_final_states(cluster) == ["canceled", "succeeded"]


def test_write_to_the_source_fails_the_load(start_cluster):
    cluster, connection = create_tickets(start_cluster, rtt_ms="40")
    connection.execute("CREATE TABLE orders AS SELECT generate_series(1, 300) AS id")
    connection.execute("SET interlock.dml_mode = 'staged'")
    insert = "INSERT INTO tickets (site, id, depot) SELECT 2, id, 1 FROM orders"
    load = start_call(try_statement, connection, insert)
    writer = cluster.connect()
    while not load.done():
        assert try_statement(writer, "UPDATE orders SET id = id WHERE id = 1") in (
            SUCCESS, *RETRYABLE_ABORTS)
    assert load.result() == "40001"
    assert connection.execute(insert).rowcount == 300
    assert list_final_states(cluster) == ["failed", "succeeded"]


def test_dropped_column_of_the_source_fails_the_load(start_cluster):
    cluster, connection = create_tickets(start_cluster)
    connection.execute("UPDATE depots SET name = 'Basel'; SET interlock.dml_mode = 'staged'")
    # The publication waits for this reader, after the load has read its rows.
    reader = cluster.connect()
    reader.execute("BEGIN READ ONLY; LOCK TABLE tickets IN ACCESS SHARE MODE")
    load = start_call(try_statement, connection,
                      "INSERT INTO tickets SELECT 1, id, name || id, 1 FROM depots")
    wait_until(lambda: cluster.execute(RUNNING_JOB))
    time.sleep(0.5)
    cluster.connect().execute("ALTER TABLE depots DROP name")
    reader.execute("COMMIT")
    assert load.result() == "40001"


def test_refused_creation_stages_no_rows(start_cluster):
    cluster = start_cluster()
    connection = cluster.connect()
    connection.execute("CREATE ROLE clerk; SET ROLE clerk; SET interlock.dml_mode = 'staged'")
    assert try_statement(connection, "CREATE TABLE codes AS SELECT 1") == "42501"
    assert list_final_states(cluster) == []


def test_statements_above_the_size_limit_are_staged(start_cluster):
    cluster = start_cluster()
    connection = cluster.connect()
    connection.execute("CREATE TABLE scans (id integer PRIMARY KEY, image text)")
    insert = "INSERT INTO scans SELECT id, repeat('x', 70000) FROM generate_series(1, %s) id"
    assert connection.execute(insert, [1000]).rowcount == 1000
    assert connection.execute("CREATE TABLE archive AS TABLE scans").statusmessage == "SELECT 1000"
    assert fetch_value(connection, "SELECT sum(length(image)) FROM archive") == 70_000_000
    with pytest.raises(psycopg.errors.ProgramLimitExceeded, match="into an empty table"):
        connection.execute("INSERT INTO archive TABLE scans")


def test_parallel_restore_of_a_dump(start_cluster, postgresql, tmp_path):
    for name in ["first", "second", "third"]:
        postgresql.execute(f"CREATE TABLE {name} (id serial PRIMARY KEY, note text)")
        postgresql.execute(f"INSERT INTO {name} (note) SELECT repeat('x', 9000) "
                           "FROM generate_series(1, 1000)")
    postgresql.run_client("pg_dump", "-Fc", "--no-owner", "-f", tmp_path / "dump")
    cluster = start_cluster(2, rtt_ms="10")
    cluster.run_client("pg_restore", "--no-owner", "-j", "3", "-d", "interlock", tmp_path / "dump")
    assert cluster.execute("SELECT count(*) FROM first, second, third WHERE first.id = second.id "
                           "AND second.id = third.id", site=2) == [(1000,)]
    assert cluster.execute(
        "SELECT count(*) FROM interlock_jobs WHERE description LIKE 'COPY%' "
        "AND state = 'succeeded'") == [(3,)]


def test_replica_follows_a_load_from_its_middle(start_cluster, postgresql):
    cluster, connection = create_tickets(start_cluster)
    connection.execute("CREATE TABLE scans (site int, id int, FOREIGN KEY (site, id) "
                       "REFERENCES tickets)")

    def read_tables(source):
        return [source.pgconn.exec_(f"TABLE {name}".encode()).ntuples
                for name in ["tickets", "scans", "codes"]]
    with contextlib.ExitStack() as stack:
        replicas = []
        assert copy_around(cluster, connection, lambda _: replicas.append(
            stack.enter_context(run_replica(cluster, postgresql)))) == 120
        connection.execute("INSERT INTO scans VALUES (2, 1); SET interlock.dml_mode = 'staged'")
        connection.execute("CREATE TABLE codes AS SELECT code FROM tickets")
        connection.execute("TRUNCATE tickets, scans")
        assert copy_rows(connection, make_rows() + make_rows()).sqlstate == "23505"
        assert copy_rows(connection, make_rows()) == 60
        connection.execute("INSERT INTO scans VALUES (2, 1)")
        poll_until(lambda: read_tables(replicas[0]) == [60, 1, 120], 30)
        assert read_tables(replicas[0]) == [60, 1, 120]
        wait_until(lambda: not replicas[0].execute(
            "SELECT FROM pg_tables WHERE tablename ~ '_rewrite_'").rowcount)


def test_restored_backup_discards_an_unfinished_load(start_cluster, tmp_path):
    cluster, connection = create_tickets(start_cluster)
    assert copy_around(cluster, connection, lambda _: create_backup(cluster, tmp_path)) == 120
    restored = start_cluster(2, rtt_ms="2", is_started=False)
    restored.run_command("up", "--restore", tmp_path / "backup", "--base-port", restored.base_port,
                         "--rtt-ms", restored.rtt_ms, "--nodes-per-site", 1)
    assert list_final_states(restored) == ["failed"]
    assert restored.execute(TICKET_COUNT) == [(0,)]
