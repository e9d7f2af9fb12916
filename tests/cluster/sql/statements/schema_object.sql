-- Enums.
CREATE TYPE kind AS ENUM ('tank', 'box', 'flat');
CREATE TYPE kind AS ENUM ();
CREATE TABLE wagons (site integer, kind kind, id integer, kinds kind[] DEFAULT '{box}', spare kind DEFAULT 'flat'
  CHECK (spare > 'tank'), PRIMARY KEY (site, kind, id)) /*PLACEMENT*/;
INSERT INTO wagons (site, kind, id) VALUES (1, 'flat', 1), (2, 'box', 2), (1, 'tank', 3), (3, 'box', 4) RETURNING *;
INSERT INTO wagons (site, kind, id) VALUES (1, 'open', 1);
INSERT INTO wagons (site, kind, id) VALUES (1, 'box'::text, 1);
INSERT INTO wagons VALUES (1, 'box', 9, NULL, 'tank');
SELECT kind, kind::text || '!', to_jsonb(kind), to_json(kinds) FROM wagons WHERE kind >= 'box' ORDER BY kind DESC, id;
SELECT min(kind), max(kind), array_agg(DISTINCT kind ORDER BY kind), count(*) FILTER (WHERE kind IN ('box', 'tank')) FROM wagons;
SELECT a.kind, max(b.kind) FROM wagons a JOIN wagons b USING (site) WHERE a.kind = ANY (b.kinds) GROUP BY 1;
SELECT 'box'::kind = 'box'::text;
SELECT 'box'::kind + 1;
PREPARE of_kind AS SELECT kind FROM wagons WHERE kind = $1;
EXECUTE of_kind('box');
ALTER TYPE kind ADD VALUE 'open' BEFORE 'box';
ALTER TYPE kind ADD VALUE 'open';
ALTER TYPE kind ADD VALUE IF NOT EXISTS 'open';
ALTER TYPE kind ADD VALUE 'first' BEFORE 'tank';
ALTER TYPE kind ADD VALUE 'x' AFTER 'absent';
ALTER TYPE kind RENAME VALUE 'flat' TO 'level';
UPDATE wagons SET kind = 'open' WHERE id = 2;
EXECUTE of_kind('open');
ALTER TYPE kind RENAME TO wagon_kind;
SELECT kind, spare, pg_typeof(kind) FROM wagons ORDER BY kind;
DROP TYPE wagon_kind;
ALTER TABLE wagons ALTER COLUMN kind TYPE text;
DROP TYPE wagon_kind CASCADE;
SELECT * FROM wagons ORDER BY kind;
-- Domains.
CREATE DOMAIN amount AS numeric(6,2);
CREATE DOMAIN price AS amount NOT NULL DEFAULT 5 CHECK (VALUE > 0) CONSTRAINT small CHECK (VALUE < 100);
CREATE TABLE tariffs (id integer PRIMARY KEY, base price, extra price DEFAULT 1, total amount);
INSERT INTO tariffs (id, total) VALUES (1, 1.005::amount) RETURNING *;
INSERT INTO tariffs VALUES (2, 0);
INSERT INTO tariffs VALUES (2, NULL);
UPDATE tariffs SET extra = extra + 99 WHERE id = 1;
ALTER TABLE tariffs ALTER COLUMN extra TYPE integer, DROP CONSTRAINT small;
ALTER TABLE tariffs ALTER COLUMN extra TYPE integer;
UPDATE tariffs SET extra = extra + 99 RETURNING *;
ALTER TABLE tariffs ALTER COLUMN extra TYPE price;
DROP DOMAIN amount;
DROP DOMAIN amount CASCADE;
TABLE tariffs;
-- Generated columns.
CREATE TABLE accounts (id integer PRIMARY KEY, free numeric GENERATED ALWAYS AS (top - used) STORED CHECK (free >= 0),
  top integer, used integer DEFAULT 0);
