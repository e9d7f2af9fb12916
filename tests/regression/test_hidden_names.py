"""A transaction that used a name is ordered before one that creates an object which hides it."""

import pytest

from support import RETRYABLE_ABORTS, SUCCESS, fetch_value, start_call, try_statement, wait_until

SETUP = """
CREATE TABLE notes (id integer);
CREATE TABLE flags (id integer PRIMARY KEY, amount integer);
INSERT INTO flags VALUES (1, 0);
CREATE VIEW numbers AS SELECT 1 AS id;
CREATE TYPE mood AS ENUM ('calm');
CREATE FUNCTION get_number() RETURNS integer LANGUAGE sql AS 'SELECT 1'"""
INSERT = "INSERT INTO notes VALUES (1)"
RAISE_FLAG = "UPDATE public.flags SET amount = 1 WHERE id = 1"


def start_sessions(start_cluster, has_schema=True):
    cluster = start_cluster(2)
    user, creator = cluster.connect(1), cluster.connect(2)
    user.execute(SETUP + ("; CREATE SCHEMA tenant" if has_schema else ""))
    user.execute("SET search_path = tenant, public")
    creator.execute("SET lock_timeout = '100ms'")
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
    pytest.param(INSERT, "CREATE SCHEMA tenant; CREATE TABLE tenant.notes (id integer)",
                 marks=pytest.mark.xfail(strict=True, raises=AssertionError,
                                         reason="BUG-13: a new schema is not checked")),
], ids=["table", "view", "rename", "table_over_view", "routine", "type", "schema"])
def test_transaction_does_not_see_half_of_a_creation(start_cluster, statement, creation):
    _, user, creator = start_sessions(start_cluster, "CREATE SCHEMA" not in creation)
    user.execute(f"BEGIN; {statement}")
    assert try_statement(creator, f"{creation}; {RAISE_FLAG}") in (SUCCESS, *RETRYABLE_ABORTS)
    assert fetch_value(user, "SELECT amount FROM flags") == 0
    user.execute("COMMIT")
    creator.execute(f"RESET lock_timeout; {creation}")


def test_statement_uses_table_that_is_created_while_it_waits(start_cluster):
    cluster, user, creator = start_sessions(start_cluster)
    creator.execute(f"BEGIN; CREATE TABLE tenant.notes (id integer); {RAISE_FLAG}")
    user.execute("SET lock_timeout = '20s'")
    insertion = start_call(user.execute, "INSERT INTO notes SELECT amount FROM flags")
    observer = cluster.connect()
    assert wait_until(lambda: observer.execute("SELECT FROM pg_locks WHERE NOT granted").rowcount,
                      15)
    creator.execute("COMMIT")
    insertion.result()
    assert creator.execute("TABLE tenant.notes").fetchall() == [(1,)]


def test_other_names_and_own_changes_do_not_conflict(start_cluster):
    _, user, creator = start_sessions(start_cluster)
    creator.execute("RESET lock_timeout")
    user.execute(f"BEGIN; {INSERT}")
    creator.execute("CREATE TABLE tenant.drafts (id integer)")
    for statement in ("CREATE TABLE tenant.notes (id integer)", INSERT, "DROP TABLE notes", INSERT,
                      "COMMIT", "ALTER TABLE drafts RENAME TO notes", INSERT,
                      "ALTER TABLE notes RENAME TO drafts", INSERT,
                      "ALTER TABLE drafts RENAME TO notes",
                      "DROP SCHEMA tenant CASCADE; CREATE SCHEMA tenant", INSERT):
        user.execute(statement)
    assert fetch_value(user, "SELECT count(*) FROM public.notes") == 4
