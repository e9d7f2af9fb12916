-- Exclusion constraints, and the extension that their scalar columns need.
CREATE TABLE tracks (track integer, period tstzrange, EXCLUDE USING gist (track WITH =, period WITH &&));
CREATE TABLE seasons (days daterange, EXCLUDE USING gist (days WITH &&));
INSERT INTO seasons VALUES ('[2027-01-01,2027-02-01)'), ('[2027-02-01,)'), ('empty'), ('empty'), (NULL), (NULL);
INSERT INTO seasons VALUES ('[2030-01-01,2030-01-01]');
INSERT INTO seasons VALUES ('(,2027-01-01]');
INSERT INTO seasons VALUES ('(,2027-01-01)');
CREATE EXTENSION plpgsql;
CREATE EXTENSION IF NOT EXISTS plpgsql WITH SCHEMA pg_catalog;
CREATE EXTENSION btree_gist;
CREATE EXTENSION btree_gist;
CREATE EXTENSION IF NOT EXISTS btree_gist;
COMMENT ON EXTENSION btree_gist IS 'scalar equality';
SELECT extname, extversion, extrelocatable, obj_description(oid, 'pg_extension') FROM pg_extension WHERE extname = 'btree_gist';
SELECT name, default_version, installed_version FROM pg_available_extensions WHERE name IN ('btree_gist', 'plpgsql');
CREATE TABLE tracks (site integer, id integer, track text, period tstzrange, is_canceled boolean DEFAULT false,
  PRIMARY KEY (site, id),
  EXCLUDE USING gist (period WITH &&, site WITH =, track WITH =) INCLUDE (id) WHERE (NOT is_canceled)) /*PLACEMENT*/;
INSERT INTO tracks VALUES (1, 1, 'a', '[2027-01-01 10:00,2027-01-01 12:00)'), (2, 1, 'a', '[2027-01-01 10:00,2027-01-01 12:00)'),
  (2, 2, 'b', '[2027-01-01 10:00,2027-01-01 12:00)'), (2, 3, 'a', '[2027-01-01 12:00,2027-01-01 13:00]');
INSERT INTO tracks VALUES (2, 4, 'a', '[2027-01-01 10:30,2027-01-01 10:31)');
INSERT INTO tracks VALUES (2, 4, 'a', '[2027-01-01 13:00,2027-01-01 14:00)');
INSERT INTO tracks VALUES (2, 4, 'a', '(,)', true), (2, 5, NULL, '(,)', false), (2, 6, NULL, '(,)', false), (2, 7, 'a', '(,)', NULL);
INSERT INTO tracks VALUES (3, 1, 'a', '[2027-01-01,2027-01-03)'), (3, 2, 'a', '[2027-01-02,2027-01-04)');
INSERT INTO tracks VALUES (3, 1, 'a', '[2027-01-01,2027-01-03)'), (3, 2, 'a', '[2027-01-02,2027-01-04)'),
  (3, 3, 'a', '[2027-01-03,2027-01-04)'), (3, 1, 'c', '(,)') ON CONFLICT DO NOTHING RETURNING id;
INSERT INTO tracks VALUES (3, 4, 'a', '(,)') ON CONFLICT ON CONSTRAINT tracks_period_site_track_id_excl DO NOTHING;
INSERT INTO tracks VALUES (3, 1, 'c', '(,)') ON CONFLICT ON CONSTRAINT tracks_period_site_track_id_excl DO NOTHING;
INSERT INTO tracks VALUES (3, 4, 'a', '(,)') ON CONFLICT ON CONSTRAINT tracks_period_site_track_id_excl DO UPDATE SET id = 5;
INSERT INTO tracks VALUES (3, 4, 'a', '(,)') ON CONFLICT (period, site, track) WHERE NOT is_canceled DO NOTHING;
INSERT INTO tracks VALUES (3, 4, 'a', '(,)') ON CONFLICT (site, id) DO NOTHING;
INSERT INTO tracks VALUES (3, 1, 'a', '(,)') ON CONFLICT (site, id) DO UPDATE SET period = excluded.period;
INSERT INTO tracks VALUES (3, 1, 'a', '(,2027-01-03)') ON CONFLICT (site, id) DO UPDATE SET period = excluded.period;
UPDATE tracks SET is_canceled = false WHERE site = 2 AND id = 4;
UPDATE tracks SET period = period + '[2027-01-01 09:00,2027-01-01 11:00)' WHERE site = 2 AND id = 1;
UPDATE tracks SET site = 1 WHERE site = 2 AND id = 3;
UPDATE tracks SET site = 1, id = 9 WHERE site = 2 AND id = 1;
UPDATE tracks SET id = 9 WHERE site = 2 AND id = 1;
UPDATE tracks SET is_canceled = true WHERE site = 2 AND id = 9;
UPDATE tracks SET is_canceled = false WHERE site = 2 AND id = 4;
SELECT * FROM tracks;
SELECT id FROM tracks WHERE period = '(,)' AND NOT is_canceled;
SELECT site, id FROM tracks WHERE NOT is_canceled ORDER BY period DESC, site DESC, track DESC, id LIMIT 20;
DO $$ BEGIN INSERT INTO tracks VALUES (2, 20, 'a', '(,)'); RAISE 'no conflict'; EXCEPTION WHEN exclusion_violation THEN END $$;
DROP EXTENSION btree_gist;
DROP INDEX tracks_period_site_track_id_excl;
-- Existing rows, expressions and equality alone.
CREATE TABLE stays (id integer PRIMARY KEY, room integer, arrival date, departure date, rate numrange);
INSERT INTO stays VALUES (1, 1, '2027-01-01', '2027-01-05', '[1.0,2.0)'), (2, 1, '2027-01-05', '2027-01-06', '[1,2)');
ALTER TABLE stays ADD EXCLUDE USING gist (room WITH =, daterange(arrival, departure, '[]') WITH &&);
ALTER TABLE stays ADD EXCLUDE USING gist (room WITH =, daterange(arrival, departure) WITH &&);
ALTER TABLE stays ADD CONSTRAINT one_rate EXCLUDE USING gist (rate WITH =);
ALTER TABLE stays ADD CONSTRAINT one_arrival EXCLUDE USING gist (arrival WITH =, (room + 1) WITH =);
ALTER TABLE stays ADD EXCLUDE USING gist (room WITH &&);
ALTER TABLE stays ADD EXCLUDE USING gist (to_jsonb(rate) WITH =);
ALTER TABLE stays ADD EXCLUDE USING gist (tstzrange(arrival, departure) WITH &&);
ALTER TABLE stays ADD EXCLUDE USING gist (missing WITH =);
INSERT INTO stays VALUES (3, 1, '2027-01-01', '2027-01-01');
INSERT INTO stays VALUES (3, 1, '2027-01-03', '2027-01-02');
SELECT conname, contype, conkey, pg_get_constraintdef(k.oid), pg_get_constraintdef(k.oid, true), indisexclusion, indisunique, amname
  FROM pg_constraint k JOIN pg_index ON indexrelid = conindid JOIN pg_class c ON c.oid = conindid JOIN pg_am a ON a.oid = relam
  WHERE conrelid IN ('tracks'::regclass, 'stays'::regclass, 'seasons'::regclass);
