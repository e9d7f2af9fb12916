"""Exclusion constraints under concurrency, faults and schema changes. Their results are compared
with PostgreSQL in sql/statements/exclusion.sql and test_generated_writes.py."""
import contextlib
import random
import threading

import psycopg
import pytest

from forced_recovery import create_wagons, force_recovery_after, read_saved_rows
from local_cluster import wait_until
from log_readers import create_backup, follow_changes
from support import (RETRYABLE_ABORTS, SUCCESS, assert_script_results, fetch_value,
                     start_call, try_statement)

EXCLUSION_VIOLATION = "23P01"
LOCK_TIMEOUTS = ("55P03", "40P01")  # That of the session, or of the tuner.
CONSTRAINT = "EXCLUDE USING gist (site WITH =, period WITH &&)"


def create_slots(cluster, type_name="int8range", options="", constraint=f", {CONSTRAINT}"):
    connection = cluster.connect()
    connection.execute(
        f"CREATE EXTENSION btree_gist; CREATE TABLE slots (site integer, id bigint, "
        f"period {type_name}, PRIMARY KEY (site, id) {constraint}) "
        f"WITH ({options or 'site_column = site'})")
    wait_until(lambda: fetch_value(
        connection, "SELECT coalesce(bool_and(is_ready), true) FROM interlock_mirrors"))
    return connection


@pytest.mark.parametrize("type_name, scale", [("int8range", ""), ("numrange", " * 0.001")])
def test_insert_and_search_wait_only_for_an_overlapping_write(start_cluster, type_name, scale):
    cluster = start_cluster()
    holder = create_slots(cluster, type_name)
    other = cluster.connect(options="-c lock_timeout=5ms")
    generator = random.Random(1)
    outcomes = []
    for index in range(200):
        # The bounds are near a boundary between digits, or equal, at every depth.
        origin = generator.randint(-2, 2) << generator.randrange(60)
        numbers = sorted(origin + generator.randint(-1 << bits, 1 << bits)
                         for bits in generator.choices((1, 4, 9, 20, 40), k=5))
        bounds = ["NULL", *(f"{number}{scale}" for number in numbers), "NULL"]
        first, second = (
            "{}({}, {}, '{}')".format(
                type_name, *(bounds[each] for each in sorted(generator.sample(range(7), 2))),
                generator.choice(["[)", "[]", "(]", "()"])) for _ in range(2))
        outcomes.append(overlaps := fetch_value(holder, f"SELECT {first} && {second}"))
        insert = f"INSERT INTO slots VALUES (1, 2, {second})"
        # The holder inserts or deletes its row.
        is_deletion = index % 2 == 0
        holder.execute("BEGIN;" * (not is_deletion) + f"INSERT INTO slots VALUES (1, 1, {first})")
        search = f"SELECT count(*) FROM slots WHERE site = 1 AND period && {second}"
        if is_deletion:
            assert fetch_value(other, search) == overlaps, (first, second)
            assert try_statement(other, f"BEGIN; {insert}") == (
                EXCLUSION_VIOLATION if overlaps else SUCCESS), (first, second)
            other.execute("ROLLBACK")
            holder.execute("BEGIN; DELETE FROM slots WHERE site = 1 AND id = 1")
        for statement in (search.replace("count(*)", "id") + " FOR UPDATE", insert):
            assert try_statement(other, statement) in (LOCK_TIMEOUTS if overlaps else [SUCCESS]), (
                first, statement)
        holder.execute("ROLLBACK; DELETE FROM slots")
    assert 40 < sum(outcomes) < 160


@pytest.mark.parametrize("is_mirrored", [False, True], ids=["batch", "mirrors"])
def test_booking_takes_one_round_trip(start_cluster, is_mirrored):
    cluster = start_cluster(2, rtt_ms="20:20", uses_driver_defaults=True)
    connection = create_slots(cluster, options=f"site_column = site, mirrored = {is_mirrored}")
    for index in range(10):
        statements = ["BEGIN", *(f"INSERT INTO slots VALUES ({site}, {index}, "
                                 f"int8range({index}, {index + 1}))" for site in (1, 2)), "COMMIT"]
        for text in statements if is_mirrored else ["; ".join(statements)]:
            connection.execute(text)
    # A mirror may lag on a busy machine.
    assert fetch_value(connection, """
        SELECT sum(round_trips - coalesce((round_trip_causes->'mirror_behind')::integer, 0))
        FROM pg_stat_statements WHERE query ~ '^(INSERT|COMMIT)'""") == 10


