"""What ALTER TABLE keeps when it changes a type or rewrites the table."""

import psycopg
import pytest

from support import BY_SITE, assert_script_results

DEFERRED_KEY = """
CREATE TABLE parents (id integer PRIMARY KEY)
CREATE TABLE children (parent integer)
INSERT INTO parents VALUES (1)
INSERT INTO children VALUES (1)
ALTER TABLE children ADD CONSTRAINT owner FOREIGN KEY (parent) REFERENCES parents
  DEFERRABLE INITIALLY DEFERRED NOT VALID
BEGIN"""

# PostgreSQL gives the same results.
SCRIPTS = {
    "columns_of_one_check_change_together": """
CREATE TABLE spans (low integer, high integer, CHECK (low < high))
INSERT INTO spans VALUES (1, 2)
ALTER TABLE spans ALTER low TYPE text, ALTER high TYPE text
INSERT INTO spans VALUES ('9', '10')
-- expected: ERROR 23514
""",
    "rewrite_keeps_foreign_key_of_generated_column": """
CREATE TABLE parents (id integer PRIMARY KEY)
INSERT INTO parents VALUES (2), (4)
CREATE TABLE children (id integer PRIMARY KEY, half integer)
INSERT INTO children VALUES (1, 1)
ALTER TABLE children ADD parent integer GENERATED ALWAYS AS (half * 3) STORED REFERENCES parents
-- expected: ERROR 23503
ALTER TABLE children ADD parent integer GENERATED ALWAYS AS (half * 2) STORED REFERENCES parents
COMMENT ON CONSTRAINT children_parent_fkey ON children IS 'kept'
ALTER TABLE children ALTER id TYPE text
SELECT obj_description(oid) FROM pg_constraint WHERE conname = 'children_parent_fkey'
-- expected: kept
INSERT INTO children VALUES ('b', 2)
INSERT INTO children VALUES ('c', 3)
-- expected: ERROR 23503
DELETE FROM parents WHERE id = 2
-- expected: ERROR 23503
""",
    "widening_validates_check": """
CREATE TABLE tags (code integer CHECK (length(to_hex(code)) <= 8))
INSERT INTO tags VALUES (-1)
ALTER TABLE tags ALTER code TYPE bigint
-- expected: ERROR 23514
""",
    "widening_rebuilds_global_key_and_predicate": f"""
CREATE TABLE tags (site integer NOT NULL, code integer, name text) {BY_SITE}
CREATE UNIQUE INDEX ON tags (to_hex(code))
CREATE UNIQUE INDEX ON tags (name) WHERE length(to_hex(code)) > 8
INSERT INTO tags VALUES (1, -1, 'a')
ALTER TABLE tags ALTER code TYPE bigint
INSERT INTO tags VALUES (2, -1, 'b')
-- expected: ERROR 23505
INSERT INTO tags VALUES (2, -2, 'a')
-- expected: ERROR 23505
DELETE FROM tags
INSERT INTO tags VALUES (2, -1, 'a')
""",
    "rebuilt_global_key_keeps_its_literals": f"""
CREATE TABLE tags (site integer NOT NULL, code integer, at timestamptz) {BY_SITE}
CREATE UNIQUE INDEX ON tags (to_hex(code)) WHERE tags.at > '2030-01-01'
INSERT INTO tags VALUES (1, 1, '2030-01-01 01:00')
ALTER TABLE tags RENAME TO labels
SET TimeZone = 'America/New_York'
ALTER TABLE labels ALTER code TYPE bigint
INSERT INTO labels VALUES (2, 1, '2031-01-01')
-- expected: ERROR 23505
""",
    "index_stays_an_arbiter": """
CREATE TABLE users (email varchar(20), score integer, state varchar(5))
CREATE UNIQUE INDEX ON users (lower(email)) WHERE score > 0.5 AND state IN ('a', 'b')
INSERT INTO users VALUES ('x', 1, 'a')
ALTER TABLE users ALTER email TYPE varchar(40), ALTER score TYPE bigint
INSERT INTO users VALUES ('X', 1, 'a')
  ON CONFLICT (lower(email)) WHERE score > 0.5 AND state IN ('a', 'b') DO NOTHING
-- expected: INSERT 0 0
""",
    "check_follows_renamed_table_and_type": """
CREATE TYPE state AS ENUM ('open', 'paid')
CREATE TABLE bills (name text, amount integer,
  CHECK (bills.amount > 0 OR trim(name)::state = 'open'))
ALTER TABLE bills RENAME TO invoices
ALTER TYPE state RENAME TO status
ALTER TABLE invoices ALTER amount TYPE numeric
INSERT INTO invoices VALUES ('open', 0)
INSERT INTO invoices VALUES ('paid', 0)
-- expected: ERROR 23514
""",
    "concat_follows_new_types": """
CREATE TABLE codes (flag boolean, code char(2), CHECK (length(concat(flag, code)) < 7))
ALTER TABLE codes ALTER flag TYPE integer USING flag::integer, ALTER code TYPE char(4)
INSERT INTO codes VALUES (10, 'a')
INSERT INTO codes VALUES (100, 'a')
-- expected: ERROR 23514
""",
    "invalid_dependents_are_refused": """
CREATE TABLE flags (flag boolean CHECK (flag), document text UNIQUE)
ALTER TABLE flags ALTER flag TYPE integer USING 1
-- expected: ERROR 42804
ALTER TABLE flags ALTER document TYPE json USING document::json
-- expected: ERROR 42704
""",
    "default_is_converted_from_its_literal": """
CREATE TABLE rates (rate numeric(5, 1) DEFAULT 1.25, code text DEFAULT 7)
ALTER TABLE rates ALTER rate TYPE numeric(5, 2), ALTER code TYPE integer USING code::integer
INSERT INTO rates DEFAULT VALUES RETURNING *
-- expected: 1.25 | 7
""",
    "declared_not_null_outlives_domain": """
CREATE DOMAIN quantity AS integer NOT NULL
CREATE TABLE items (a quantity NOT NULL, b quantity PRIMARY KEY, c quantity, d quantity NOT NULL)
ALTER TABLE items ALTER c SET NOT NULL, ALTER d DROP NOT NULL
ALTER TABLE items ALTER a TYPE int, ALTER b TYPE int, ALTER c TYPE int, ALTER d TYPE int
SELECT attnotnull FROM pg_attribute WHERE attrelid = 'items'::regclass AND attnum > 0
  ORDER BY attnum
-- expected: t / t / t / f
""",
    "trigger_condition_follows_whole_rows": """
CREATE TABLE items (name text, old_code integer, revision integer DEFAULT 0)
CREATE FUNCTION revise() RETURNS trigger LANGUAGE plpgsql
  AS 'BEGIN NEW.revision = NEW.revision + 1; RETURN NEW; END'
CREATE TRIGGER a BEFORE UPDATE ON items FOR EACH ROW
  WHEN (to_jsonb(OLD) - 'name' <> to_jsonb(NEW) - 'name') EXECUTE FUNCTION revise()
CREATE TRIGGER b BEFORE UPDATE ON items FOR EACH ROW
  WHEN (OLD.* IS DISTINCT FROM NEW.*) EXECUTE FUNCTION revise()
INSERT INTO items VALUES ('a')
ALTER TABLE items ADD code integer, DROP old_code, ALTER name TYPE char(3)
UPDATE items SET code = 1 RETURNING revision
-- expected: 2
UPDATE items SET name = 'b' RETURNING revision
-- expected: 3
ALTER TABLE items RENAME name TO title
UPDATE items SET title = 'c' RETURNING revision
-- expected: 5
""",
    "view_depends_on_its_grouping_key": """
CREATE TABLE items (id integer PRIMARY KEY, name text)
CREATE VIEW totals AS SELECT name, count(*) FROM items GROUP BY id
ALTER TABLE items ADD number serial
ALTER TABLE items DROP CONSTRAINT items_pkey
-- expected: ERROR 2BP01
ALTER TABLE items DROP CONSTRAINT items_pkey CASCADE
TABLE totals
-- expected: ERROR 42P01
""",
    "expressions_depend_on_their_enums": """
CREATE TYPE state AS ENUM ('open')
CREATE DOMAIN label AS text CHECK (VALUE::state = 'open')
CREATE TABLE items (a text CHECK (a::state = 'open'), b label, c text DEFAULT lower('OPEN')::state)
DROP TYPE state
-- expected: ERROR 2BP01
DROP TYPE state CASCADE
INSERT INTO items VALUES ('x', 'y') RETURNING c
-- expected: NULL
""",
    "quoted_default_is_not_rounded": """
CREATE TABLE rates (rate numeric(5, 1) DEFAULT '1.26', day date DEFAULT '2030-01-01 10:00',
  hour date DEFAULT '2030-01-01 10:00'::timestamp, at timestamptz(0) DEFAULT '2030-01-01')
SET TimeZone = 'Asia/Tokyo'
ALTER TABLE rates ALTER rate TYPE numeric(6, 3), ALTER day TYPE timestamp,
  ALTER hour TYPE timestamp, ALTER at TYPE timestamptz
INSERT INTO rates DEFAULT VALUES RETURNING rate, day::time, hour::time, at::time
-- expected: 1.260 | 00:00:00 | 10:00:00 | 09:00:00
""",
    "routine_follows_renamed_arbiter": """
CREATE TABLE items (id integer PRIMARY KEY)
CREATE FUNCTION add_item() RETURNS integer BEGIN ATOMIC
  INSERT INTO items VALUES (1) ON CONFLICT ON CONSTRAINT items_pkey DO NOTHING RETURNING id; END
ALTER TABLE items RENAME CONSTRAINT items_pkey TO "Item key"
ALTER INDEX "Item key" RENAME TO item_key
SELECT add_item()
-- expected: 1
""",
    "added_columns_get_their_first_default": """
CREATE TABLE items (id integer)
INSERT INTO items VALUES (1)
ALTER TABLE items ADD a integer, ALTER a SET DEFAULT 1, ADD b serial, ALTER b SET DEFAULT 9,
  ADD c boolean DEFAULT random() < 2, ALTER c SET DEFAULT false, DROP id
SELECT * FROM items
-- expected: NULL | 1 | t
INSERT INTO items DEFAULT VALUES RETURNING *
-- expected: 1 | 9 | f
""",
    "unvalidated_check_applies_after_rewrite": """
CREATE TABLE payments (amount integer)
INSERT INTO payments VALUES (-1)
ALTER TABLE payments ADD CONSTRAINT positive CHECK (amount > 0) NOT VALID
ALTER TABLE payments ALTER amount TYPE numeric
INSERT INTO payments VALUES (-1)
-- expected: ERROR 23514
ALTER TABLE payments ALTER amount TYPE integer, VALIDATE CONSTRAINT positive
-- expected: ERROR 23514
""",
    "pending_check_stops_conversion_of_parent": DEFERRED_KEY + """
UPDATE parents SET id = 2
ALTER TABLE parents ALTER id TYPE bigint USING id + 1
-- expected: ERROR 55006
""",
    "pending_check_stops_dropping_its_key": DEFERRED_KEY + """
INSERT INTO children VALUES (5)
SAVEPOINT inserted
ALTER TABLE children DROP CONSTRAINT owner
-- expected: ERROR 55006
ROLLBACK TO inserted
ALTER TABLE children DROP parent
-- expected: ERROR 55006
""",
    "pending_check_returns_with_its_savepoint": DEFERRED_KEY + """
INSERT INTO children VALUES (5)
SAVEPOINT inserted
INSERT INTO parents VALUES (5)
SET CONSTRAINTS ALL IMMEDIATE
ALTER TABLE children ALTER parent TYPE bigint USING parent + 1
ROLLBACK TO inserted
COMMIT
-- expected: ERROR 23503
""",
}


