"""A job changes a large table as one transaction would, while the table stays in use."""
import time

import psycopg
import pytest

from local_cluster import poll_until, wait_until
from log_readers import create_backup, follow_changes
from support import (BY_SITE, RETRYABLE_ABORTS, SUCCESS, fetch_value, format_result, run_replica,
                     start_call, try_statement)

SCHEMA = f"""
    CREATE TABLE depots (id integer PRIMARY KEY); INSERT INTO depots VALUES (1), (2);
    CREATE TABLE tickets (site integer, id integer, hub integer, code integer, price text,
                          sold_at timestamp, stock integer CHECK (stock >= 0), old text,
                          PRIMARY KEY (site, id)) {BY_SITE};
    CREATE INDEX ON tickets (price); CREATE INDEX ON tickets (hub);
    INSERT INTO tickets SELECT site, id, 1 + id % 2, 100000 * site + id, id, '2025-06-01', 10
      FROM generate_series(1, 2) site, generate_series(1, {{row_count}}) id;
    ALTER TABLE tickets DROP old, ADD class text DEFAULT 'second'"""
RUNNING_JOB = "SELECT job_id FROM interlock_jobs WHERE state = 'running' AND fraction_completed > 0"
CONVERSION = "ALTER TABLE tickets ALTER price TYPE integer USING price::integer"
PRICE_TYPE = "SELECT pg_typeof(price)::text FROM tickets LIMIT 1"

# The actions of each list run in order. Each has its SQLSTATE, or None if it needs no job.
CHANGES = {
    "validations": [
        ("ALTER price SET NOT NULL, ADD CHECK (code > 0)", SUCCESS),
        ("ADD CHECK (id < 12)", "23514"),
        ("ADD note text, ADD CHECK (note IS NOT NULL OR id < 12)", "23514"),
        ("ADD FOREIGN KEY (hub) REFERENCES depots ON DELETE CASCADE", SUCCESS),
        ("ADD FOREIGN KEY (id) REFERENCES depots", "23503"),
        ("ADD UNIQUE (code)", SUCCESS),
        ("ADD UNIQUE (id)", "23505"),
        ("ADD CONSTRAINT early CHECK (id < 100) NOT VALID", None),
        ("VALIDATE CONSTRAINT early", SUCCESS),
        ("ALTER code TYPE numeric(8, 1) USING code, ALTER hub TYPE bigint", None),
        ("ALTER id TYPE numeric", SUCCESS)],
    "columns": [
        ("ALTER sold_at TYPE timestamptz, ALTER price TYPE numeric(6, 2) USING price::numeric / 3",
         SUCCESS),
        ("ALTER price TYPE numeric(2, 2)", "22003"),
        ("ALTER stock TYPE bigint USING stock - id", "23514"),
        ("ALTER id TYPE bigint USING id / 2", "23505"),
        ("ALTER id TYPE text, DROP hub", SUCCESS),
        ("ADD total integer GENERATED ALWAYS AS (stock + code) STORED", SUCCESS),
        ("ADD zero float DEFAULT floor(random()), ADD one integer DEFAULT 1", SUCCESS),
        ("ADD serial_number text, ADD UNIQUE (site, serial_number)", SUCCESS)],
    "keys": [
        ("SET (site_column = 'code')", "23514"),
        ("SET (site_column = 'hub')", SUCCESS),
        ("RESET (site_column)", SUCCESS),
        ("SET (site_column = 'site')", SUCCESS),
        ("DROP CONSTRAINT tickets_pkey, ADD PRIMARY KEY (code)", SUCCESS),
        ("DROP CONSTRAINT tickets_pkey", None),
        ("ADD PRIMARY KEY (site, price)", SUCCESS)],
}


def create_tickets(start_cluster, row_count, rtt_ms="2"):
    cluster = start_cluster(2, rtt_ms=rtt_ms)
    connection = cluster.connect()
    connection.execute(SCHEMA.format(row_count=row_count))
    connection.execute("SET interlock.job_step_rows = 1")
    return cluster, connection