@contextlib.contextmanager
def book_concurrently(cluster):
    """Yields a list that receives the (site, id, lower, upper, SQLSTATE) of each booking."""
    attempts = []
    is_done = threading.Event()

    def run_client(number):
        generator = random.Random(number)
        booking_id = number << 32
        while not is_done.is_set():
            with (contextlib.suppress(psycopg.OperationalError),
                  cluster.connect(number % 2 + 1, generator.randint(1, cluster.nodes_per_site),
                                  connect_timeout=2) as connection):
                while not is_done.is_set() and not connection.closed:
                    booking_id += 1
                    # All clients compete for the same few periods.
                    lower = len(attempts) * 40 + generator.randrange(300)
                    row = (generator.randint(1, 2), booking_id, lower,
                           lower + generator.choice((1, 20, 200)))
                    insert = "INSERT INTO slots VALUES ({}, {}, '[{},{})')".format(*row)
                    for text in ("BEGIN", insert, "COMMIT") if number % 3 else (insert,):
                        if (code := try_statement(connection, text)) != SUCCESS:
                            try_statement(connection, "ROLLBACK")
                            break
                    attempts.append((*row, code))
            is_done.wait(0.05)

    clients = [start_call(run_client, number) for number in range(6)]
    try:
        yield attempts
    finally:
        is_done.set()
        for client in clients:
            client.result()


def wait_for_bookings(attempts, booking_count=40):
    first = len(attempts)
    wait_until(lambda: sum(attempt[-1] == SUCCESS for attempt in attempts[first:]) > booking_count)


def check_bookings(cluster, attempts):
    rows = cluster.poll_query("SELECT site, id, lower(period), upper(period) FROM slots",
                              timeout_s=60).fetchall()
    ordered = sorted((site, lower, upper) for site, _, lower, upper in rows)
    assert not [pair for pair in zip(ordered, ordered[1:])
                if pair[0][0] == pair[1][0] and pair[0][2] > pair[1][1]]
    stored = set(rows)
    for *row, code in attempts:
        if code in (SUCCESS, EXCLUSION_VIOLATION, *RETRYABLE_ABORTS):
            assert (tuple(row) in stored) == (code == SUCCESS), (row, code)
        if code == EXCLUSION_VIOLATION:
            assert any(site == row[0] and lower < row[3] and row[2] < upper
                       for site, lower, upper in ordered), row
    assert any(code == EXCLUSION_VIOLATION for *_, code in attempts)


@pytest.mark.parametrize("options", ["site_column = site", "site_column = site, mirrored = true",
                                     "replicated = true"], ids=["locks", "mirrors", "replicated"])
def test_bookings_never_overlap_during_a_failover(start_cluster, options):
    cluster = start_cluster(2, 3)
    create_slots(cluster, options=options)
    with book_concurrently(cluster) as attempts:
        wait_for_bookings(attempts)
        cluster.run_command("kill", site=2, node=cluster.find_node("leader", 2))
        cluster.wait_for_leader(2)
        wait_for_bookings(attempts)
    check_bookings(cluster, attempts)


def test_online_changes_keep_the_constraint(start_cluster):
    cluster = start_cluster(2, rtt_ms="2:2")
    connection = create_slots(cluster, constraint="")
    connection.execute("SET interlock.job_step_rows = 100")
    assert_script_results(connection, f"""
INSERT INTO slots SELECT n % 2 + 1, -n, int8range(-n - 1, -n) FROM generate_series(1, 1000) n
INSERT INTO slots VALUES (2, 0, '[-900,-800)')
ALTER TABLE slots ADD {CONSTRAINT}
-- expected: ERROR 23P01
DELETE FROM slots WHERE id = 0
ALTER TABLE slots ADD {CONSTRAINT}
""")
    with book_concurrently(cluster) as attempts:
        for change in (f"ADD CONSTRAINT second {CONSTRAINT}",
                       "DROP CONSTRAINT slots_site_period_excl",
                       "ADD COLUMN token uuid DEFAULT gen_random_uuid()", "RESET (site_column)",
                       "SET (site_column = site)"):
            wait_for_bookings(attempts, 5)
            wait_until(lambda: try_statement(connection, f"ALTER TABLE slots {change}") == SUCCESS)
    check_bookings(cluster, attempts)
    assert_script_results(connection, """
INSERT INTO slots SELECT site, id + (1::bigint << 50), period FROM slots ON CONFLICT DO NOTHING
-- expected: INSERT 0 0
DELETE FROM slots
INSERT INTO slots VALUES (1, 1, '(,)'), (2, 1, '(,)')
""")


def test_staged_load_checks_the_constraint(start_cluster):
    rows = "SELECT n % 2 + 1, n, int8range(n * 7919 % 6000, n * 7919 % 6000 + 1) " \
           "FROM generate_series(1, 6000) n"
    assert_script_results(create_slots(start_cluster(2)), f"""
SET interlock.dml_mode = 'staged'
INSERT INTO slots {rows} UNION ALL SELECT 1, 0, '[3000,3002)'
-- expected: ERROR 23P01
INSERT INTO slots {rows}
RESET interlock.dml_mode
INSERT INTO slots VALUES (1, 0, '[3000,3002)')
-- expected: ERROR 23P01
SELECT count(*) FROM slots WHERE site = 1 AND period && '[0,100)'
-- expected: 50
""")