@pytest.mark.parametrize("name", SCRIPTS)
def test_script_has_results_of_postgresql(start_cluster, postgresql, table_name, name):
    with psycopg.connect(**postgresql.get_connection_parameters(),
                         autocommit=True) as reference:
        reference.execute(f"CREATE SCHEMA {table_name}; SET search_path = {table_name}")
        assert_script_results(reference, SCRIPTS[name].replace(BY_SITE, ""))
        reference.execute(f"ROLLBACK; DROP SCHEMA {table_name} CASCADE")
    assert_script_results(start_cluster(2).connect(), SCRIPTS[name])


def test_site_column_keeps_its_properties(start_cluster):
    assert_script_results(start_cluster(2).connect(), f"""
CREATE SEQUENCE numbers
CREATE TABLE events (site integer NOT NULL, id integer UNIQUE, other integer) {BY_SITE}
ALTER TABLE events ALTER site DROP NOT NULL
-- expected: ERROR 42P16
ALTER TABLE events ALTER site TYPE text
-- expected: ERROR 42P16
ALTER TABLE events ALTER site TYPE integer[] USING ARRAY[site]
-- expected: ERROR 42P16
ALTER TABLE events ALTER site ADD GENERATED ALWAYS AS IDENTITY
-- expected: ERROR 42P16
ALTER TABLE events ALTER site SET DEFAULT nextval('numbers')
-- expected: ERROR 42P16
INSERT INTO events VALUES (1, 1, 2), (2, 2, 1)
ALTER TABLE events ALTER site TYPE bigint USING NULL
-- expected: ERROR 23502
ALTER TABLE events ALTER site TYPE smallint USING 3 - site
SELECT site FROM events WHERE id = 1
-- expected: 2
ALTER TABLE events SET (site_column = 'other'), ALTER site DROP NOT NULL
ALTER TABLE events RESET (site_column)
ALTER TABLE events ALTER other DROP NOT NULL
ALTER TABLE events SET (site_column = 'other')
INSERT INTO events VALUES (1, 3, NULL)
-- expected: ERROR 23502
""")
