"""A user with few privileges gets PostgreSQL's outcome for each kind of statement."""

import psycopg
import pytest

SETUP = """
CREATE USER matrix_clerk; CREATE USER matrix_other;
CREATE SCHEMA closed; CREATE SCHEMA own AUTHORIZATION matrix_clerk;
CREATE TABLE closed.items (id serial PRIMARY KEY); CREATE SEQUENCE closed.numbers;
CREATE TABLE closed.mine (id int); ALTER TABLE closed.mine OWNER TO matrix_clerk;
CREATE TYPE closed.kind AS ENUM ('a'); CREATE FUNCTION closed.one() RETURNS int RETURN 1;
CREATE FUNCTION closed.touch() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';
GRANT ALL ON closed.items, closed.numbers TO matrix_clerk;
CREATE TABLE items (id bigint DEFAULT nextval('closed.numbers'),
                    code text DEFAULT 'N' || nextval('closed.numbers'));
CREATE TRIGGER touch BEFORE INSERT ON items FOR EACH ROW EXECUTE FUNCTION closed.touch();
CREATE FUNCTION count_closed() RETURNS bigint RETURN (SELECT count(*) FROM closed.items);
CREATE FUNCTION count_by_name() RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM closed.items';
CREATE TABLE cards (id int UNIQUE, number text PRIMARY KEY CHECK (id > 0));
CREATE INDEX cards_index ON cards (id);
CREATE TRIGGER touch BEFORE INSERT ON cards FOR EACH ROW EXECUTE FUNCTION closed.touch();
CREATE TABLE payments (number text REFERENCES cards);
INSERT INTO cards VALUES (1, 'SECRET'), (2, 'other'); INSERT INTO payments VALUES ('SECRET');
CREATE SEQUENCE usable; CREATE SEQUENCE private; GRANT USAGE ON usable TO matrix_clerk;
CREATE VIEW last_private AS SELECT last_value FROM private;
CREATE VIEW card_view AS TABLE cards; CREATE TABLE events (id int);
CREATE FUNCTION forbidden() RETURNS int IMMUTABLE RETURN 1;
CREATE PROCEDURE run_forbidden() LANGUAGE sql AS 'SELECT 1';
REVOKE ALL ON ROUTINE forbidden, run_forbidden FROM PUBLIC;
CREATE TYPE mood AS ENUM ('a'); CREATE DOMAIN weight AS int;
GRANT SELECT, INSERT ON items, payments, last_private TO matrix_clerk;
GRANT SELECT (id), UPDATE (id), DELETE ON cards TO matrix_clerk;
GRANT INSERT ON events TO matrix_clerk;
SET LOCAL SESSION AUTHORIZATION matrix_clerk;
CREATE TYPE own.state AS ENUM ('a'); CREATE TABLE own.base (id int PRIMARY KEY, note text);
INSERT INTO own.base VALUES (1); CREATE FUNCTION own.two() RETURNS int RETURN 2;
RESET SESSION AUTHORIZATION;
CREATE TABLE dependent (state own.state, id int REFERENCES own.base);
CREATE VIEW dependent_view AS SELECT id, note, own.two() FROM own.base;
"""

