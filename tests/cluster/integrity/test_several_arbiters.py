"""ON CONFLICT uses each partial index that it infers, in the order of their creation."""

import random

import psycopg
import pytest

from support import BY_SITE, assert_script_results

ACTIONS = ["NOTHING", "UPDATE SET label = excluded.label",
           "UPDATE SET price = excluded.weight, label = excluded.label",
           "UPDATE SET weight = 1 - seats.weight WHERE seats.id % 3 > 0",
           "UPDATE SET code = seats.code + 100"]


def run_upsert(connection, statement):
    try:
        return sorted(connection.execute(statement).fetchall())
    except psycopg.Error as error:
        return error.sqlstate


@pytest.mark.parametrize("mode", ["batch", "row_by_row", "other_write"])
@pytest.mark.parametrize("options, key", [
    ("", "code"), ("WITH (replicated = true)", "code"), (BY_SITE, "site, code"), (BY_SITE, "code"),
    ("WITH (site_column = 'site', mirrored = true)", "site, code")],
    ids=["one_site", "replicated", "local_key", "global_key", "mirrored"])
def test_upserts_match_postgresql(start_cluster, postgresql, table_name, options, key, mode):
    generator = random.Random(1)
    with start_cluster(2, 1).connect(1) as actual, postgresql.connect() as expected:
        for connection in (actual, expected):
            connection.execute(f"""
                CREATE TABLE {table_name} (site int, id int, code int, price int, weight int,
                  label int, PRIMARY KEY (site, id)) {options if connection is actual else ""};
                CREATE UNIQUE INDEX ON {table_name} ({key}) WHERE price > 0;
                CREATE UNIQUE INDEX ON {table_name} ({key}) WHERE weight > 0""")
            if mode == "row_by_row":
                connection.execute(f"""
                    CREATE FUNCTION {table_name}_read() RETURNS trigger LANGUAGE plpgsql
                      AS 'BEGIN PERFORM FROM {table_name} LIMIT 1; RETURN NEW; END';
                    CREATE TRIGGER read_rows BEFORE INSERT ON {table_name}
                      FOR EACH ROW EXECUTE FUNCTION {table_name}_read()""")
        for step in range(100):
            rows = ", ".join(
                str((generator.randint(1, 2), step * 5 + index,
                     step // 8 * 3 + generator.randrange(3) if mode == "batch" else step // 2,
                     generator.randrange(2), generator.randrange(2), step))
                for index in range(generator.randint(1, 3)))
            prefix, source = "", f"VALUES {rows}"
            if mode == "other_write":
                prefix = f"""WITH added AS (INSERT INTO {table_name} VALUES
                    ({generator.randint(1, 2)}, {step * 5 + 4}, {step // 2}, 0, 1, 0)
                    ON CONFLICT DO NOTHING RETURNING id)"""
                source = f"SELECT * FROM ({source}) AS v WHERE (SELECT count(*) FROM added) < 2"
            statement = f"""{prefix} INSERT INTO {table_name} AS seats {source} ON CONFLICT ({key})
                WHERE price > 0 AND weight > 0 DO {generator.choice(ACTIONS)} RETURNING *"""
            assert run_upsert(actual, statement) == run_upsert(expected, statement), statement
        query = f"SELECT * FROM {table_name} ORDER BY id"
        assert actual.execute(query).fetchall() == expected.execute(query).fetchall()
        expected.execute(f"DROP TABLE {table_name}; DROP FUNCTION IF EXISTS {table_name}_read")


def test_first_arbiter_decides_beside_a_written_row(start_cluster):
    assert_script_results(start_cluster(2, 1).connect(1), f"""
CREATE TABLE seats (site int PRIMARY KEY, code int, price int, weight int) {BY_SITE}
CREATE UNIQUE INDEX ON seats (code) WHERE price > 0
CREATE UNIQUE INDEX ON seats (code) WHERE weight > 0
INSERT INTO seats VALUES (2, 0, 1, 0)
INSERT INTO seats VALUES (1, 0, 0, 1), (1, 0, 1, 1) ON CONFLICT (code)
  WHERE price > 0 AND weight > 0 DO UPDATE SET price = 5
-- expected: INSERT 0 2
SELECT price FROM seats WHERE site = 2
-- expected: 5
""")


@pytest.mark.parametrize("upsert, count", [
    ("INSERT INTO seats VALUES (1, 0, 1), (1, 1, 1)", 2),
    ("WITH added AS (INSERT INTO seats VALUES (1, 0, 1) RETURNING code) "
     "INSERT INTO seats SELECT code, 1, 1 FROM added", 1)], ids=["own_row", "other_write"])
def test_first_local_arbiter_decides_beside_a_written_row(start_cluster, upsert, count):
    assert_script_results(start_cluster().connect(), f"""
CREATE TABLE seats (code integer, price integer, weight integer)
CREATE UNIQUE INDEX ON seats (code) WHERE price > 0
CREATE UNIQUE INDEX ON seats (code) WHERE weight > 0
CREATE FUNCTION read_seats() RETURNS trigger LANGUAGE plpgsql
  AS 'BEGIN PERFORM FROM seats; RETURN NEW; END'
CREATE TRIGGER read_seats BEFORE INSERT ON seats FOR EACH ROW EXECUTE FUNCTION read_seats()
INSERT INTO seats VALUES (1, 1, 0)
{upsert}
  ON CONFLICT (code) WHERE price > 0 AND weight > 0 DO UPDATE SET price = 5
-- expected: INSERT 0 {count}
SELECT price FROM seats WHERE weight = 0
-- expected: 5
""")
