"""A query with a locking clause omits the rows that its transaction has changed since it began.

PostgreSQL is the control. The rows are at two sites, one of which is the client's.
"""

import pytest

from support import assert_script_results, fetch_value
from wire_client import (SYNC, WireClient, encode_bind, encode_execute, encode_parse,
                         encode_query)

SCHEMA = """
CREATE TABLE jobs (site integer, id integer, n integer, note text, PRIMARY KEY (site, id)) {options}
CREATE UNIQUE INDEX ON jobs (site, note)
CREATE TABLE owners (site integer, id integer, n integer, PRIMARY KEY (site, id)) {options}
INSERT INTO jobs SELECT 1 + (id + 1) % 2, id, 0, 'job ' || id FROM generate_series(1, 4) id
INSERT INTO owners SELECT site, id, 0 FROM jobs
CREATE FUNCTION delete_next(job integer) RETURNS integer LANGUAGE plpgsql
  AS 'BEGIN DELETE FROM jobs WHERE id = job + 1; RETURN job; END'
"""
CURSOR = """
DECLARE claims CURSOR FOR SELECT id FROM jobs ORDER BY id FOR UPDATE
FETCH claims
"""
FETCH = "FETCH ALL FROM claims"
CHANGED = "WITH changed AS (UPDATE jobs SET n = 1 WHERE id = 2 RETURNING id) "
LOCKED = "SELECT id FROM jobs WHERE EXISTS (TABLE changed) ORDER BY id "


def define_function(declarations, body):
    return f"""
CREATE FUNCTION list_jobs() RETURNS SETOF integer LANGUAGE plpgsql AS $$
  DECLARE job record; {declarations} BEGIN {body} END $$"""


def limit_cursor(clauses):
    return f"DECLARE claims CURSOR FOR SELECT id FROM jobs {clauses}\n"