def start_slow_change(cluster, connection, statement=CONVERSION):
    """Returns the future SQLSTATE and the job id."""
    change = start_call(try_statement, connection, statement)
    return change, wait_until(lambda: cluster.execute(RUNNING_JOB, site=2))[0][0]


def read_tickets(connection, table="tickets"):
    return sorted(format_result(connection.pgconn.exec_(f"TABLE {table}".encode())).split(" / "))


def describe_tickets(cluster, schema):
    dump = cluster.run_client("pg_dump", "--schema-only", "--table", f"{schema}.tickets").stdout
    return [line.replace(schema, "") for line in dump.splitlines() if not line.startswith("\\")]


@pytest.mark.parametrize("name", CHANGES)
def test_job_has_the_result_of_one_transaction(start_cluster, name):
    cluster, connection = create_tickets(start_cluster, 12)
    connection.execute("CREATE SCHEMA blocking; SET search_path = blocking;"
                       + SCHEMA.format(row_count=12))
    connection.execute("SET TIME ZONE 'Asia/Tokyo'")
    job_count = 0
    for actions, sqlstate in CHANGES[name]:
        statement = f"ALTER TABLE tickets {actions}"
        expected = sqlstate or SUCCESS
        connection.execute("SET search_path = blocking")
        assert try_statement(connection, f"SELECT 1; {statement}") == expected, actions
        connection.execute("SET search_path = public")
        assert try_statement(connection, statement) == expected, actions
        job_count += sqlstate is not None
        assert fetch_value(connection, "SELECT count(*) FROM interlock_jobs") == job_count, actions
        assert read_tickets(connection) == read_tickets(connection, "blocking.tickets"), actions
    assert describe_tickets(cluster, "public") == describe_tickets(cluster, "blocking")


@pytest.mark.parametrize("actions, expected", [
    ("ALTER span TYPE text", "P1DT3H"),
    ("ALTER span TYPE citext", "P1DT3H"),
    ("ALTER span TYPE text USING concat(span)", "P1DT3H"),
    ("ALTER span TYPE text USING quote_literal(span)", "'P1DT3H'"),
    ("ALTER span TYPE text[] USING ARRAY[span]::text[]", "{P1DT3H}"),
    ("DROP span, ADD span text DEFAULT (interval '1 day' * (1 + floor(random())))::text", "P1D"),
    ("DROP span, ADD span text DEFAULT interval '1 day'::text", "P1D")])
def test_new_values_follow_the_interval_style(start_cluster, actions, expected):
    connection = start_cluster().connect()
    connection.execute("CREATE EXTENSION citext")
    connection.execute("SET IntervalStyle = iso_8601; SET interlock.job_step_rows = 1")
    for row_count in (1, 12):  # Only the second table needs a job.
        table = f"trips_{row_count}"
        connection.execute(f"CREATE TABLE {table} (id integer PRIMARY KEY, span interval)")
        connection.execute(f"INSERT INTO {table} SELECT generate_series(1, {row_count}), '1d 3h'")
        connection.execute(f"ALTER TABLE {table} {actions}")
        rows = connection.execute(f"SELECT DISTINCT span::text FROM {table}").fetchall()
        assert rows == [(expected,)]


def test_global_key_is_created_concurrently(start_cluster):
    _, connection = create_tickets(start_cluster, 12)
    connection.execute("CREATE UNIQUE INDEX CONCURRENTLY ON tickets ((-code)) WHERE id > 1")
    assert fetch_value(connection, "SELECT state FROM interlock_jobs") == "succeeded"
    assert try_statement(connection, "UPDATE tickets SET code = 100002 WHERE site = 2 AND id = 2"
                         ) == "23505"


