-- CREATE TABLE (LIKE ...). The dropped column shifts every position.
CREATE DOMAIN tonnes AS integer DEFAULT 7 CHECK (VALUE > 0);
CREATE TABLE original (
  unused integer, id integer GENERATED ALWAYS AS IDENTITY (START 10 INCREMENT 5) PRIMARY KEY, site integer NOT NULL DEFAULT 1,
  number serial, code text UNIQUE, weight tonnes, twice integer GENERATED ALWAYS AS (weight * 2) STORED,
  CONSTRAINT short_code CHECK (length(code) < 4));
ALTER TABLE original DROP unused;
CREATE UNIQUE INDEX by_code ON original (lower(code) DESC) INCLUDE (site) WHERE weight > 1;
COMMENT ON COLUMN original.code IS 'a column';
COMMENT ON INDEX by_code IS 'an index';
COMMENT ON CONSTRAINT short_code ON original IS 'a constraint';
INSERT INTO original (code) VALUES ('a') RETURNING *;
CREATE TABLE bare (first integer, LIKE original);
INSERT INTO bare (id, site, number, code) VALUES (1, 1, 1, 'long'), (1, 1, 1, 'long') RETURNING *;
INSERT INTO bare (id, number) VALUES (1, 1);
INSERT INTO bare (id, site, number, weight) VALUES (1, 1, 1, 0);
CREATE TABLE complete (first integer, LIKE original INCLUDING ALL, last integer UNIQUE);
INSERT INTO complete (code) VALUES ('a'), ('b') RETURNING *;
INSERT INTO complete (code) VALUES ('A');
INSERT INTO complete (code) VALUES ('long');
INSERT INTO complete (code, weight) VALUES ('A', 1) RETURNING code, twice;
INSERT INTO complete (id) OVERRIDING SYSTEM VALUE VALUES (10);
SELECT indexname, split_part(indexdef, 'USING', 2), obj_description(indexname::regclass) FROM pg_indexes WHERE tablename = 'complete';
SELECT conname, obj_description(oid) FROM pg_constraint WHERE conrelid = 'complete'::regclass;
SELECT col_description('complete'::regclass, 5), pg_get_serial_sequence('complete', 'id')::regclass;
CREATE TEMP TABLE staged (LIKE original INCLUDING ALL EXCLUDING INDEXES EXCLUDING CONSTRAINTS);
INSERT INTO staged (code) VALUES ('long'), ('long') RETURNING id, code, twice;
DROP TABLE staged;
CREATE TABLE refused (LIKE original INCLUDING INDEXES, other integer PRIMARY KEY);
CREATE TABLE refused (code text, LIKE original);
CREATE TABLE refused (LIKE absent);
DROP TABLE original;
-- A constraint takes over an index.
CREATE UNIQUE INDEX bare_index ON bare (first) WITH (fillfactor = 80);
CREATE INDEX bare_plain ON bare (id);
ALTER TABLE bare ADD UNIQUE USING INDEX bare_plain;
ALTER TABLE bare ADD UNIQUE USING INDEX absent;
ALTER TABLE bare ADD CONSTRAINT bare_key PRIMARY KEY USING INDEX bare_index;
DELETE FROM bare;
ALTER TABLE bare ADD CONSTRAINT bare_key PRIMARY KEY USING INDEX bare_index;
ALTER TABLE bare ADD UNIQUE USING INDEX bare_key;
SELECT conname, pg_get_constraintdef(oid) FROM pg_constraint WHERE conrelid = 'bare'::regclass;
INSERT INTO bare VALUES (1, 1, 1, 1), (1, 2, 2, 2);
DROP INDEX bare_key;
ALTER TABLE bare DROP CONSTRAINT bare_key;
INSERT INTO bare VALUES (1, 1, 1, 1), (1, 2, 2, 2);
-- SET SCHEMA.
CREATE SCHEMA archive;
CREATE VIEW original_codes AS SELECT code FROM original;
CREATE TABLE archive.by_code ();
ALTER TABLE original SET SCHEMA archive;
DROP TABLE archive.by_code;
ALTER TABLE original SET SCHEMA absent;
ALTER TABLE original SET SCHEMA archive;
INSERT INTO archive.original (code) VALUES ('z') RETURNING id, code;
SELECT * FROM original;
SELECT * FROM original_codes;
SELECT relname, obj_description(oid, 'pg_class') FROM pg_class WHERE relnamespace = 'archive'::regnamespace;
SELECT column_default::text FROM information_schema.columns WHERE column_name = 'number' AND table_name IN ('original', 'complete');
DROP SCHEMA archive CASCADE;
-- Generated names keep part of both the table's and the column's name.
CREATE TABLE reservations_of_rolling_stock_for_international_traffic (
  identifier_of_the_responsible_dispatching_office serial PRIMARY KEY CHECK (identifier_of_the_responsible_dispatching_office > 0),
  identifier_of_the_responsible_dispatching_office_2 integer UNIQUE, "identifier_of_the_respółżśćń_dispatching_office" integer UNIQUE,
  identifier_of_the_responsible_dispatching_office_3 integer UNIQUE);
SELECT conname FROM pg_constraint WHERE conname LIKE 'reservations_of%';
SELECT relname FROM pg_class WHERE relname LIKE 'reservations_of%';
-- What only tunes PostgreSQL.
ALTER TABLE bare SET (fillfactor = 70, autovacuum_enabled = off), ALTER code SET STATISTICS 500, ALTER code SET STORAGE EXTERNAL;
ALTER TABLE bare CLUSTER ON bare_plain;
ALTER TABLE bare SET LOGGED;
ALTER TABLE bare ALTER absent SET STATISTICS 500;
SET enable_seqscan = off;
SHOW enable_seqscan;
RESET enable_seqscan;
-- pg_catalog can be the first schema of the path.
BEGIN;
SET LOCAL search_path = pg_catalog, public;
SELECT current_schema, current_schemas(false), array_positions(current_schemas(true), 'pg_catalog') = ARRAY[cardinality(current_schemas(true)) - 1];
CREATE TABLE refused ();
ROLLBACK;
DROP TABLE bare, complete;
DROP DOMAIN tonnes;
