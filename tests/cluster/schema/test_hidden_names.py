"""A transaction that used a name is ordered before one that creates an object which hides it."""

import pytest

from local_cluster import poll_until
from support import create_counters, fetch_value, start_call, try_statement

SETUP = """
CREATE TABLE notes (id integer);
CREATE TABLE flags (id integer PRIMARY KEY, amount integer);
INSERT INTO flags VALUES (1, 0);
CREATE VIEW numbers AS SELECT 1 AS id;
CREATE TYPE mood AS ENUM ('calm');
CREATE FUNCTION add_note() RETURNS void LANGUAGE plpgsql SET search_path = branch, public
    AS 'BEGIN INSERT INTO notes VALUES (1); END';
CREATE FUNCTION get_number() RETURNS integer LANGUAGE sql AS 'SELECT 1'"""
INSERT = "INSERT INTO notes VALUES (1)"
RAISE_FLAG = "UPDATE public.flags SET amount = 1 WHERE id = 1"


def start_sessions(start_cluster, has_schema=True):
    cluster = start_cluster(2)
    user, creator = cluster.connect(1), cluster.connect(2)
    user.execute(SETUP + ("; CREATE SCHEMA tenant" if has_schema else ""))
    user.execute("SET search_path = tenant, public")
    return cluster, user, creator


@pytest.mark.parametrize("statement, creation", [
    (INSERT, "CREATE TABLE tenant.notes (id integer)"),
    (INSERT, "CREATE VIEW tenant.notes AS SELECT 1 AS id"),
    (INSERT, "CREATE TABLE tenant.drafts (id integer); ALTER TABLE tenant.drafts RENAME TO notes"),
    ("INSERT INTO public.notes TABLE numbers", "CREATE TABLE tenant.numbers (id integer)"),
    ("INSERT INTO public.notes VALUES (get_number())",
     "CREATE FUNCTION tenant.get_number() RETURNS integer LANGUAGE sql AS 'SELECT 2'"),
    ("INSERT INTO public.notes VALUES (length('calm'::mood::text))",
     "CREATE TYPE tenant.mood AS ENUM ('glad')"),
    (INSERT, "CREATE SCHEMA tenant; CREATE TABLE tenant.notes (id integer)"),
    ("SELECT add_note()", "CREATE SCHEMA branch; CREATE TABLE branch.notes (id integer)"),
    (INSERT, "CREATE SEQUENCE tenant.notes"),
    (INSERT, "CREATE TABLE tenant.drafts (id integer); CREATE INDEX notes ON tenant.drafts (id)"),
], ids=["table", "view", "rename", "table_over_view", "routine", "type", "schema",
        "schema_of_routine", "sequence", "index"])
def test_transaction_does_not_see_half_of_a_creation(start_cluster, statement, creation):
    _, user, creator = start_sessions(start_cluster, "CREATE SCHEMA tenant" not in creation)
    user.execute(f"BEGIN; {statement}")
    creator.execute(f"{creation}; {RAISE_FLAG}")
    assert try_statement(user, "SELECT amount FROM flags") == "40001"


@pytest.mark.parametrize("grant", [
    "GRANT USAGE ON SCHEMA tenant TO clerk", "GRANT staff TO clerk",
    "GRANT USAGE ON SCHEMA branch TO clerk; CREATE TABLE branch.notes (id integer)"])
def test_transaction_does_not_see_half_of_a_grant(start_cluster, grant):
    cluster, user, creator = start_sessions(start_cluster)
    schema = "branch" if "branch" in grant else "tenant"
    user.execute("CREATE USER clerk PASSWORD 'secret'; CREATE ROLE staff; CREATE SCHEMA branch; "
                 "GRANT ALL ON notes, flags TO clerk; GRANT USAGE ON SCHEMA tenant TO staff; "
                 "CREATE TABLE tenant.notes (id integer)")
    clerk = cluster.connect(1, user="clerk", password="secret")
    clerk.execute(f"SET search_path = {schema}, public")
    clerk.execute(f"BEGIN; {INSERT}")
    creator.execute(f"{grant}; {RAISE_FLAG}")
    assert try_statement(clerk, "SELECT amount FROM flags") == "40001"