def test_site_column_must_be_part_of_the_constraint(start_cluster):
    assert_script_results(start_cluster(2).connect(), """
CREATE TABLE seasons (site integer, days daterange, EXCLUDE USING gist (days WITH &&))
ALTER TABLE seasons SET (site_column = site)
-- expected: ERROR 0A000
""")


def test_forced_recovery_saves_rows_that_violate_a_lost_constraint(start_cluster):
    cluster, connection = create_wagons(start_cluster)
    connection.execute("CREATE EXTENSION btree_gist; UPDATE wagons SET weight = 4 WHERE id = 1")
    with force_recovery_after(cluster, is_lost=True):
        connection.execute("UPDATE wagons SET weight = 1 WHERE id = 1")
        connection.execute("ALTER TABLE wagons ADD EXCLUDE USING gist "
                           "(site WITH =, int4range(code, weight, '[]') WITH &&)")
    assert read_saved_rows(cluster, "wagons", "id") == {2: [(3,)]}
    assert_script_results(connection, """
INSERT INTO wagons SELECT 2, 100 + n, n, n FROM generate_series(1, 8) n ON CONFLICT DO NOTHING
  RETURNING code
-- expected: 6 / 8
""")


def test_dump_backup_and_feed(start_cluster, postgresql, tmp_path):
    cluster = start_cluster(2)
    with follow_changes(cluster) as feed:
        connection = create_slots(cluster, "tstzrange")
        assert [index.get("exclusion_operators") for change in feed.read_changes()
                for index in change.get("indexes", [])] == [None, ["=", "&&"]]
        connection.execute("INSERT INTO slots VALUES (2, 1, '[2027-01-01,2027-01-02)')")
        assert [change["row"]["period"] for change in feed.read_changes()] == [
            '["2027-01-01 00:00:00+00","2027-01-02 00:00:00+00")']
    connection.execute(
        "CREATE TABLE stays (arrival date, departure date, is_active boolean, "
        "EXCLUDE USING gist (daterange(arrival, departure, '[]') WITH &&) WHERE (is_active))")
    connection.execute("""
        CREATE EXTENSION "uuid-ossp";
        CREATE TABLE visits (id uuid DEFAULT uuid_generate_v4(), address inet DEFAULT '::1');
        CREATE FUNCTION get_namespace() RETURNS uuid RETURN uuid_ns_url();
        CREATE VIEW visitors AS SELECT uuid_generate_v5(get_namespace(), host(address))
          FROM visits""")
    create_backup(cluster, tmp_path)
    restored = start_cluster(2, is_started=False)
    restored.run_command("up", "--restore", tmp_path / "backup", "--nodes-per-site", 1,
                         "--base-port", restored.base_port)
    reloaded = start_cluster(2)
    for source, destination in ((cluster, postgresql), (postgresql, reloaded)):
        dump = source.run_client("pg_dump", "--no-owner").stdout
        destination.run_client("psql", "-Xq", "-v", "ON_ERROR_STOP=1", input=dump)
    for server in (restored, postgresql, reloaded):
        assert_script_results(server.connect(), """
INSERT INTO slots VALUES (2, 2, '[2027-01-01 10:00,2027-01-01 11:00)')
-- expected: ERROR 23P01
INSERT INTO stays VALUES ('2027-01-01', '2027-01-02', true), ('2027-01-02', NULL, true)
-- expected: ERROR 23P01
INSERT INTO visits DEFAULT VALUES
SELECT count(*) FROM visitors
-- expected: 1
""")
    assert len({server.run_client("psql", "-XA", "-c", r"\d stays").stdout
                for server in (cluster, postgresql)}) == 1


def test_entries_follow_an_added_and_a_retired_site(start_cluster):
    cluster = start_cluster(2, rtt_ms="2")
    columns = "(id int PRIMARY KEY, period int4range, EXCLUDE USING gist (period WITH &&))"
    cluster.execute(f"""
        CREATE TABLE fares {columns} WITH (replicated = true); CREATE TABLE leases {columns};
        INSERT INTO fares VALUES (1, '[1,10)'); INSERT INTO leases TABLE fares""", site=2)
    connection = cluster.connect(cluster.add_site())
    cluster.remove_site(2, "--move-to", 1)
    for table in ("fares", "leases"):
        assert fetch_value(connection, f"SELECT id FROM {table} WHERE period @> 5") == 1
        assert try_statement(connection, f"INSERT INTO {table} VALUES (2, '[4,6)')") == "23P01"