STATEMENTS = """
SELECT * FROM closed.items
SELECT closed.one()
SELECT 'a'::closed.kind
SELECT nextval('closed.numbers')
SELECT * FROM closed.numbers
SELECT count_closed()
SELECT count_by_name()
INSERT INTO items DEFAULT VALUES
SET LOCAL search_path = closed, public; SELECT code FROM items
DO 'BEGIN IF false THEN DELETE FROM closed.items; END IF; END'
LOCK closed.items
DROP TABLE closed.mine
ALTER TABLE closed.mine ADD note text
COMMENT ON TABLE closed.mine IS ''
GRANT SELECT ON closed.mine TO matrix_other
CREATE VIEW own.v AS TABLE closed.items
CREATE VIEW own.v AS SELECT closed.one()
CREATE VIEW own.v AS SELECT nextval('closed.numbers')
CREATE VIEW own.v AS SELECT nextval('closed.' || 'numbers'); TABLE own.v
CREATE VIEW own.v AS TABLE cards; TABLE own.v
CREATE VIEW own.v AS SELECT * FROM private; TABLE own.v
CREATE FUNCTION own.f() RETURNS int RETURN closed.one()
CREATE FUNCTION own.f() RETURNS int SET search_path = closed RETURN one()
CREATE TABLE own.t (id int REFERENCES closed.items)
CREATE TABLE own.t (id int REFERENCES cards (id))
CREATE TABLE own.t (id int DEFAULT nextval('closed.numbers'))
CREATE TABLE own.t (id int DEFAULT nextval('private')); INSERT INTO own.t DEFAULT VALUES
CREATE TABLE own.t (kind closed.kind)
CREATE TABLE own.t AS TABLE cards
CREATE TRIGGER t BEFORE INSERT ON own.base FOR EACH ROW EXECUTE FUNCTION closed.touch()
CREATE TABLE t ()
CREATE SCHEMA s
CREATE INDEX ON cards (id)
CREATE SEQUENCE own.s OWNED BY own.base.id
CREATE OR REPLACE VIEW card_view AS TABLE cards
CREATE OR REPLACE FUNCTION forbidden() RETURNS int RETURN 2
CREATE ROLE r
SELECT last_value FROM usable
TABLE last_private
SELECT last_value FROM pg_sequences
SELECT setval('usable', 1)
TABLE card_view
SELECT id FROM cards ORDER BY number
SELECT id FROM cards NATURAL JOIN payments
SELECT to_jsonb(cards) FROM cards
SELECT FROM items FOR SHARE
EXPLAIN TABLE cards
DECLARE c CURSOR FOR TABLE cards
CALL run_forbidden()
PREPARE p (int) AS SELECT $1; EXECUTE p(forbidden())
UPDATE cards SET id = 3 RETURNING number
UPDATE cards SET id = -id
UPDATE cards SET id = 2 WHERE id = 1
DELETE FROM cards
DELETE FROM cards WHERE number = ''
DO $$ DECLARE d text; BEGIN DELETE FROM cards; EXCEPTION WHEN OTHERS THEN \
GET STACKED DIAGNOSTICS d = PG_EXCEPTION_DETAIL; RAISE 'detail: %', d; END $$
INSERT INTO payments VALUES ('SECRET 2')
INSERT INTO events VALUES (1) RETURNING id
TRUNCATE events
TRUNCATE own.base CASCADE
LOCK events IN ROW EXCLUSIVE MODE
LOCK events IN ACCESS SHARE MODE
LOCK items IN ROW SHARE MODE
LOCK cards IN ACCESS SHARE MODE
LOCK cards
ALTER TABLE cards RENAME TO c
ALTER TABLE cards RENAME id TO c
ALTER TABLE cards OWNER TO matrix_clerk
ALTER TABLE own.base OWNER TO matrix_other
ALTER INDEX cards_index RENAME TO c
ALTER VIEW card_view RENAME TO c
ALTER SEQUENCE private RESTART
ALTER TYPE mood ADD VALUE 'b'
ALTER TYPE mood RENAME TO c
ALTER USER matrix_other PASSWORD 'x'
ALTER USER matrix_clerk SUPERUSER
ALTER DEFAULT PRIVILEGES FOR ROLE matrix_other GRANT SELECT ON TABLES TO matrix_clerk
COMMENT ON COLUMN cards.id IS ''
COMMENT ON INDEX cards_index IS ''
COMMENT ON TYPE mood IS ''
COMMENT ON SCHEMA closed IS ''
GRANT matrix_other TO matrix_clerk
GRANT SELECT ON card_view TO matrix_clerk
DROP OWNED BY matrix_other
DROP TABLE own.base, events CASCADE
DROP INDEX cards_index
DROP TRIGGER touch ON cards
DROP VIEW card_view
DROP SEQUENCE usable
DROP FUNCTION forbidden
DROP PROCEDURE run_forbidden
DROP TYPE mood
DROP DOMAIN weight
DROP SCHEMA closed CASCADE
SET ROLE matrix_other
ALTER TABLE own.base RENAME TO renamed
ALTER TABLE own.base RENAME note TO renamed
ALTER TABLE own.base DROP note CASCADE
ALTER TYPE own.state RENAME TO renamed
ALTER TYPE own.state ADD VALUE 'b'
DROP TABLE own.base CASCADE
DROP FUNCTION own.two CASCADE
SELECT finish_mode(''::bytea, 1)
SELECT * FROM aggregate_record(1)
SELECT array_assign(ARRAY[1], 1, 1)
""".strip().splitlines()


def list_outcomes(connection):
    """Returns each statement's SQLSTATE, and whether its error shows the word SECRET."""
    connection.execute(SETUP)
    connection.execute("SET SESSION AUTHORIZATION matrix_clerk")
    outcomes = {}
    for statement in STATEMENTS:
        try:
            with connection.transaction(force_rollback=True):
                connection.execute(statement)
            outcomes[statement] = None
        except psycopg.Error as error:
            outcomes[statement] = error.sqlstate, "SECRET" in str(error)
    return outcomes


def test_outcomes_equal_those_of_postgresql(start_cluster, postgresql):
    parameters = postgresql.get_connection_parameters() | {"autocommit": True}
    with psycopg.connect(**parameters) as server:
        server.execute("CREATE DATABASE privilege_matrix")
        try:
            with psycopg.connect(**parameters | {"dbname": "privilege_matrix"}) as reference:
                expected = list_outcomes(reference)
        finally:
            server.execute("DROP DATABASE privilege_matrix WITH (FORCE)")
            server.execute("DROP USER IF EXISTS matrix_clerk, matrix_other")
    actual = list_outcomes(start_cluster().connect())
    differences = [f"{statement}: expected {expected[statement]}, got {actual[statement]}"
                   for statement in STATEMENTS if actual[statement] != expected[statement]]
    assert not differences, "\n".join(differences)


def test_lock_timeout_names_only_a_readable_key(start_cluster):
    cluster = start_cluster()
    holder, waiter = cluster.connect(), cluster.connect()
    holder.execute("""
        CREATE TABLE cards (number text PRIMARY KEY, id int UNIQUE, note text);
        INSERT INTO cards VALUES ('SECRET', 1); CREATE USER clerk;
        GRANT SELECT (id), UPDATE ON cards TO clerk""")
    holder.execute("BEGIN; SELECT FROM cards WHERE number = 'SECRET' FOR UPDATE NOWAIT")
    for role in ("admin", "clerk"):
        waiter.execute(f"SET lock_timeout = 50; SET SESSION AUTHORIZATION {role}")
        with pytest.raises(psycopg.Error, match="lock wait timed out") as error:
            waiter.execute("UPDATE cards SET note = '' WHERE id = 1")
        assert ("SECRET" in str(error.value)) == (role == "admin")
