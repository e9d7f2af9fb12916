"""Rows that a cursor has not fetched, and code that does not run, change no result."""

import pytest

from support import SUCCESS, assert_script_results, fetch_value, try_statement

with_control = pytest.mark.parametrize("is_control", [False, True], ids=["trigger", "control"])


@with_control
def test_cursor_with_side_effect_locks_only_the_rows_that_it_reads(start_cluster, is_control):
    cluster = start_cluster()
    reader, writer = cluster.connect(), cluster.connect()
    reader.execute("CREATE TABLE slots (id int PRIMARY KEY, price int); CREATE SEQUENCE numbers; "
                   "INSERT INTO slots SELECT n, n FROM generate_series(1, 1000) n; "
                   "CREATE TABLE orders (id int PRIMARY KEY, slot int)")
    reader.execute("BEGIN; INSERT INTO orders VALUES (1, 7)")
    number = "1" if is_control else "nextval('numbers')"
    reader.execute("DECLARE c CURSOR FOR SELECT (SELECT price FROM slots WHERE id = slot), "
                   f"{number} FROM orders WHERE id = 1")
    assert fetch_value(reader, "FETCH c") == 7
    assert try_statement(writer, "UPDATE slots SET price = 0 WHERE id = 900") == SUCCESS


@with_control
def test_cursor_over_sql_function_does_not_see_later_write(start_cluster, is_control):
    assert_script_results(start_cluster().connect(), f"""
CREATE TABLE accounts (id int PRIMARY KEY, balance int); CREATE SEQUENCE numbers
INSERT INTO accounts VALUES (1, 50), (2, 50)
CREATE FUNCTION list_balances() RETURNS SETOF int LANGUAGE sql AS $$
  SELECT {"1" if is_control else "nextval('numbers')"};
  SELECT balance FROM accounts WHERE id = 1 UNION ALL
  SELECT (SELECT balance FROM accounts WHERE id = n) FROM generate_series(2, 2) n $$
BEGIN; DECLARE c CURSOR FOR SELECT * FROM list_balances(); FETCH c
-- expected: 50
UPDATE accounts SET balance = 0
FETCH c
-- expected: 50
""")


@with_control
def test_branch_that_is_not_taken_changes_no_search_path(start_cluster, is_control):
    setting = "application.schema" if is_control else "search_path"
    assert_script_results(start_cluster().connect(), f"""
CREATE SCHEMA archive; CREATE TABLE archive.log (id int); CREATE TABLE log (id int)
CREATE TABLE orders (id int)
CREATE FUNCTION log_order() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
  IF NEW.id < 0 THEN PERFORM set_config('{setting}', 'archive', true); END IF;
  INSERT INTO log VALUES (NEW.id); RETURN NEW; END $$
CREATE TRIGGER log_order AFTER INSERT ON orders FOR EACH ROW EXECUTE FUNCTION log_order()
INSERT INTO orders VALUES (5)
""")


@with_control
def test_qualified_names_need_no_search_path(start_cluster, is_control):
    assert_script_results(start_cluster().connect(), f"""
CREATE SCHEMA north; CREATE TABLE log (id bigint); CREATE SEQUENCE numbers
CREATE FUNCTION log_call(path text) RETURNS void LANGUAGE plpgsql SET search_path = public AS $$
  BEGIN INSERT INTO public.log VALUES (0); PERFORM set_config('search_path', path, true);
  INSERT INTO public.log VALUES ({"1" if is_control else "nextval('public.numbers')"}); END $$
SELECT log_call('north')
""")


@with_control
def test_cursor_with_side_effect_skips_unreached_rows(start_cluster, is_control):
    assert_script_results(start_cluster().connect(), f"""
CREATE TABLE slots (id int PRIMARY KEY, size int); INSERT INTO slots VALUES (1, 10), (2, 0)
CREATE TABLE orders (slot int); INSERT INTO orders VALUES (1); CREATE SEQUENCE numbers
BEGIN; DECLARE c CURSOR FOR SELECT {"1" if is_control else "nextval('numbers')"},
  CASE WHEN slot = 5 THEN (SELECT sum(100 / size) FROM slots) END FROM orders; FETCH c
-- expected: 1 | NULL
""")


@with_control
def test_cursor_over_system_table_does_not_see_later_table(start_cluster, is_control):
    assert_script_results(start_cluster().connect(), f"""
CREATE SEQUENCE numbers
BEGIN; DECLARE c CURSOR FOR SELECT {"1" if is_control else "nextval('numbers')"}
  FROM pg_class WHERE relname = 'orders'
CREATE TABLE orders (id int)
FETCH c
-- expected: no rows
""")


@with_control
def test_null_conjunct_guards_index_and_trigger_conditions(start_cluster, is_control):
    kind = "'text'" if is_control else "NULL"
    assert_script_results(start_cluster().connect(), f"""
CREATE TABLE indexed (kind text, value text); CREATE TABLE triggered (kind text, value text)
CREATE INDEX ON indexed (value) WHERE kind = 'number' AND value::int > 0
INSERT INTO indexed VALUES ({kind}, 'x')
CREATE FUNCTION keep_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END'
CREATE TRIGGER keep_row AFTER INSERT ON triggered FOR EACH ROW
  WHEN (NEW.kind = 'number' AND NEW.value::int > 0) EXECUTE FUNCTION keep_row()
INSERT INTO triggered VALUES ({kind}, 'x')
""")


@pytest.mark.parametrize("skipped_change", [
    "FOR n IN 1..0 LOOP {} END LOOP;", "BEGIN NULL; EXCEPTION WHEN others THEN {} END;",
    "IF true THEN NULL; ELSE {} END IF;", "IF false THEN {} ELSE DELETE FROM log; END IF;"])
def test_skipped_statements_change_no_search_path(start_cluster, skipped_change):
    statement = skipped_change.format("PERFORM set_config('search_path', 'archive', true);")
    assert_script_results(start_cluster().connect(), f"""
CREATE SCHEMA archive; CREATE TABLE archive.log (id int); CREATE TABLE log (id int)
DO $$ BEGIN INSERT INTO log VALUES (1); {statement} INSERT INTO log VALUES (2); END $$
SELECT max(id) FROM log
-- expected: 2
""")


def test_null_conjunct_guards_predicate_of_global_key(start_cluster):
    assert_script_results(start_cluster().connect(), """
CREATE TABLE items (site int, id int, kind text, value text, PRIMARY KEY (site, id))
  WITH (site_column = 'site')
INSERT INTO items VALUES (1, 1, NULL, 'x'), (1, 2, 'number', '5')
CREATE UNIQUE INDEX ON items (value) WHERE kind = 'number' AND value::int > 0
INSERT INTO items VALUES (1, 3, NULL, 'x')
INSERT INTO items VALUES (1, 4, 'number', '5')
-- expected: ERROR 23505
""")