def make_role_schema_creation(connection):
    schema = fetch_value(connection, "SELECT quote_ident(current_user)")
    return f"CREATE SCHEMA {schema}; CREATE TABLE {schema}.notes (id integer); {RAISE_FLAG}"


def test_new_schema_of_the_user_aborts_a_later_batch(start_cluster):
    _, user, creator = start_sessions(start_cluster)
    user.execute("RESET search_path")
    user.execute(f"BEGIN; {INSERT}")
    creator.execute(make_role_schema_creation(creator))
    assert try_statement(user, "SELECT amount FROM flags") == "40001"


@pytest.mark.parametrize("has_default_path", [False, True], ids=["table", "role_schema"])
def test_statement_uses_table_that_is_created_while_it_waits(start_cluster, has_default_path):
    cluster, user, creator = start_sessions(start_cluster)
    creation = f"CREATE TABLE tenant.notes (id integer); {RAISE_FLAG}"
    if has_default_path:
        user.execute("RESET search_path")
        creation = make_role_schema_creation(creator)
    creator.execute(f"BEGIN; {creation}")
    user.execute("SET lock_timeout = '20s'")
    insertion = start_call(user.execute, "INSERT INTO notes SELECT amount FROM flags")
    observer = cluster.connect()
    assert poll_until(lambda: observer.execute("SELECT FROM pg_locks WHERE NOT granted").rowcount,
                      15)
    creator.execute("COMMIT")
    insertion.result()
    assert user.execute("TABLE notes").fetchall() == [(1,)]


def test_other_names_and_own_changes_do_not_conflict(start_cluster):
    _, user, creator = start_sessions(start_cluster)
    user.execute(f"BEGIN; {INSERT}")
    creator.execute("CREATE TABLE tenant.drafts (id integer)")
    for statement in ("CREATE TABLE tenant.notes (id integer)", INSERT, "DROP TABLE notes", INSERT,
                      "COMMIT", "ALTER TABLE drafts RENAME TO notes", INSERT,
                      "ALTER TABLE notes RENAME TO drafts", INSERT,
                      "ALTER TABLE drafts RENAME TO notes",
                      "DROP SCHEMA tenant CASCADE; CREATE SCHEMA tenant", INSERT):
        user.execute(statement)
    assert fetch_value(user, "SELECT count(*) FROM public.notes") == 4


def test_name_is_usable_after_the_relation_that_hid_it_is_gone(start_cluster):
    _, user, _ = start_sessions(start_cluster)
    user.execute("CREATE TABLE tenant.drafts AS SELECT 1 AS id FROM generate_series(1, 2)")
    assert try_statement(user, "CREATE UNIQUE INDEX notes ON drafts (id)") == "23505"
    user.execute(INSERT)
    for statement in ("CREATE SEQUENCE notes", "DROP SEQUENCE notes", INSERT,
                      "CREATE INDEX notes ON drafts (id)", "DROP TABLE drafts", INSERT):
        user.execute(statement)
    assert fetch_value(user, "SELECT count(*) FROM public.notes") == 3


@pytest.mark.parametrize("table", ["public.counters", "counters"],
                         ids=["qualified", "later_schema"])
def test_read_of_locked_remote_row_takes_no_round_trip(start_cluster, table):
    connection = start_cluster(2).connect(1)
    create_counters(connection, 2, 1)
    connection.execute("CREATE SCHEMA tenant; SET search_path = tenant, public")
    query = f"SELECT amount FROM {table} WHERE site = 2 AND id = 1 FOR UPDATE"
    for statement in ("BEGIN", query, query.replace("amount", "amount AS repeated"), "COMMIT"):
        connection.execute(statement)
    assert fetch_value(connection, "SELECT round_trips FROM pg_stat_statements "
                       "WHERE query LIKE 'SELECT amount AS repeated%'") == 0
