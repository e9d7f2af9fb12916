-- A new user has no access.
CREATE USER owner1;
CREATE USER alice;
CREATE USER bob;
CREATE USER carol NOINHERIT;
CREATE ROLE clerks;
CREATE ROLE pg_mine;
CREATE ROLE alice;
SET SESSION AUTHORIZATION owner1;
SELECT current_user::text, session_user::text;
CREATE TABLE t (id integer PRIMARY KEY);
CREATE VIEW v AS SELECT 1;
CREATE SEQUENCE s;
CREATE FUNCTION f() RETURNS integer RETURN 1;
CREATE ROLE other;
RESET SESSION AUTHORIZATION;
GRANT CREATE ON SCHEMA public TO owner1;
SET SESSION AUTHORIZATION owner1;
CREATE TABLE t (site integer, id integer, amount integer, secret text, PRIMARY KEY (site, id))
  /*PLACEMENT*/;
CREATE TABLE numbered (id serial, other integer GENERATED ALWAYS AS IDENTITY, note text);
CREATE SEQUENCE s;
INSERT INTO t VALUES (1, 1, 10, 'a'), (2, 2, 20, 'b'), (3, 3, 30, 'c');
CREATE VIEW v AS SELECT id, amount FROM t;
CREATE FUNCTION read_secret() RETURNS text RETURN (SELECT max(secret) FROM t);
CREATE FUNCTION lend_secret() RETURNS text SECURITY DEFINER RETURN read_secret() || current_user;
CREATE FUNCTION lend_number() RETURNS boolean SECURITY DEFINER LANGUAGE plpgsql AS $$
  BEGIN INSERT INTO numbered (note) VALUES (session_user); RETURN nextval('s') > 0; END $$;
CREATE PROCEDURE add_one() BEGIN ATOMIC UPDATE t SET amount = amount + 1; END;
CREATE VIEW calling AS SELECT read_secret();
SET SESSION AUTHORIZATION alice;
SELECT * FROM t;
SELECT count(*) FROM t;
SELECT 1 FROM t WHERE false;
SELECT 1 WHERE EXISTS (SELECT FROM t);
WITH gone AS (DELETE FROM t) SELECT 1;
EXPLAIN SELECT * FROM t;
INSERT INTO t VALUES (1, 4, 0, '');
UPDATE t SET amount = 0;
DELETE FROM t;
TRUNCATE t;
COPY t TO STDOUT;
COPY t FROM STDIN;
COPY (SELECT * FROM v) TO STDOUT;
SELECT * FROM v;
SELECT nextval('s');
SELECT read_secret();
SELECT lend_secret();
SELECT lend_number(), current_user::text;
SELECT lastval();
CALL add_one();
DO $$ BEGIN DELETE FROM t; END $$;
DECLARE c CURSOR WITH HOLD FOR SELECT * FROM t;
DROP TABLE t CASCADE;
DROP VIEW v;
DROP SEQUENCE s;
DROP FUNCTION lend_secret;
ALTER TABLE t ADD COLUMN extra integer;
ALTER TABLE t ADD CHECK (secret = '');
ALTER TABLE t RENAME TO u;
ALTER TABLE t OWNER TO alice;
ALTER SEQUENCE s RESTART;
ALTER SEQUENCE s RENAME TO s2;
CREATE INDEX ON t (amount);
CREATE OR REPLACE VIEW v AS SELECT 1 AS id, 2 AS amount;
CREATE OR REPLACE FUNCTION read_secret() RETURNS text RETURN '';
GRANT SELECT ON t TO alice;
GRANT owner1 TO alice;
ALTER ROLE alice SUPERUSER;
ALTER ROLE bob PASSWORD 'x';
ALTER ROLE bob SET lock_timeout = 1;
ALTER ROLE alice SET log_min_duration_statement = 1;
ALTER DEFAULT PRIVILEGES FOR ROLE owner1 GRANT ALL ON TABLES TO alice;
REASSIGN OWNED BY owner1 TO alice;
DROP OWNED BY owner1;
DROP ROLE bob;
SET ROLE owner1;
SELECT set_config('role', 'owner1', false);
SET ROLE nobody;

