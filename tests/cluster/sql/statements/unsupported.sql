-- A statement, then "=>" and a part of its error message.
SELECT 1 INTO t => SELECT INTO;
SELECT id FROM slots TABLESAMPLE SYSTEM (1) => TABLESAMPLE;
SELECT '1'::macaddr => macaddr;
SELECT 'a' COLLATE "de-x-icu" => collation;
INSERT INTO slots (site, id) VALUES (1, 1) ON CONFLICT (site, id) DO UPDATE SET site = 2 => site column;
DELETE FROM slots WHERE CURRENT OF c => CURRENT OF;
MERGE INTO slots USING routes ON true WHEN MATCHED THEN DELETE => MERGE;
CREATE UNLOGGED TABLE t (a integer) => UNLOGGED;
CREATE TEMP TABLE t (a integer) WITH (mirrored = true) => temporary table;
CREATE TYPE pg_temp.t AS ENUM () => temporary type;
CREATE TABLE t (a char(2) REFERENCES routes) => foreign key from type character;
CREATE TABLE t (a integer UNIQUE DEFERRABLE) => deferrable;
CREATE TABLE t (a integer) PARTITION BY HASH (a) => PARTITION;
CREATE TABLE t (a integer) WITH (autovacuum_enabled = false) => autovacuum_enabled;
ALTER VIEW v SET SCHEMA public => SET SCHEMA;
CREATE INDEX ON slots USING hash (id) => hash;
ALTER TABLE slots DROP COLUMN site => site column;
CREATE MATERIALIZED VIEW v AS SELECT 1 => MATERIALIZED VIEW;
CREATE TRIGGER t AFTER TRUNCATE ON slots EXECUTE FUNCTION f() => TRUNCATE trigger;
CREATE TABLE t (a regclass) => regclass;
CREATE TABLE t (a datemultirange) => datemultirange;
CREATE TABLE t (a daterange, EXCLUDE USING gist (a WITH -|-)) => -|-;
CREATE TABLE t (a daterange, b tsrange, EXCLUDE USING gist (a WITH &&, b WITH &&)) => several columns;
CREATE TABLE t (a daterange, EXCLUDE USING gist (a WITH &&) DEFERRABLE) => deferrable;
CREATE TABLE t (a integer, EXCLUDE (a WITH =)) => gist;
CREATE TABLE t (site integer, a daterange, EXCLUDE USING gist (a WITH &&)) WITH (site_column = 'site') => site column;
CREATE EXTENSION hstore => hstore;
DROP SCHEMA public => public;
DO 'BEGIN EXECUTE ''VACUUM''; END' => VACUUM;
CREATE FUNCTION f(integer) RETURNS integer LEAKPROOF RETURN 1 => LEAKPROOF;
EXPLAIN (FORMAT json) SELECT 1 => FORMAT;
CREATE VIEW v AS SELECT * FROM slots WITH CHECK OPTION => CHECK OPTION;
WITH RECURSIVE t (n) AS (SELECT 1 UNION SELECT n FROM t) CYCLE n SET c USING p TABLE t => CYCLE;
DECLARE c CURSOR WITH HOLD FOR WITH d AS (DELETE FROM slots RETURNING id) TABLE d => query writes;
INSERT INTO slots (site, id) VALUES (1, 1) ON CONFLICT (site, id)
  DO UPDATE SET route = (SELECT set_config('app.route', 'R1', false)) => ON CONFLICT;
CREATE FUNCTION erase(n integer) RETURNS integer
  AS 'DELETE FROM slots WHERE id = n RETURNING n' LANGUAGE sql;  WITH c AS MATERIALIZED
  (SELECT erase(g) FROM generate_series(1, 5) g) SELECT * FROM c LIMIT 2 => LIMIT over;
SET plpgsql.extra_errors = 'too_many_rows' => plpgsql.extra_errors;
