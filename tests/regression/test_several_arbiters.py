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


@pytest.mark.parametrize("options, key", [
    ("", "code"), ("WITH (replicated = true)", "code"), (BY_SITE, "site, code"), (BY_SITE, "code")],
    ids=["one_site", "replicated", "local_key", "global_key"])
def test_upserts_match_postgresql(start_cluster, postgresql, table_name, options, key):
    generator = random.Random(1)
    with start_cluster(2, 1).connect(1) as actual, postgresql.connect() as expected:
        for connection in (actual, expected):
            connection.execute(f"""
                CREATE TABLE {table_name} (site int, id int, code int, price int, weight int,
                  label int, PRIMARY KEY (site, id)) {options if connection is actual else ""};
                CREATE UNIQUE INDEX ON {table_name} ({key}) WHERE price > 0;
                CREATE UNIQUE INDEX ON {table_name} ({key}) WHERE weight > 0""")
        for step in range(100):
            rows = ", ".join(
                str((generator.randint(1, 2), step * 5 + index,
                     step // 8 * 3 + generator.randrange(3),
                     generator.randrange(2), generator.randrange(2), step))
                for index in range(generator.randint(1, 3)))
            statement = f"""INSERT INTO {table_name} AS seats VALUES {rows} ON CONFLICT ({key})
                WHERE price > 0 AND weight > 0 DO {generator.choice(ACTIONS)} RETURNING *"""
            assert run_upsert(actual, statement) == run_upsert(expected, statement), statement
        query = f"SELECT * FROM {table_name} ORDER BY id"
        assert actual.execute(query).fetchall() == expected.execute(query).fetchall()
        expected.execute(f"DROP TABLE {table_name}")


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
