"""Writes whose rounds must not grow with their rows, or they would reach the deadline on a WAN."""

import pytest

from support import BY_SITE, assert_script_results

SCHEMA = f"""
CREATE TABLE users (site integer NOT NULL, id integer PRIMARY KEY, email text UNIQUE, n integer)
  {BY_SITE}
CREATE TABLE history (user_id integer REFERENCES users, n integer)
INSERT INTO users SELECT k % 3 + 1, k, 'e' || k, 0 FROM generate_series(1, 100, 2) k
"""
UPSERT = ("INSERT INTO users SELECT k % 3 + 1, k, 'e' || k, 1 FROM generate_series(1, 100) k "
          "ON CONFLICT (email) DO UPDATE SET n = 1")


def connect_with_trigger(start_cluster, body):
    connection = start_cluster(3).connect()
    assert_script_results(connection, SCHEMA + f"""
CREATE FUNCTION run_trigger() RETURNS trigger LANGUAGE plpgsql
  AS $$ DECLARE saved users; BEGIN {body}; RETURN NEW; END $$
CREATE TRIGGER run_trigger BEFORE UPDATE ON users FOR EACH ROW EXECUTE FUNCTION run_trigger()
""")
    return connection


@pytest.mark.parametrize("body, statement", [
    ("NEW.email = lower(NEW.email)", UPSERT),
    ("NULL", UPSERT + ", email = coalesce(excluded.email, users.email)"),
    ("INSERT INTO history VALUES (OLD.id, OLD.n)", "UPDATE users SET n = 1"),
], ids=["normalized_key", "assigned_key", "history"])
def test_write_takes_few_rounds(start_cluster, body, statement):
    connection = connect_with_trigger(start_cluster, body)
    plan = [line for line, in connection.execute("EXPLAIN ANALYZE " + statement)]
    assert 0 < sum(line.startswith("Round") for line in plan) < 8
    assert connection.execute("SELECT DISTINCT n FROM users").fetchall() == [(1,)]


@pytest.mark.parametrize("site", [1, 2], ids=["other_site", "same_site"])
def test_upsert_finds_key_that_it_has_assigned(start_cluster, site):
    assert_script_results(connect_with_trigger(start_cluster, "NEW.email = 'new'"), f"""
INSERT INTO users VALUES (2, 1, 'e1'), ({site}, 2, 'new') ON CONFLICT (email) DO UPDATE SET n = 1
-- expected: ERROR 21000
INSERT INTO users VALUES ({site}, 2, 'new'), (2, 1, 'e1') ON CONFLICT (email) DO UPDATE SET n = 1
-- expected: ERROR 23505
""")


@pytest.mark.parametrize("body, expected", [
    ("NEW.site = 3", "3 | 1 | e1 | 1"),
    ("RETURN OLD", "2 | 1 | e1 | 0"),
    ("OLD.id = 2; RETURN OLD", "2 | 2 | e1 | 0"),
    ("SELECT max(id) + 1 INTO NEW.id FROM users", "2 | 100 | e1 | 1"),
    ("saved.site = NEW.site; saved.id = NEW.id; RETURN saved", "2 | 1 | NULL | NULL"),
], ids=["assignment", "old", "assigned_old", "query", "variable"])
def test_called_trigger_changes_unassigned_columns(start_cluster, body, expected):
    connection = connect_with_trigger(start_cluster, f"IF NEW.n = 1 THEN {body}; END IF")
    assert_script_results(
        connection, f"UPDATE users SET n = 1 WHERE id = 1 RETURNING *\n-- expected: {expected}")