def test_failure_names_the_row(start_cluster):
    _, connection = create_tickets(start_cluster, 12)
    connection.execute("UPDATE tickets SET price = 'free', hub = NULL WHERE site = 2 AND id = 7")
    for statement, value in [(CONVERSION, "(price)=(free)"),
                             ("ALTER TABLE tickets ALTER hub SET NOT NULL", "(hub)=(null)")]:
        with pytest.raises(psycopg.Error) as error:
            connection.execute(statement)
        assert error.value.diag.message_detail == (
            f"The row with the key (site, id)=(2, 7) has {value}.")


def test_table_is_used_while_it_changes(start_cluster):
    cluster, connection = create_tickets(start_cluster, 5000, "40")
    other = cluster.connect(2)
    dump = describe_tickets(cluster, "public")
    change, job_id = start_slow_change(
        cluster, connection, CONVERSION + ", ADD FOREIGN KEY (hub) REFERENCES depots")
    assert try_statement(other, "UPDATE tickets SET stock = stock - 1 WHERE id = 4000") == SUCCESS
    assert try_statement(other, "UPDATE tickets SET price = 'free' WHERE id = 4000") == "22P02"
    assert try_statement(other, "UPDATE tickets SET hub = 3 WHERE id = 4000") == "23503"
    assert describe_tickets(cluster, "public") == dump
    with pytest.raises(psycopg.errors.SerializationFailure, match=f"changed by job {job_id}"):
        other.execute("SELECT 1; ALTER TABLE tickets RENAME TO passes")
    renaming = start_call(try_statement, cluster.connect(),
                          "ALTER TABLE tickets RENAME hub TO yard")

    assert fetch_value(other, f"SELECT interlock_cancel_job({job_id})")
    assert (change.result(), renaming.result()) == ("57014", SUCCESS)
    assert try_statement(other, "UPDATE tickets SET price = 'free', yard = 3") == SUCCESS

    change, _ = start_slow_change(cluster, connection, "ALTER TABLE tickets RESET (site_column)")
    other.execute("DROP TABLE tickets")
    assert change.result() == "55000"


def test_switch_follows_changes_that_committed_during_the_job(start_cluster):
    cluster, connection = create_tickets(start_cluster, 100, "20")
    reader = cluster.connect(2)

    def start_blocked_change():
        """Returns the future SQLSTATE of a job whose switch waits for the reader, or None."""
        change = start_call(try_statement, connection,
                            "ALTER TABLE tickets ALTER price TYPE text USING price || ''")
        wait_until(lambda: change.done() or cluster.execute(RUNNING_JOB))
        is_locked = try_statement(
            reader, "BEGIN READ ONLY; LOCK TABLE tickets IN ACCESS SHARE MODE") == SUCCESS
        if is_locked and cluster.execute(RUNNING_JOB, site=1):
            return change
        reader.execute("ROLLBACK")
        assert change.result() == SUCCESS
        return None

    for statement, expected in [("CREATE TABLE routes (id integer)", SUCCESS),
                                ("CREATE VIEW prices AS SELECT price FROM tickets", "0A000")]:
        change = wait_until(start_blocked_change)
        cluster.execute(statement)
        reader.execute("COMMIT")
        assert change.result() == expected


@pytest.mark.parametrize("actions", ["ALTER code TYPE numeric", "SET (site_column = 'hub')"])
def test_mirrors_are_ready_at_the_switch(start_cluster, actions):
    cluster, connection = create_tickets(start_cluster, 12, "100")
    connection.execute("ALTER TABLE tickets SET (mirrored = true)")
    mirrors = """SELECT site, table_name, is_ready FROM interlock_mirrors
                 WHERE table_name !~ '^pg_global_key' ORDER BY site"""
    expected = [(1, "tickets", True), (2, "tickets", True)]
    wait_until(lambda: cluster.execute(mirrors) == expected)
    connection.execute(f"ALTER TABLE tickets {actions}")
    # Until site 2 has applied the switch, it also lists the rewritten table by its temporary name.
    states = {(site, is_ready) for site, _, is_ready in connection.execute(mirrors)}
    assert states == {(1, True), (2, True)}
    wait_until(lambda: cluster.execute(mirrors) == expected)
    reader = cluster.connect(2)
    reader.execute("SET interlock.max_staleness = '1s'")
    wait_until(lambda: read_tickets(reader) == read_tickets(connection))