-- A PL/pgSQL statement needs its privileges only when it is reached.
SET SESSION AUTHORIZATION owner1;
CREATE FUNCTION try_access(choice integer) RETURNS text LANGUAGE plpgsql AS $$
  DECLARE
    item record;
    secrets CURSOR FOR SELECT secret FROM t;
  BEGIN
    IF choice = 1 THEN DELETE FROM t WHERE false; END IF;
    IF choice = 2 THEN RETURN (SELECT max(secret) FROM t); END IF;
    IF choice = 3 THEN FOR item IN SELECT * FROM v ORDER BY id LOOP RETURN item.amount; END LOOP; END IF;
    IF choice = 4 THEN OPEN secrets; FETCH secrets INTO item; CLOSE secrets; END IF;
    IF choice = 5 THEN RETURN read_secret(); END IF;
    IF choice = 6 THEN RETURN lend_secret(); END IF;
    IF choice = 7 THEN INSERT INTO numbered DEFAULT VALUES; END IF;
    RETURN 'permitted';
  EXCEPTION WHEN insufficient_privilege THEN RETURN SQLERRM;
  END $$;
SELECT choice, try_access(choice) FROM generate_series(0, 7) AS choice;
SET SESSION AUTHORIZATION alice;
SELECT choice, try_access(choice) FROM generate_series(0, 7) AS choice;
SELECT try_access(0) FROM t;
SELECT try_access((SELECT min(id) FROM t));

-- A write needs SELECT only on the columns that it reads.
SET SESSION AUTHORIZATION owner1;
GRANT INSERT, UPDATE, DELETE ON t TO alice;
GRANT INSERT ON numbered TO alice;
GRANT SELECT (site, id), UPDATE (amount), INSERT (site, id) ON t TO bob;
GRANT EXECUTE ON t TO bob;
GRANT DELETE (id) ON t TO bob;
GRANT SELECT (missing) ON t TO bob;
GRANT SELECT ON missing TO bob;
GRANT SELECT ON t TO nobody;
GRANT USAGE ON SEQUENCE t TO bob;
GRANT SELECT ON t TO PUBLIC WITH GRANT OPTION;
SET SESSION AUTHORIZATION alice;
INSERT INTO t VALUES (1, 4, 40, 'd');
INSERT INTO t VALUES (1, 5, 50, 'e') RETURNING id;
INSERT INTO t VALUES (1, 5, 50, 'e') RETURNING 1;
INSERT INTO t VALUES (1, 5, 50, 'e') ON CONFLICT DO NOTHING;
INSERT INTO t VALUES (1, 5, 50, 'e') ON CONFLICT (site, id) DO UPDATE SET amount = 1;
UPDATE t SET amount = 7;
UPDATE t SET amount = amount + 1;
UPDATE t SET amount = 7 WHERE id = 1;
DELETE FROM t WHERE id = 5;
DELETE FROM t WHERE false;
DELETE FROM t RETURNING *;
INSERT INTO numbered (note) VALUES ('default');
INSERT INTO numbered (id) VALUES (100);
SET SESSION AUTHORIZATION bob;
SELECT id FROM t;
SELECT count(*) FROM t;
SELECT * FROM t;
SELECT to_jsonb(t) FROM t;
SELECT b FROM t AS x (a, b, c, d);
SELECT d FROM t AS x (a, b, c, d);
SELECT id FROM t ORDER BY secret;
SELECT count(*) FROM t GROUP BY secret;
SELECT id FROM t WHERE EXISTS (SELECT WHERE secret = 'a');
SELECT count(*) FROM t JOIN t AS u USING (id);
SELECT count(*) FROM t JOIN t AS u USING (secret);
SELECT count(*) FROM t NATURAL JOIN t AS u;
SELECT id FROM t FOR UPDATE;
UPDATE t SET amount = 8 WHERE id = 1;
UPDATE t SET amount = amount + 1 WHERE site = 1 AND id = 1;
UPDATE t SET secret = '' WHERE id = 1;
INSERT INTO t VALUES (2, 6);
INSERT INTO t VALUES (2, 7, 1);
INSERT INTO t VALUES (2, 6) ON CONFLICT (site, id) DO UPDATE SET amount = excluded.id;
INSERT INTO t VALUES (2, 6) ON CONFLICT (site, id) DO UPDATE SET amount = length(t.secret);
INSERT INTO t VALUES (2, 6) ON CONFLICT (site, id) DO UPDATE SET secret = '';
SELECT has_table_privilege('t', 'SELECT'), has_any_column_privilege('t', 'select, insert'),
  has_column_privilege('t', 'secret', 'SELECT'), has_column_privilege('alice', 't', 'id', 'UPDATE'),
  has_table_privilege('owner1', 't', 'TRUNCATE WITH GRANT OPTION'), has_sequence_privilege('s', 'USAGE'),
  has_function_privilege('read_secret()', 'EXECUTE'), has_schema_privilege('public', 'CREATE'),
  has_database_privilege(current_database()::text, 'CONNECT');