CREATE UNIQUE INDEX ON accounts (free);
INSERT INTO accounts VALUES (1, DEFAULT, 10), (2, DEFAULT, 7) RETURNING *;
INSERT INTO accounts VALUES (3, 1, 10);
UPDATE accounts SET used = used + 2 WHERE id = 1;
UPDATE accounts SET used = used + 1 WHERE id = 1;
UPDATE accounts SET used = used + 20 WHERE id = 1;
UPDATE accounts SET top = 30 WHERE id = 2;
UPDATE accounts SET free = 1;
UPDATE accounts SET free = DEFAULT;
INSERT INTO accounts (id, top) VALUES (2, 50) ON CONFLICT (id) DO UPDATE SET used = excluded.free - 45;
SELECT * FROM accounts WHERE free IN (8, 25);
ALTER TABLE accounts ADD COLUMN twice integer GENERATED ALWAYS AS (2 * top) STORED;
ALTER TABLE accounts ADD COLUMN bad integer GENERATED ALWAYS AS (2 * twice) STORED;
ALTER TABLE accounts ADD COLUMN bad timestamptz GENERATED ALWAYS AS (now()) STORED;
ALTER TABLE accounts DROP COLUMN used;
ALTER TABLE accounts DROP COLUMN used CASCADE;
TABLE accounts;
-- Partial, expression and covering indexes.
CREATE UNIQUE INDEX ON routes (lower(route));
CREATE UNIQUE INDEX long_routes ON routes (distance) INCLUDE (code) WHERE distance > 500;
CREATE INDEX ON slots ((available * 2), route DESC) WHERE available > 0;
CREATE INDEX ON slots ((departs_at::date));
CREATE UNIQUE INDEX ON routes (length(route));
INSERT INTO routes VALUES ('r1');
INSERT INTO routes VALUES ('a', 100), ('b', 600);
UPDATE routes SET distance = 900 WHERE route = 'a';
UPDATE routes SET distance = distance + 300 WHERE route = 'b';
UPDATE routes SET distance = distance - 500 WHERE route = 'b';
INSERT INTO routes VALUES ('c', 600);
INSERT INTO routes VALUES ('C', 1) ON CONFLICT (lower(route)) DO UPDATE SET code = 'low' RETURNING *;
INSERT INTO routes VALUES ('d', 600) ON CONFLICT (distance) DO NOTHING;
INSERT INTO routes VALUES ('d', 600), ('e', 100) ON CONFLICT (distance) WHERE distance > 500 DO NOTHING;
SELECT route FROM routes WHERE lower(route) IN ('r1', 'c');
SELECT route FROM routes WHERE distance = 100;
SELECT route FROM routes WHERE distance > 500;
SELECT min(distance) FROM routes;
UPDATE slots SET available = available - 1 WHERE site = 1 AND id = 1;
UPDATE slots SET available = 1 WHERE site = 2 AND id = 6;
SELECT site, id FROM slots WHERE available * 2 <= 2 AND available > 0;
SELECT site, id FROM slots WHERE available * 2 <= 2;
-- Renaming.
CREATE VIEW distances AS SELECT route, distance FROM routes;
CREATE VIEW far AS SELECT * FROM distances WHERE distance > 200;
ALTER TABLE routes RENAME COLUMN distance TO code;
ALTER TABLE routes RENAME COLUMN distance TO "Length";
ALTER VIEW distances RENAME TO lengths;
ALTER INDEX long_routes RENAME TO longest;
ALTER TABLE slots RENAME CONSTRAINT slot_available TO not_sold_out;
ALTER TABLE slots RENAME available TO free;
TABLE far;
INSERT INTO routes (route, "Length") VALUES ('f', 600);
-- Changing a type.
ALTER TABLE routes ALTER "Length" TYPE bigint;
DROP VIEW lengths CASCADE;
ALTER TABLE routes ALTER "Length" TYPE numeric(6,1), ALTER route TYPE varchar(2), ALTER code TYPE text USING code || '!';
ALTER TABLE routes ALTER route TYPE varchar(1);
ALTER TABLE routes ALTER route TYPE integer;
INSERT INTO routes VALUES ('f', 600.0);
TABLE routes;
ALTER TABLE slots ALTER free TYPE bigint, ALTER price TYPE numeric(12,2);
ALTER TABLE slots ALTER free TYPE smallint USING free - 1;
ALTER TABLE slots ALTER id TYPE integer USING id / 2;
ALTER TABLE slots ALTER id TYPE text, ALTER free TYPE real;
UPDATE slots SET free = -1;
SELECT * FROM slots WHERE id < '2';
CREATE TABLE counters (id smallint GENERATED BY DEFAULT AS IDENTITY (START 32767) PRIMARY KEY);
INSERT INTO counters DEFAULT VALUES;
ALTER TABLE counters ALTER id TYPE bigint;
INSERT INTO counters DEFAULT VALUES RETURNING id;
-- Other changes that rewrite the rows.
ALTER TABLE bookings ADD COLUMN token uuid NOT NULL DEFAULT gen_random_uuid(), ADD COLUMN number serial,
  ADD COLUMN author text DEFAULT current_user;
