"""The checks of removed parents run between the actions as they do in PostgreSQL."""
import collections
import os
import random

import pytest

from support import BY_SITE, SUCCESS, assert_script_results, try_statement

RULES = ["CASCADE", "CASCADE", "SET NULL", "NO ACTION", "NO ACTION", "RESTRICT"]
ROW_COUNT = 5


@pytest.mark.parametrize("rule", ["RESTRICT", "NO ACTION"])
def test_check_precedes_a_later_key_and_the_next_level(start_cluster, postgresql, rule):
    for server in (start_cluster(), postgresql):
        assert_script_results(server.connect(), f"""
CREATE TABLE users (id integer PRIMARY KEY)
CREATE TABLE messages (sender integer REFERENCES users ON DELETE {rule},
  receiver integer REFERENCES users ON DELETE CASCADE)
CREATE TABLE orders (id integer PRIMARY KEY, user_id integer REFERENCES users ON DELETE CASCADE)
CREATE TABLE items (order_id integer REFERENCES orders ON DELETE CASCADE,
  user_id integer REFERENCES users ON DELETE {rule})
INSERT INTO users SELECT generate_series(1, 6)
INSERT INTO messages VALUES (1, 1), (3, 2), (4, 3)
INSERT INTO orders VALUES (1, 5); INSERT INTO items VALUES (1, 5)
DELETE FROM users WHERE id = 1
-- expected: ERROR 23503
DELETE FROM users WHERE id <= 4
-- expected: ERROR 23503
DELETE FROM users WHERE id = 5
-- expected: ERROR 23503
DELETE FROM users WHERE id IN (2, 3, 4)
-- expected: DELETE 3
DROP TABLE users, messages, orders, items""")


@pytest.mark.xfail(strict=True, reason="K-11: a later parent's CASCADE precedes an earlier's check")
def test_check_precedes_the_action_of_a_later_parent(start_cluster, postgresql):
    for server in (postgresql, start_cluster()):
        assert_script_results(server.connect(), """
CREATE TABLE senders (id integer PRIMARY KEY)
CREATE TABLE letters (sender integer REFERENCES senders ON DELETE RESTRICT,
  receiver integer REFERENCES senders ON DELETE CASCADE)
INSERT INTO senders VALUES (1), (2); INSERT INTO letters VALUES (1, 2)
DELETE FROM senders
-- expected: ERROR 23503
DROP TABLE senders, letters""")


def draw_schema(generator, placement):
    """Only `orders` is a second parent, and its actions are of the next level."""
    def draw_reference(parent):
        timing = generator.choice(["", "", "", "DEFERRABLE", "DEFERRABLE INITIALLY DEFERRED"])
        return (f"integer REFERENCES {parent} ON DELETE {generator.choice(RULES)} "
                f"ON UPDATE {generator.choice(RULES)} {timing}")

    def draw_rows(column_count):
        keys = ["NULL", "NULL", *map(str, range(1, ROW_COUNT + 1))]
        return ", ".join(
            f"({1 + number % 2}, {number}, "
            f"{', '.join(generator.choices([generator.choice(keys)] * 9 + keys, k=column_count))})"
            for number in range(1, ROW_COUNT + 1))

    columns = "site integer NOT NULL, id integer PRIMARY KEY"
    return f"""
        DROP TABLE IF EXISTS users, orders, items;
        CREATE TABLE users ({columns}, note integer) {placement};
        CREATE TABLE orders ({columns}, buyer {draw_reference("users")}) {placement};
        CREATE TABLE items ({columns}, first {draw_reference("users")},
          second {draw_reference("users")}, third {draw_reference("users")},
          order_id {draw_reference("orders")}) {placement};
        INSERT INTO users VALUES {draw_rows(1)}; INSERT INTO orders VALUES {draw_rows(1)};
        INSERT INTO items VALUES {draw_rows(4)}"""


def run_and_roll_back(connection, statement):
    connection.execute("BEGIN")
    sqlstate = try_statement(connection, f"{statement}; SET CONSTRAINTS ALL IMMEDIATE")
    rows = sqlstate == SUCCESS and [connection.execute(f"TABLE {table} ORDER BY id").fetchall()
                                    for table in ("users", "orders", "items")]
    connection.execute("ROLLBACK")
    return sqlstate, rows


def test_generated_keys_have_the_results_of_postgresql(start_cluster, postgresql):
    """With several parents, PostgreSQL can also fail because of their physical order."""
    actual, expected = start_cluster(2, rtt_ms="1").connect(), postgresql.connect()
    sqlstate_counts = collections.Counter()
    for seed in range(int(os.environ.get("INTERLOCK_GENERATOR_COUNT", 25))):
        actual.execute(draw_schema(random.Random(seed), BY_SITE))
        expected.execute(draw_schema(random.Random(seed), ""))
        for write in ("DELETE FROM users", "UPDATE users SET id = id + 10"):
            for condition in [*(f"id = {key}" for key in range(1, ROW_COUNT + 1)), "id > 2"]:
                statement = f"{write} WHERE {condition}"
                expected_result = run_and_roll_back(expected, statement)
                sqlstate_counts[expected_result[0]] += 1
                if "=" in condition or expected_result[0] == SUCCESS:
                    actual_result = run_and_roll_back(actual, statement)
                    assert actual_result == expected_result, (seed, statement)
    expected.execute("DROP TABLE users, orders, items")
    assert min(sqlstate_counts[SUCCESS], sqlstate_counts["23503"]) >= 50