# Each has a script, a last query, and the values of that query's only column.
CASES = {
    "statement_update": ("", CHANGED + LOCKED + "FOR UPDATE", [1, 3, 4]),
    "statement_for_share": ("", CHANGED + LOCKED + "FOR SHARE", [1, 3, 4]),
    "statement_without_clause": ("", CHANGED + LOCKED, [1, 2, 3, 4]),
    "statement_limit": ("", CHANGED + LOCKED + "LIMIT 2 FOR UPDATE", [1, 3]),
    "statement_aggregate": ("", CHANGED + f"SELECT count(*) FROM ({LOCKED} FOR UPDATE) s", [3]),
    "statement_join": ("", CHANGED + """SELECT id FROM owners JOIN jobs USING (site, id)
        WHERE EXISTS (TABLE changed) ORDER BY id FOR UPDATE OF jobs""", [1, 3, 4]),
    # A WITH query that nothing reads runs last.
    "statement_unread_update": (
        "", CHANGED + "SELECT id FROM jobs ORDER BY id FOR UPDATE", [1, 2, 3, 4]),
    "statement_indirectly_read_update": ("", CHANGED + """, counted AS MATERIALIZED (TABLE changed)
        SELECT id FROM jobs WHERE EXISTS (TABLE counted) ORDER BY id FOR UPDATE""", [1, 3, 4]),
    "statement_function": (
        "", "SELECT delete_next(id) FROM jobs WHERE id <> 3 ORDER BY id FOR UPDATE", [1, 4]),
    "cursor_delete": (CURSOR + "DELETE FROM jobs WHERE id = 2", FETCH, [3, 4]),
    "cursor_delete_by_key": (CURSOR + "DELETE FROM jobs WHERE site = 2 AND id = 2", FETCH, [3, 4]),
    "cursor_counter": (
        CURSOR + "UPDATE jobs SET n = n + 1 WHERE site = 2 AND id = 4", FETCH, [2, 3]),
    "cursor_update_by_index": (
        CURSOR + "UPDATE jobs SET n = 1 WHERE site = 1 AND note = 'job 3'", FETCH, [2, 4]),
    "cursor_upsert": (CURSOR + """INSERT INTO jobs VALUES (2, 9, 0, 'job 2')
        ON CONFLICT (site, note) DO UPDATE SET n = 1""", FETCH, [3, 4]),
    "cursor_changed_key": (CURSOR + "UPDATE jobs SET id = 7 WHERE id = 3", FETCH, [2, 4]),
    "cursor_rejected_update": (
        CURSOR + "UPDATE jobs SET n = 1 WHERE site = 2 AND id = 2 AND n = 5", FETCH, [2, 3, 4]),
    "cursor_undone_delete": (CURSOR + """SAVEPOINT before_delete
DELETE FROM jobs WHERE id < 4
ROLLBACK TO before_delete
DELETE FROM jobs WHERE id = 3""", FETCH, [2, 4]),
    "cursor_write_before_open": ("UPDATE jobs SET n = 1" + CURSOR, FETCH, [2, 3, 4]),
    "cursor_write_before_first_fetch": ("""
DECLARE claims CURSOR FOR SELECT id * 2 FROM jobs ORDER BY id FOR SHARE SKIP LOCKED
DELETE FROM jobs WHERE id = 1""", FETCH, [4, 6, 8]),
    # Its rows are exactly those that the site returns.
    "cursor_without_sort": ("""CREATE TABLE tickets (id integer PRIMARY KEY)
INSERT INTO tickets VALUES (1), (2), (3)
DECLARE claims CURSOR FOR SELECT * FROM tickets FOR UPDATE
DELETE FROM tickets WHERE id = 2""", FETCH, [1, 3]),
    "cursor_join": ("""
DECLARE claims CURSOR FOR SELECT id FROM jobs JOIN owners USING (site, id) ORDER BY id
  FOR UPDATE OF owners
DELETE FROM jobs WHERE id = 2
UPDATE owners SET n = 1 WHERE id = 3""", FETCH, [1, 2, 4]),
    "cursor_limit_and_offset": (limit_cursor("ORDER BY id OFFSET 1 LIMIT 1 FOR UPDATE")
                                + "DELETE FROM jobs WHERE id IN (1, 3)", FETCH, [4]),
    "cursor_limit_beyond_rows": (limit_cursor("ORDER BY id LIMIT 2 FOR UPDATE") + """
INSERT INTO jobs VALUES (1, 0), (1, 9)
UPDATE jobs SET n = 1 WHERE id < 4""", FETCH, [4]),
    "cursor_limit_skip_locked": (limit_cursor("ORDER BY id LIMIT 2 FOR UPDATE SKIP LOCKED") + """
INSERT INTO jobs VALUES (1, 0)
UPDATE jobs SET n = 1 WHERE id IN (1, 3)""", FETCH, [2, 4]),
    "cursor_limit_equal_rows": (
        limit_cursor(", generate_series(1, 2) ORDER BY id LIMIT 3 FOR UPDATE OF jobs")
        + "DELETE FROM jobs WHERE id = 1", FETCH, [2, 2, 3]),
    "cursor_limit_volatile": (limit_cursor("ORDER BY id, random() LIMIT 2 FOR UPDATE")
                              + "DELETE FROM jobs WHERE id = 1", FETCH, [2, 3]),
    "routine_cursor_limit": (define_function(
        "claims CURSOR FOR SELECT id FROM jobs ORDER BY id LIMIT 2 FOR UPDATE;",
        "FOR i IN 1..2 LOOP FOR job IN claims LOOP RETURN NEXT delete_next(job.id); END LOOP; "
        "END LOOP;"), "SELECT list_jobs()", [1, 3, 1, 3]),
    "routine_query_loop_limit": (
        "INSERT INTO jobs SELECT 1, id FROM generate_series(5, 70) id" + define_function(
            "", """FOR job IN SELECT id FROM jobs ORDER BY id LIMIT 12 FOR UPDATE SKIP LOCKED LOOP
            RETURN NEXT delete_next(job.id); END LOOP;"""),
        "SELECT list_jobs()", [*range(1, 11), 12, 13]),
    "routine_fetch": (define_function(
        "claims CURSOR FOR SELECT id FROM jobs ORDER BY id FOR UPDATE;",
        """OPEN claims; DELETE FROM jobs WHERE id = 1;
        LOOP FETCH claims INTO job; EXIT WHEN NOT FOUND; RETURN NEXT job.id;
        UPDATE jobs SET n = 1 WHERE id = job.id + 1; END LOOP;"""), "SELECT list_jobs()", [2, 4]),
    "routine_cursor_loop": (define_function(
        "claims CURSOR FOR SELECT id FROM jobs ORDER BY id FOR UPDATE;",
        "FOR job IN claims LOOP RETURN NEXT delete_next(job.id); END LOOP;"),
        "SELECT list_jobs()", [1, 3]),
    # A loop over a query fetches 10 rows, and then 50 at a time.
    "routine_query_loop": (
        "INSERT INTO jobs SELECT 1, id FROM generate_series(5, 70) id" + define_function(
            "", """FOR job IN SELECT id FROM jobs ORDER BY id FOR UPDATE LOOP
            RETURN NEXT delete_next(job.id); END LOOP;"""),
        "SELECT list_jobs()", [*range(1, 11), *range(12, 62), *range(63, 71)]),
}