SELECT count(DISTINCT token), count(DISTINCT number), bool_and(author = current_user) FROM bookings;
ALTER TABLE bookings DROP CONSTRAINT bookings_pkey;
INSERT INTO bookings (site, id) VALUES (2, 1);
ALTER TABLE counters DROP CONSTRAINT counters_pkey, ADD COLUMN name text;
INSERT INTO counters VALUES (32767);
TABLE counters;
CREATE TABLE totals (site, total) /*PLACEMENT*/ AS SELECT site, sum(amount) FROM bookings GROUP BY 1 WITH DATA;
CREATE TABLE IF NOT EXISTS empty AS TABLE routes WITH NO DATA;
CREATE TABLE totals AS SELECT 1;
TABLE totals;
TABLE empty;
-- Schemas.
CREATE SCHEMA yard;
CREATE SCHEMA yard;
CREATE SCHEMA pg_yard;
CREATE TABLE absent.t ();
CREATE TYPE yard.state AS ENUM ('in', 'out');
CREATE TABLE yard.routes (id serial PRIMARY KEY, parent integer REFERENCES yard.routes, state yard.state);
CREATE FUNCTION yard.count_routes() RETURNS bigint RETURN (SELECT count(*) FROM yard.routes);
INSERT INTO yard.routes (state) VALUES ('in') RETURNING yard.routes.id;
INSERT INTO yard.routes VALUES (1);
SELECT yard.count_routes(), nextval('yard.routes_id_seq'), pg_get_serial_sequence('yard.routes', 'id');
SELECT count_routes();
BEGIN;
SET LOCAL search_path = absent, yard;
CREATE VIEW inside AS SELECT id, count_routes() FROM routes WHERE state = 'in'::state;
SELECT current_schema, current_schemas(true), 'routes'::regclass;
TABLE routes;
COMMIT;
SELECT *, 'yard.routes'::regclass FROM yard.inside;
BEGIN;
SELECT set_config('search_path', '', true);
TABLE routes;
ROLLBACK;
DROP SCHEMA yard;
DROP SCHEMA yard CASCADE;
TABLE yard.routes;
-- Conditional changes.
DO $$ BEGIN
  BEGIN
    CREATE TABLE undone ();
    INSERT INTO customers VALUES (2, 1, 'again', 0);
  EXCEPTION WHEN integrity_constraint_violation THEN NULL;
  END;
  IF to_regclass('undone') IS NULL AND EXISTS (SELECT FROM customers) THEN
    CREATE TABLE kept (id integer);
    INSERT INTO kept VALUES (1);
    CREATE INDEX ON kept (id);
  ELSE
    RAISE EXCEPTION 'not undone';
  END IF;
  END $$;
DO $$ BEGIN CREATE TABLE kept (); EXCEPTION WHEN duplicate_table THEN UPDATE kept SET id = 2; END $$;
DO $$ BEGIN DROP TABLE kept; RAISE EXCEPTION 'no'; EXCEPTION WHEN duplicate_table THEN NULL; END $$;
TABLE kept;
-- Settings of drivers.
SET IntervalStyle = iso_8601;
SELECT interval '1 year 2 months -3 days 04:05:10.50', ARRAY[interval '0', '-10 seconds', NULL];
RESET IntervalStyle;
SET TIME ZONE INTERVAL '+05:30' HOUR TO MINUTE;
SELECT timestamptz '2027-01-01 00:00Z';
RESET TimeZone;
-- Locks.
BEGIN;
LOCK slots, routes IN SHARE MODE;
LOCK TABLE absent;
ROLLBACK;
SELECT pg_try_advisory_lock(1), pg_try_advisory_lock(1), pg_try_advisory_xact_lock_shared(1, 2);
SELECT pg_advisory_unlock(1), pg_advisory_unlock(1), pg_advisory_unlock(1), pg_advisory_unlock_shared(1, 2);