def test_feed_omits_the_step_that_mirrors_the_copies(start_cluster):
    cluster, connection = create_tickets(start_cluster, 12)

    def list_table_operations():
        with follow_changes(cluster) as feed:
            connection.execute("ALTER TABLE tickets ALTER price TYPE text USING price || ''")
            operations = []
            while "drop" not in operations:
                operations += [change["operation"] for change in feed.read_changes()]
        return [operation for operation in operations if operation != "upsert"]

    expected = list_table_operations()
    connection.execute("ALTER TABLE tickets SET (mirrored = true)")
    assert list_table_operations() == expected


def test_chunk_locks_its_rows_before_their_copies(start_cluster):
    """Otherwise it would deadlock with the rows' writers. The copies have a random key space."""
    cluster, connection = create_tickets(start_cluster, 48, "20")
    writer, observer = cluster.connect(), cluster.connect()

    def count_locks_of_waiting_chunk():
        """Returns a list of one count, or None if the job passed the row before it was locked."""
        change = start_call(try_statement, connection,
                            "ALTER TABLE tickets ALTER price TYPE text USING price || ''")
        wait_until(lambda: change.done() or observer.execute(
            "SELECT 1 FROM interlock_jobs WHERE state = 'running'").rowcount)
        try_statement(writer, "BEGIN; SELECT FROM tickets WHERE site = 1 AND id = 48 FOR UPDATE")
        waits = wait_until(lambda: change.done() or observer.execute(
            "SELECT key, locks_held FROM interlock_lock_waits WHERE table_name = 'tickets'"
        ).fetchall())
        writer.execute("ROLLBACK")
        assert change.result() == SUCCESS
        return waits is not True and [count for key, count in waits if key != "(schema)"]

    for _ in range(6):
        assert wait_until(count_locks_of_waiting_chunk) == [0]


def test_change_of_small_table_waits_for_a_dump(start_cluster):
    cluster, _ = create_tickets(start_cluster, 1)
    reader = cluster.connect(2)
    reader.execute("BEGIN READ ONLY; LOCK TABLE tickets IN ACCESS SHARE MODE")
    start_time = time.monotonic()
    assert try_statement(cluster.connect(), CONVERSION) == "40P01"
    assert time.monotonic() - start_time > 9  # A transaction that has locks waits 2 s.


def test_row_with_null_in_its_key_is_deleted_during_a_move(start_cluster):
    cluster, connection = create_tickets(start_cluster, 1, "20")
    connection.execute(f"""
        CREATE TABLE wagons (id integer PRIMARY KEY, site integer, depot integer) {BY_SITE};
        ALTER TABLE wagons RESET (site_column); ALTER TABLE wagons ALTER site DROP NOT NULL;
        INSERT INTO wagons SELECT id, 1, 1 + id % 2 FROM generate_series(1, 200) id""")
    writer = cluster.connect()
    for actions in ("SET (site_column = 'depot')", "RESET (site_column)"):
        change = start_call(try_statement, connection, f"ALTER TABLE wagons {actions}")
        while not change.done():
            sqlstate = try_statement(
                writer, "INSERT INTO wagons VALUES (0, NULL, 2); DELETE FROM wagons WHERE id = 0")
            assert sqlstate in (SUCCESS, *RETRYABLE_ABORTS)
        assert change.result() == SUCCESS
        assert fetch_value(writer, "SELECT sum(1) FROM wagons WHERE depot > 0") == 200


