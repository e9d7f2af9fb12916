-- Rare inputs of operators, casts and functions.
CREATE TABLE numbers (id integer PRIMARY KEY, odd bigint, even bigint, fraction float8, ratio real);
INSERT INTO numbers VALUES (0, 9007199254740993, 9007199254740992, 1, 2),
  (1, 16777217, 16777216, NULL, 16777216);
SELECT odd IN (fraction, even), odd NOT IN (ratio, even), odd IN (ratio, 16777216, 5) FROM numbers;
SELECT ROW(1, ROW(a, 1)) = ROW(1, ROW(b, 1)), ROW(1, ROW(a)) <> ROW(1, ROW(b)),
  ROW(ROW(a), 1) < ROW(ROW(b), 2), ROW(ROW(a)) >= ROW(ROW(b)), ROW(a, ROW(b)) = ROW(a, ROW(b)),
  ROW(a, ROW(b)) IS NULL, ROW(a, ROW(b)) IS NOT NULL, a, b
  FROM unnest(ARRAY[1, 2, NULL]) a, unnest(ARRAY[1, 2, NULL]) b;
SELECT 1 / id = 1 OR true, 1 / id = 1 AND false, id = 1 OR NULL FROM numbers;
SELECT 1 / id FROM numbers ORDER BY id OFFSET 1;
SELECT degrees(-1e308::float8);
SELECT radians(5e-324::float8);
SELECT degrees(0), radians(180), degrees('Infinity'), radians('NaN');
SELECT round(corr(x, -x)::numeric, 6) FROM unnest('{1e-60,2e-60,4e-60}'::float8[]) x;
SELECT n::"char", n::"char"::integer FROM unnest(ARRAY[-128, -1, 0, 53, 92, 127]) n;
SELECT 128::"char";
SELECT decode('QQ', 'base64');
SELECT decode('QQ..', 'base64');
SELECT decode(E'QU\nI= ', 'base64'), decode('', 'base64');
SELECT interval '-0.0000015 seconds', interval '1.5 microseconds', interval '1.51 microseconds';
SELECT concat(true), coalesce('a'::varchar, 'b'::name), coalesce('a'::text, 'b'::name),
  min('a'::name);
CREATE SEQUENCE edge_numbers;
SELECT 2 * nextval('edge_numbers') FROM numbers ORDER BY 2 * nextval('edge_numbers') DESC;
DROP SEQUENCE edge_numbers;
-- A variable has the constraints of its column's domain.
CREATE DOMAIN edge_weight AS integer NOT NULL CHECK (VALUE > 0);
CREATE TABLE loads (weight edge_weight);
DO $$ DECLARE w loads.weight%TYPE; BEGIN END $$;
DO $$ DECLARE w loads.weight%TYPE := 1; BEGIN w := w + 1; END $$;
DO $$ DECLARE w loads.weight%TYPE := 1; BEGIN SELECT 0 INTO w; END $$;
DO $$ DECLARE w loads.weight%TYPE := 1; other w%TYPE := 1; BEGIN other := 0; END $$;
DROP TABLE loads;
DROP DOMAIN edge_weight;
-- Text that is computed at a site follows the session's settings.
CREATE TABLE spans (id integer PRIMARY KEY, span interval, at timestamptz, note text);
INSERT INTO spans VALUES (1, '1 day 2 hours', '2027-01-01 00:00+00'), (2, NULL, NULL);
SET IntervalStyle = iso_8601;
UPDATE spans SET note = span;
SELECT note, span::varchar(3), ARRAY[span]::text, concat(span), 'x' || span, format('%s', span),
  to_jsonb(span), array_to_string(ARRAY[span], ','), interval '1 year'::text FROM spans;
SELECT jsonb_agg(span) FROM spans WHERE span::text = 'P1DT2H';
RESET IntervalStyle;
SELECT span::text, interval '1 year'::text FROM spans;
SET TimeZone = '5.75';
SELECT to_char(at, 'HH24:MI TZ'), current_setting('TimeZone') FROM spans;
SET TIME ZONE -8;
SELECT to_char(at, 'HH24:MI TZ'), current_setting('TimeZone') FROM spans;
SET TimeZone = '<+04>-04';
SELECT to_char(at, 'HH24:MI TZ'), current_setting('TimeZone') FROM spans;
SET TimeZone = 'UTC-2';
SELECT to_char(at, 'HH24:MI tz'), current_setting('TimeZone') FROM spans;
SET TimeZone = 'UTC';
