"""Generated schema changes, after changes of the sites and beside pending jobs, keep keys valid.

For a long run, set INTERLOCK_GENERATOR_COUNT, the number of clusters, and INTERLOCK_GENERATOR_SEED.
"""
import collections
import os
import random

import pytest

from local_cluster import wait_until
from support import BY_SITE, SUCCESS, start_call, try_statement

FIRST_SEED = int(os.environ.get("INTERLOCK_GENERATOR_SEED", 1))
SEEDS = range(FIRST_SEED, FIRST_SEED + int(os.environ.get("INTERLOCK_GENERATOR_COUNT", 2)))
ROW_COUNT = 60
TABLES = ("trains", "wagons")
KEY_TYPES = {"code": ["integer", "bigint"], "label": ["varchar(4)", "varchar(9)", "text"],
             "price": ["numeric(6)", "numeric(9)"]}
# A drawn statement may name what is absent or exists, have dependents, or lose a conflict.
EXPECTED_SQLSTATES = {SUCCESS, "42704", "42710", "42P07", "42830", "2BP01", "40001", "40P01"}
UNFINISHED_JOBS = "SELECT 1 FROM interlock_jobs WHERE end_time IS NULL"
UNIQUE_COLUMNS = """SELECT attname FROM pg_index JOIN pg_attribute
    ON attrelid = indrelid AND attnum = indkey[0]
    WHERE indrelid = %s::regclass AND indisunique AND indnatts = 1"""


def draw_action(generator, table):
    column = generator.choice(list(KEY_TYPES))
    key = f"{table}_{column}_key"
    return generator.choice([
        *[f"ALTER {column} TYPE {generator.choice(KEY_TYPES[column])}"] * 4,
        "ALTER note TYPE text USING note || 'x'", f"ADD CONSTRAINT {key} UNIQUE ({column})",
        f"DROP CONSTRAINT IF EXISTS {key} CASCADE", "ADD CHECK (id <> 0)",
        f"SET (site_column = '{generator.choice(['site', 'depot'])}')"])


def draw_statement(generator):
    table = generator.choice(TABLES)
    alteration = f"ALTER TABLE {table} " + ", ".join(
        {draw_action(generator, table): 0 for _ in range(generator.choice([1, 1, 2]))})
    if alteration.count(" TYPE ") > 1:
        return draw_statement(generator)
    return generator.choice([
        *[alteration] * 6, "ALTER TABLE wagons ADD FOREIGN KEY (code) REFERENCES trains (code)",
        f"CREATE INDEX {table}_by_note ON {table} (note)", f"DROP INDEX {table}_by_note"])


def draw_statement_beside_job(generator):
    return generator.choice([draw_statement(generator), f"""
        DROP TABLE depots CASCADE; CREATE TABLE depots (id integer PRIMARY KEY);
        ALTER TABLE {generator.choice(TABLES)} ADD FOREIGN KEY (depot) REFERENCES depots NOT VALID;
        INSERT INTO depots VALUES (1), (2)"""])


def assert_lookups_match_scans(connection):
    for table in TABLES:
        expected = [(number,) for number in range(1, ROW_COUNT + 1)]
        assert sorted(connection.execute(f"SELECT id FROM {table}")) == expected
        for column in KEY_TYPES:
            lookups = " UNION ALL ".join(f"SELECT id FROM {table} WHERE {column} = '{number}'"
                                         for number, in expected)
            assert sorted(connection.execute(lookups)) == expected, (table, column)
        for column, in connection.execute(UNIQUE_COLUMNS, [table]).fetchall():
            values = ", ".join("n" if other == column else "-n" for other in KEY_TYPES)
            assert connection.execute(
                f"INSERT INTO {table} SELECT 2 - n % 2, -n, 1 + n % 2, {values} "
                f"FROM generate_series(1, {ROW_COUNT}) n ON CONFLICT DO NOTHING"
            ).rowcount == 0, (table, column)


@pytest.mark.parametrize("seed", SEEDS)
def test_lookups_match_scans(start_cluster, seed):
    generator = random.Random(seed)
    cluster = start_cluster(2, rtt_ms="4")
    first, second = cluster.connect(), cluster.connect(2)
    first.execute("CREATE TABLE depots (id integer PRIMARY KEY)")
    first.execute("INSERT INTO depots VALUES (1), (2)")
    for table in TABLES:
        first.execute(f"""
            CREATE TABLE {table} (site integer, id integer, depot integer REFERENCES depots,
              code integer UNIQUE, label varchar(4) UNIQUE, price numeric(6) UNIQUE, note text,
              PRIMARY KEY (site, id)) {BY_SITE};
            INSERT INTO {table} SELECT 1 + n % 2, n, 2 - n % 2, n, n, n, ''
              FROM generate_series(1, {ROW_COUNT}) n""")
    added_site = None
    sqlstate_counts = collections.Counter()
    for step in range(16):
        if step % 8 == 0:
            added_site = cluster.remove_site(added_site) if added_site else cluster.add_site()
        for connection in (first, second):  # With 1, a change of these tables is a job.
            connection.execute(f"SET interlock.job_step_rows = {generator.choice([1, 1, 5000])}")
        statements = [draw_statement(generator), draw_statement_beside_job(generator)]
        print(statements)
        change = start_call(try_statement, first, statements[0])
        wait_until(lambda: change.done() or second.execute(
            "SELECT 1 FROM interlock_jobs WHERE state = 'running'").rowcount)
        sqlstate_counts.update([try_statement(second, statements[1]), change.result()])
        assert set(sqlstate_counts) <= EXPECTED_SQLSTATES
        wait_until(lambda: not cluster.execute(UNFINISHED_JOBS))
        assert_lookups_match_scans(first)
    assert sqlstate_counts[SUCCESS] >= 12