def test_replica_follows_rewrites_from_any_moment(start_cluster, postgresql):
    cluster, connection = create_tickets(start_cluster, 300, "20")
    writer = cluster.connect(2)
    change, _ = start_slow_change(cluster, connection)
    with run_replica(cluster, postgresql) as replica:
        for actions in ["ALTER id TYPE numeric", "SET (site_column = 'hub')", None]:
            number = 0
            while not change.done():
                number += 1
                try_statement(writer, f"UPDATE tickets SET stock = stock + 1 WHERE id = {number}")
                try_statement(writer, f"UPDATE tickets SET id = -id WHERE id = {number % 7}")
            assert change.result() == SUCCESS
            poll_until(lambda: read_tickets(replica) == read_tickets(connection), 30)
            assert read_tickets(replica) == read_tickets(connection)
            if actions:
                connection.execute("SET interlock.job_step_rows = 10")
                change = start_call(try_statement, connection, f"ALTER TABLE tickets {actions}")
        assert fetch_value(replica, PRICE_TYPE) == "integer"
        assert not replica.execute("SELECT 1 FROM pg_tables WHERE tablename ~ '_rewrite_'").rowcount


def test_restored_backup_finishes_the_change(start_cluster, tmp_path):
    cluster, connection = create_tickets(start_cluster, 600, "200")
    rows = read_tickets(connection)
    change, job_id = start_slow_change(cluster, connection)
    create_backup(cluster, tmp_path)
    assert cluster.execute("SELECT interlock_cancel_job(%s)", [job_id]) == [(True,)]
    assert change.result() == "57014"
    restored = start_cluster(2, rtt_ms="2", is_started=False)
    restored.run_command("up", "--restore", tmp_path / "backup", "--base-port", restored.base_port,
                         "--rtt-ms", restored.rtt_ms, "--nodes-per-site", 1)
    wait_until(lambda: restored.execute("SELECT state FROM interlock_jobs") == [("succeeded",)], 60)
    assert restored.execute(PRICE_TYPE) == [("integer",)]
    assert read_tickets(restored.connect()) == rows


@pytest.mark.parametrize("step_row_count, job_count", [(100, 1), (5000, 0)])
def test_each_row_has_its_own_clock_time(start_cluster, step_row_count, job_count):
    connection = start_cluster().connect()
    connection.execute("CREATE TABLE events (id integer PRIMARY KEY);"
                       "INSERT INTO events SELECT generate_series(1, 2000)")
    connection.execute(f"SET interlock.job_step_rows = {step_row_count}")
    connection.execute("ALTER TABLE events ADD seen_at timestamptz DEFAULT clock_timestamp()")
    assert fetch_value(connection, "SELECT count(*) FROM interlock_jobs") == job_count
    # The 20 chunks may overlap in time.
    assert fetch_value(connection, "SELECT count(DISTINCT seen_at) FROM events") >= 100


@pytest.mark.parametrize("key", ["(site, code)", "(code)"])
def test_no_row_is_skipped_for_a_key_that_may_never_exist(start_cluster, key):
    cluster, connection = create_tickets(start_cluster, 600, rtt_ms="20")
    reader, writer = cluster.connect(), cluster.connect()
    change, _ = start_slow_change(
        cluster, connection, f"ALTER TABLE tickets ADD UNIQUE {key}, ADD CHECK (code > 0)")
    reader.execute("BEGIN READ ONLY DEFERRABLE; LOCK tickets IN ACCESS SHARE MODE")
    insertion = "INSERT INTO tickets (site, id, code) VALUES (1, {}, 7) ON CONFLICT DO NOTHING"
    assert writer.execute(insertion.format(-1)).rowcount == 1
    assert writer.execute(insertion.format(-1)).rowcount == 0
    assert try_statement(writer, insertion.format(-2)) == "23505"
    reader.execute("COMMIT")
    assert change.result() == SUCCESS
    assert writer.execute(insertion.format(-2)).rowcount == 0