SELECT has_table_privilege('t', 'EXECUTE');
SELECT has_table_privilege('nobody', 't', 'SELECT');
SELECT has_table_privilege('alice', oid, 'DELETE') FROM pg_class WHERE relname = 't';
SET SESSION AUTHORIZATION owner1;
REVOKE ALL ON t FROM alice, bob;
SELECT has_any_column_privilege('bob', 't', 'SELECT');

-- A view lends its owner's privileges on tables, but not in the functions that it calls.
GRANT SELECT ON v, calling TO alice;
GRANT USAGE ON SEQUENCE s, numbered_id_seq TO alice;
REVOKE EXECUTE ON FUNCTION lend_secret() FROM PUBLIC;
SET SESSION AUTHORIZATION alice;
SELECT * FROM v;
SELECT * FROM v FOR UPDATE;
SELECT * FROM calling;
SELECT lend_secret();
SELECT nextval('s') > 0, currval('s') > 0;
SELECT setval('s', 100);
INSERT INTO numbered (note) VALUES ('default');
PREPARE count_view AS SELECT count(*) FROM v;
EXECUTE count_view;
SET SESSION AUTHORIZATION bob;
EXECUTE count_view;
SET SESSION AUTHORIZATION owner1;
REVOKE SELECT ON t FROM owner1;
SELECT * FROM t;
RESET SESSION AUTHORIZATION;
EXECUTE count_view;
GRANT SELECT ON t TO owner1;

-- Memberships.
GRANT SELECT ON t TO clerks;
GRANT clerks TO alice WITH ADMIN OPTION;
GRANT clerks TO carol;
GRANT alice TO clerks;
GRANT alice TO alice;
SELECT pg_has_role('carol', 'clerks', 'MEMBER'), pg_has_role('carol', 'clerks', 'USAGE'),
  pg_has_role('alice', 'clerks', 'USAGE WITH ADMIN OPTION');
SET SESSION AUTHORIZATION carol;
SELECT count(*) FROM t;
GRANT clerks TO bob;
BEGIN;
SET LOCAL ROLE clerks;
SELECT count(*), current_user::text, session_user::text FROM t;
COMMIT;
SELECT count(*) FROM t;
SET ROLE clerks;
RESET ALL;
SELECT count(*) FROM t;
SELECT count(*) FROM (SELECT FROM t FOR SHARE) AS locked;
SET SESSION AUTHORIZATION alice;
GRANT clerks TO bob;
SET SESSION AUTHORIZATION bob;
SELECT count(*) FROM t;
RESET SESSION AUTHORIZATION;
REVOKE ADMIN OPTION FOR clerks FROM alice;
REVOKE clerks FROM bob;
SELECT member.rolname, admin_option FROM pg_auth_members JOIN pg_roles member ON member.oid = member
  WHERE pg_get_userbyid(roleid) = 'clerks';
GRANT pg_read_all_data TO bob;
SET SESSION AUTHORIZATION bob;
SELECT count(*) FROM numbered;
DELETE FROM numbered;
RESET SESSION AUTHORIZATION;
GRANT pg_write_all_data TO bob;
SET SESSION AUTHORIZATION bob;
INSERT INTO numbered (note) VALUES ('bob');
DELETE FROM numbered;
TRUNCATE numbered;
RESET SESSION AUTHORIZATION;
REVOKE pg_read_all_data, pg_write_all_data FROM bob;
GRANT TRUNCATE ON numbered TO bob;
SET SESSION AUTHORIZATION bob;
TRUNCATE numbered;
TRUNCATE numbered RESTART IDENTITY;