def assert_cases(connection, options):
    assert_script_results(connection, SCHEMA.format(options=options))
    actual = {}
    for name, (script, query, _) in CASES.items():
        assert_script_results(connection, "BEGIN\n" + script)
        actual[name] = [value for value, in connection.execute(query)]
        connection.execute("ROLLBACK")
    assert actual == {name: expected for name, (_, _, expected) in CASES.items()}


@pytest.mark.parametrize("is_mirrored", [False, True])
def test_interlock_omits_changed_rows(start_cluster, is_mirrored):
    assert_cases(start_cluster(2).connect(),
                 f"WITH (site_column = 'site', mirrored = {is_mirrored})")


def test_postgresql_omits_changed_rows(postgresql):
    with postgresql.connect() as connection:
        connection.execute("CREATE SCHEMA locking_queries; SET search_path = locking_queries")
        assert_cases(connection, "")
        assert count_limited_rows(connection) == 2


def count_limited_rows(connection):
    assert_script_results(connection, """BEGIN
DECLARE claims CURSOR FOR SELECT id FROM jobs ORDER BY id LIMIT 2 FOR UPDATE
DELETE FROM jobs WHERE id = 1""")
    row_count = len(connection.execute(FETCH).fetchall())
    connection.execute("ROLLBACK")
    return row_count


@pytest.fixture
def cluster(start_cluster):
    started = start_cluster(2)
    assert_script_results(started.connect(), SCHEMA.format(options="WITH (site_column = 'site')"))
    return started


def test_limit_of_cursor_does_not_count_omitted_rows(cluster):
    assert count_limited_rows(cluster.connect()) == 2


@pytest.mark.parametrize("expected", ["ERROR 0A000", pytest.param("2 / 3", marks=pytest.mark.xfail(
    strict=True, reason="journal/bugs/locking_query_returned_changed_rows.md"))])
def test_limit_below_outer_join_does_not_count_omitted_row(cluster, expected):
    clauses = "LEFT JOIN owners USING (site, id) ORDER BY id LIMIT 2 FOR UPDATE OF jobs"
    assert_script_results(cluster.connect(), f"""BEGIN
{limit_cursor(clauses)}DELETE FROM jobs WHERE id = 1
{FETCH}
-- expected: {expected}""")


@pytest.mark.parametrize("output", [
    "n", "(SELECT n FROM owners WHERE owners.id = jobs.id)", "count_owners(id)"])
def test_cursor_whose_output_reads_a_table_omits_deleted_row(cluster, output):
    connection = cluster.connect()
    connection.execute("""CREATE FUNCTION count_owners(id integer) RETURNS bigint LANGUAGE plpgsql
                          AS 'BEGIN RETURN (SELECT count(*) FROM owners); END'""")
    connection.execute("BEGIN")
    connection.execute(
        f"DECLARE claims CURSOR FOR SELECT id, {output} FROM jobs ORDER BY id FOR UPDATE")
    connection.execute("FETCH claims")
    connection.execute("DELETE FROM jobs WHERE id = 2")
    assert fetch_value(connection, "FETCH claims") == 3


def test_portal_with_row_limit_omits_deleted_row(cluster):
    with WireClient(cluster) as client:
        client.exchange(encode_query("BEGIN"))
        client.exchange(encode_parse("SELECT id FROM jobs ORDER BY id FOR UPDATE"),
                        encode_bind(portal="claims"), encode_execute("claims", 1), SYNC)
        client.exchange(encode_query("DELETE FROM jobs WHERE id = 2"))
        replies = client.exchange(encode_execute("claims"), SYNC)
    assert [reply[1][-1:] for reply in replies if reply[0] == "D"] == [b"3", b"4"]


def test_updating_each_fetched_row_by_key_adds_no_round_trip(cluster):
    connection = cluster.connect()
    connection.execute("INSERT INTO jobs SELECT 2, id, 0 FROM generate_series(5, 40) id")
    connection.execute("""DO $$
        DECLARE claims CURSOR FOR SELECT id FROM jobs WHERE site = 2 FOR UPDATE;
        BEGIN FOR job IN claims LOOP UPDATE jobs SET n = 1 WHERE site = 2 AND id = job.id; END LOOP;
        END $$""")
    assert fetch_value(connection, "SELECT sum(n) FROM jobs") == 38
    assert fetch_value(
        connection, "SELECT round_trips FROM pg_stat_statements WHERE query LIKE 'DO%'") == 2