SELECT substring(pg_get_indexdef('one_arrival'::regclass) FROM 'USING.*');
SELECT constraint_name FROM information_schema.table_constraints WHERE table_name = 'stays' AND constraint_type <> 'CHECK';
ALTER TABLE stays RENAME room TO suite;
ALTER TABLE stays RENAME CONSTRAINT stays_room_daterange_excl TO no_double_booking;
ALTER TABLE stays ALTER suite TYPE bigint, ADD COLUMN token uuid DEFAULT gen_random_uuid();
INSERT INTO stays VALUES (3, 1, '2027-01-02', '2027-01-03');
INSERT INTO stays VALUES (3, 2, '2027-01-02', '2027-01-03');
ALTER TABLE stays ALTER suite TYPE integer USING 1;
ALTER TABLE seasons ALTER days TYPE text;
BEGIN;
DELETE FROM stays WHERE id = 1;
SAVEPOINT deleted;
INSERT INTO stays VALUES (4, 1, '2027-01-02', '2027-01-03');
ROLLBACK TO deleted;
INSERT INTO stays VALUES (5, 1, '2026-01-01', '2027-01-04');
INSERT INTO stays VALUES (6, 1, '2026-06-01', '2026-06-02');
ROLLBACK;
TRUNCATE seasons;
INSERT INTO seasons VALUES ('(,)');
ALTER TABLE stays DROP COLUMN departure;
ALTER TABLE stays DROP COLUMN departure CASCADE, DROP CONSTRAINT one_arrival;
INSERT INTO stays VALUES (6, 1, '2027-01-01');
DROP TABLE tracks;
DROP EXTENSION btree_gist;
DROP EXTENSION btree_gist;
DROP EXTENSION IF EXISTS btree_gist;
-- A range in other definitions.
CREATE DOMAIN shift AS tsrange CHECK (NOT isempty(VALUE) AND lower_inc(VALUE));
CREATE TABLE shifts (hours shift PRIMARY KEY DEFAULT '[2027-01-01,2027-01-02)', breaks int4range[], pay numrange UNIQUE,
  CHECK ((lower(hours), upper(hours)) OVERLAPS (timestamp '2027-01-01', interval '1 year')));
INSERT INTO shifts (breaks, pay) VALUES ('{"[1,2]"}', '(1.50,2.0]') RETURNING *;
INSERT INTO shifts VALUES ('empty');
INSERT INTO shifts VALUES ('[2020-01-01,2020-01-02)');
INSERT INTO shifts VALUES ('[2027-02-01,)', NULL, '(1.5,2]');
UPDATE shifts SET breaks[2] = int4range(5, NULL);
CREATE FUNCTION extend_shift(hours tsrange) RETURNS tsrange LANGUAGE plpgsql AS $$
  DECLARE extra tsrange := tsrange(upper(hours), upper(hours) + '1 hour'); BEGIN RETURN hours + extra; END $$;
SELECT *, extend_shift(hours), row_to_json(shifts) FROM shifts;
DROP TABLE shifts, stays, seasons;
DROP FUNCTION extend_shift;
DROP DOMAIN shift;