-- CREATEROLE.
RESET SESSION AUTHORIZATION;
CREATE USER manager CREATEROLE;
CREATE USER chief SUPERUSER;
SET SESSION AUTHORIZATION manager;
CREATE USER dave IN ROLE clerks VALID UNTIL '2100-01-01';
CREATE USER erin SUPERUSER;
CREATE USER erin REPLICATION;
ALTER USER chief PASSWORD 'x';
GRANT chief TO manager;
DROP USER chief;
DROP USER manager;
ALTER USER dave SET lock_timeout = '2s';
ALTER USER dave SET lock_timeout = 'soon';
ALTER USER dave SET missing = 1;
ALTER ROLE clerks RENAME TO agents;
SELECT rolname, rolinherit, rolcreaterole, rolcanlogin, rolvaliduntil, rolconfig,
  has_table_privilege(oid, 't', 'SELECT') FROM pg_roles WHERE NOT rolsuper AND rolname !~ '^pg_';

-- Grant options.
SET SESSION AUTHORIZATION owner1;
GRANT UPDATE, DELETE ON t TO alice WITH GRANT OPTION;
SET SESSION AUTHORIZATION alice;
GRANT UPDATE, INSERT ON t TO bob WITH GRANT OPTION;
SET SESSION AUTHORIZATION bob;
GRANT ALL ON t TO carol;
REVOKE UPDATE ON t FROM alice;
SET SESSION AUTHORIZATION owner1;
SELECT unnest(relacl)::text FROM pg_class WHERE relname = 't';
REVOKE UPDATE ON t FROM alice;
REVOKE GRANT OPTION FOR UPDATE ON t FROM alice CASCADE;
SELECT grantor::text, grantee::text, privilege_type::text, is_grantable::text
  FROM information_schema.table_privileges WHERE table_name = 't';

-- Privileges are transactional, follow a renamed table, and end with their object.
BEGIN;
GRANT SELECT ON t TO bob;
SELECT has_table_privilege('bob', 't', 'SELECT');
ROLLBACK;
ALTER TABLE t RENAME TO renamed;
CREATE OR REPLACE VIEW v AS SELECT id, amount FROM renamed;
DROP VIEW calling;
CREATE VIEW calling AS SELECT 1;
SELECT has_table_privilege('bob', 'renamed', 'SELECT'), has_table_privilege('alice', 'renamed', 'DELETE'),
  has_table_privilege('alice', 'v', 'SELECT'), has_table_privilege('alice', 'calling', 'SELECT');

-- Default privileges.
ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO bob;
ALTER DEFAULT PRIVILEGES IN SCHEMA public GRANT INSERT ON TABLES TO bob;
ALTER DEFAULT PRIVILEGES IN SCHEMA public GRANT USAGE ON SEQUENCES TO bob;
ALTER DEFAULT PRIVILEGES REVOKE EXECUTE ON FUNCTIONS FROM PUBLIC;
CREATE TABLE later (id serial);
CREATE FUNCTION later_function() RETURNS integer RETURN 1;
RESET SESSION AUTHORIZATION;
CREATE TABLE unrelated (id integer);
SET SESSION AUTHORIZATION bob;
INSERT INTO later DEFAULT VALUES RETURNING id;
DELETE FROM later;
SELECT later_function();
SELECT * FROM unrelated;
RESET SESSION AUTHORIZATION;
GRANT SELECT ON ALL TABLES IN SCHEMA public TO bob;
REVOKE USAGE ON SCHEMA public FROM PUBLIC;
SET SESSION AUTHORIZATION bob;
SELECT * FROM public.unrelated;
RESET SESSION AUTHORIZATION;
GRANT USAGE ON SCHEMA public TO PUBLIC;
SET SESSION AUTHORIZATION bob;
SELECT * FROM unrelated;

-- Owners.
RESET SESSION AUTHORIZATION;
DROP USER bob;
DROP OWNED BY bob;
DROP USER bob;
ALTER TABLE later OWNER TO agents;
ALTER FUNCTION lend_number OWNER TO carol;
ALTER VIEW v OWNER TO carol;
SELECT lend_number();
SELECT * FROM v;
SELECT tableowner::text, sequenceowner::text FROM pg_tables, pg_sequences
  WHERE tablename = 'later' AND sequencename = 'later_id_seq';
SET SESSION AUTHORIZATION alice;
ALTER TABLE later ADD COLUMN note text;
ALTER TABLE later OWNER TO carol;
ALTER TABLE later OWNER TO alice;
DROP TABLE later;
RESET SESSION AUTHORIZATION;
REASSIGN OWNED BY owner1 TO dave;
DROP USER owner1;
DROP OWNED BY owner1;
DROP USER owner1;
DROP OWNED BY dave;
DROP OWNED BY dave CASCADE;
DROP USER dave, agents, alice;
SELECT tablename::text FROM pg_tables WHERE schemaname = 'public'
  UNION ALL SELECT sequencename::text FROM pg_sequences;
