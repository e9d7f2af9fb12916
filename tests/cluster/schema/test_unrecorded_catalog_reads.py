"""A transaction that has read the catalog before a migration must not see that migration's rows."""

import pytest

from support import SUCCESS, fetch_value, try_statement

SETUP = """
CREATE TABLE notes (id serial);
CREATE TABLE flags (id integer PRIMARY KEY, amount integer);
INSERT INTO flags VALUES (1, 0);
CREATE ROLE clerk;
CREATE FUNCTION get_owner() RETURNS text LANGUAGE sql SECURITY DEFINER
    AS 'SELECT current_user::text'"""


@pytest.mark.parametrize("statement, change", [
    ("SELECT pg_get_serial_sequence('notes', 'id')", "ALTER SEQUENCE notes_id_seq RENAME TO ids"),
    ("SELECT pg_relation_size('notes')", "DROP TABLE notes"),
    ("SELECT get_owner()", "ALTER FUNCTION get_owner OWNER TO clerk"),
    ("SELECT author FROM notes", "ALTER TABLE notes ADD author text"),
    ("SELECT nextval('tickets')", "CREATE SEQUENCE tickets"),
    ("SELECT nextval('notes_id_seq')", "ALTER SEQUENCE notes_id_seq RENAME TO ids"),
    ("SELECT has_table_privilege('clerk', 'notes', 'SELECT')", "GRANT SELECT ON notes TO clerk"),
    ("SELECT count(*) FROM interlock_table_sizes", "CREATE TABLE labels (id integer)"),
    ("EXPLAIN SELECT * FROM notes WHERE id = 1", "CREATE INDEX ON notes (id)"),
    ("SET LOCAL ROLE clerk; SELECT * FROM notes", "GRANT SELECT ON notes TO clerk"),
], ids=["serial_sequence", "size", "owner", "missing_column", "missing_sequence", "sequence_name",
        "privilege_function", "size_view", "explain", "missing_privilege"])
def test_transaction_does_not_see_half_of_a_migration(start_cluster, statement, change):
    cluster = start_cluster()
    user, migrator = cluster.connect(), cluster.connect()
    user.execute(SETUP)
    user.execute("BEGIN; SAVEPOINT before_read")
    if try_statement(user, statement) != SUCCESS:
        user.execute("ROLLBACK TO before_read")
    migrator.execute(f"{change}; UPDATE flags SET amount = 1 WHERE id = 1")
    query = "SELECT amount FROM flags"
    assert try_statement(user, query) == "40001" or fetch_value(user, query) == 0
