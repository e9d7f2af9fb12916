-- A statement, then "=>" and a part of its error message.
SELECT 1 INTO t => SELECT INTO;
SELECT id FROM slots TABLESAMPLE SYSTEM (1) => TABLESAMPLE;
SELECT '1'::inet => inet;
SELECT 'a' COLLATE "de-x-icu" => collation;
SELECT B'01' => bit string;
UPDATE slots SET site = 2 => site column;
DELETE FROM slots WHERE CURRENT OF c => CURRENT OF;
MERGE INTO slots USING routes ON true WHEN MATCHED THEN DELETE => MERGE;
CREATE TEMPORARY TABLE t (a integer) => TEMPORARY;
CREATE TABLE t (a text REFERENCES routes) => FOREIGN KEY;
CREATE TABLE t (a integer UNIQUE DEFERRABLE) => deferrable;
CREATE TABLE t (a integer GENERATED ALWAYS AS (1) STORED) => generated column;
CREATE TABLE t (a integer) PARTITION BY HASH (a) => PARTITION;
CREATE TABLE t (a integer) WITH (autovacuum_enabled = false) => autovacuum_enabled;
CREATE TABLE t (LIKE slots) => LIKE;
CREATE TABLE t AS SELECT 1 => CREATE TABLE AS;
CREATE UNIQUE INDEX ON slots (id) => site column;
CREATE INDEX ON slots (lower(route)) => expression;
CREATE INDEX ON slots (id) WHERE id > 0 => partial index;
CREATE INDEX ON slots USING hash (id) => hash;
ALTER TABLE slots ALTER COLUMN id TYPE text => TYPE;
ALTER TABLE slots DROP COLUMN id => primary key;
ALTER TABLE slots ADD COLUMN u uuid DEFAULT gen_random_uuid() => volatile default;
DO 'BEGIN EXECUTE ''SELECT 1''; END' => EXECUTE;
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