SELECT * FROM v;

-- Schemas, types, foreign keys and triggers.
DO $$ BEGIN CREATE USER billing; CREATE USER guest; END $$;
DO $$ BEGIN CREATE USER guest; EXCEPTION WHEN duplicate_object THEN GRANT pg_monitor TO guest; END $$;
SELECT pg_has_role('guest', 'pg_read_all_stats', 'USAGE');
CREATE SCHEMA money AUTHORIZATION billing;
CREATE SCHEMA own AUTHORIZATION guest;
SET SESSION AUTHORIZATION billing;
CREATE SCHEMA refused;
DO $$ BEGIN CREATE USER refused; END $$;
ALTER DEFAULT PRIVILEGES IN SCHEMA money GRANT INSERT ON TABLES TO guest;
CREATE TYPE money.state AS ENUM ('open');
CREATE TABLE money.parent (id integer PRIMARY KEY, secret text);
CREATE TABLE money.child (id integer REFERENCES money.parent ON DELETE CASCADE, note text);
CREATE TABLE money.audit (note text);
CREATE FUNCTION money.copy_note() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER AS $$
  BEGIN INSERT INTO money.audit VALUES (NEW.note); RETURN NEW; END $$;
REVOKE ALL ON FUNCTION money.copy_note FROM PUBLIC;
REVOKE ALL ON money.audit FROM guest;
CREATE TRIGGER early BEFORE INSERT OR UPDATE ON money.child FOR EACH ROW EXECUTE FUNCTION money.copy_note();
CREATE TRIGGER late AFTER INSERT OR UPDATE ON money.child FOR EACH ROW EXECUTE FUNCTION money.copy_note();
CREATE FUNCTION money.helper() RETURNS text RETURN 'of billing';
CREATE FUNCTION money.entry() RETURNS text LANGUAGE sql SECURITY DEFINER SET search_path = money, pg_temp
  AS 'SELECT helper()';
INSERT INTO money.parent VALUES (1, 'a'), (2, 'b');
SET SESSION AUTHORIZATION guest;
INSERT INTO money.child VALUES (1, 'x');
SET SESSION AUTHORIZATION billing;
GRANT USAGE ON SCHEMA money TO guest;
GRANT DELETE ON money.parent TO guest;
GRANT UPDATE (note) ON money.child TO guest;
ALTER TYPE money.state RENAME TO status;
SET SESSION AUTHORIZATION guest;
INSERT INTO money.child VALUES (1, 'x');
INSERT INTO money.child VALUES (3, 'x');
UPDATE money.child SET note = 'y';
CREATE FUNCTION own.helper() RETURNS text RETURN 'of guest';
SET search_path = own, money;
SELECT entry(), helper();
RESET search_path;
CREATE TABLE own.copied AS SELECT * FROM money.parent;
CREATE TABLE own.probe (id integer REFERENCES money.parent);
CREATE TABLE own.notes (note text, status money.status);
CREATE TRIGGER borrowed AFTER INSERT ON own.notes FOR EACH ROW EXECUTE FUNCTION money.copy_note();
CREATE VIEW own.indirect AS SELECT * FROM money.parent;
SELECT * FROM own.indirect;
DO $$ BEGIN CREATE TABLE own.copied (secret text); INSERT INTO own.copied SELECT secret FROM money.parent; END $$;
CREATE TABLE money.planted (id integer);
ALTER TYPE money.status ADD VALUE 'paid';
DROP TYPE money.status CASCADE;
DROP TRIGGER early ON money.child;
DROP SCHEMA money CASCADE;
COMMENT ON TABLE money.parent IS 'x';
ALTER TABLE money.parent ALTER COLUMN secret TYPE integer USING secret::integer;
DELETE FROM money.parent;
RESET SESSION AUTHORIZATION;
SELECT note FROM money.audit UNION ALL SELECT note FROM money.child;
SELECT pg_get_userbyid(typowner)::text, pg_get_userbyid(nspowner)::text FROM pg_type, pg_namespace
  WHERE typname = 'status' AND nspname = 'own';
DROP OWNED BY billing CASCADE;
DROP OWNED BY guest;
DROP USER billing, guest;
SELECT count(*) FROM pg_namespace WHERE nspname IN ('money', 'own') UNION ALL SELECT count(*) FROM pg_default_acl;
