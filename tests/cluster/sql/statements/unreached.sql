-- Only a conflict evaluates DO UPDATE.
INSERT INTO routes VALUES ('N1', 1) ON CONFLICT (route) DO UPDATE SET distance = (SELECT id FROM slots);
INSERT INTO routes VALUES ('N1', 1) ON CONFLICT (route) DO UPDATE SET distance = (SELECT id FROM slots);
INSERT INTO routes VALUES ('N2', 2) ON CONFLICT (route) DO UPDATE SET distance = 0 WHERE (SELECT id FROM slots) = 1
  RETURNING distance, (SELECT count(*) FROM slots);
INSERT INTO routes VALUES ('N1', 1) ON CONFLICT (route) DO UPDATE SET distance = (SELECT id FROM slots) WHERE excluded.distance > 1;
INSERT INTO routes VALUES ('N1', 1), ('N3', 3) ON CONFLICT (route) DO UPDATE SET code = (SELECT max(route) FROM slots),
  distance = CASE WHEN routes.distance > 1 THEN (SELECT id FROM slots) ELSE 7 END RETURNING *;
INSERT INTO routes SELECT name, id FROM customers ON CONFLICT (route) DO UPDATE
  SET distance = (SELECT 1 / (id - 1) FROM slots WHERE site = 1 AND id = 1);
INSERT INTO routes VALUES ('N4', 4) ON CONFLICT (route) DO UPDATE SET distance = (SELECT sum(1 / (id - 1)) FROM slots);
INSERT INTO routes VALUES ('N5', 5) ON CONFLICT (route) DO UPDATE SET distance = (SELECT count(*) FROM slots WHERE 1 / (id - 1) = 1);
CREATE FUNCTION refuse() RETURNS integer STABLE LANGUAGE plpgsql AS $$ BEGIN RAISE 'refused'; END $$;
INSERT INTO routes VALUES ('N6', 6) ON CONFLICT (route) DO UPDATE SET distance = refuse();
INSERT INTO routes VALUES ('N6', 6) ON CONFLICT (route) DO UPDATE SET distance = refuse();
SELECT * FROM routes;

-- Nor does a subquery fail if no row reaches it.
UPDATE routes SET distance = (SELECT sum(1 / (id - 1)) FROM slots) WHERE route = 'absent';
SELECT route FROM routes WHERE code = 'none' AND distance = (SELECT count(*) FROM slots WHERE 1 / (id - 1) = 1);
BEGIN;
UPDATE routes SET distance = 5 WHERE route = 'R0';
UPDATE routes SET distance = (SELECT max(route::integer) FROM slots) WHERE route = 'absent';
UPDATE routes SET distance = (SELECT sum(10 / id) FROM slots) WHERE route = 'R1';
COMMIT;
UPDATE routes SET distance = (SELECT sum(1 / (id - 1)) FROM slots) WHERE route = 'R1';
SELECT * FROM routes;
SELECT * FROM routes r JOIN slots s ON s.route = r.route AND (SELECT id FROM slots) = 1 WHERE r.code = 'none';
SELECT * FROM routes r LEFT JOIN slots s ON s.route = r.route AND (SELECT id FROM slots) = 1 WHERE r.code = 'none';
SELECT * FROM routes r LEFT JOIN slots s ON s.route = r.route AND refuse() = 1 WHERE r.code = 'none';
DROP FUNCTION refuse;

-- The clock advances between rows.
CREATE TABLE stamps (site integer, id integer, stamp timestamptz, PRIMARY KEY (site, id)) /*PLACEMENT*/;
INSERT INTO stamps SELECT 1, n, clock_timestamp() FROM generate_series(1, 3000) n;
SELECT count(DISTINCT stamp) > 10, max(stamp) <= clock_timestamp() FROM stamps;
UPDATE stamps SET stamp = clock_timestamp();
SELECT count(DISTINCT stamp) > 10, max(stamp) <= clock_timestamp() FROM stamps;
UPDATE stamps SET stamp = clock_timestamp() FROM customers c WHERE stamps.site = 1 AND c.site = 1 AND c.id = 3;
SELECT count(DISTINCT stamp) > 10, count(DISTINCT clock_timestamp()) > 10 FROM stamps;
SELECT count(DISTINCT read_at) > 10 FROM (SELECT clock_timestamp() AS read_at FROM stamps LIMIT 3000) rows;
SELECT min(clock_timestamp()) < max(clock_timestamp()) FROM stamps;
WITH changed AS (UPDATE stamps SET stamp = NULL RETURNING clock_timestamp() AS changed_at)
  SELECT count(DISTINCT changed_at) > 10 FROM changed;

-- Any error of a value waits until a row reaches its subquery, an overflow too.
CREATE TABLE extremes (site integer, id integer, n integer, wide bigint, day date, pattern text, PRIMARY KEY (site, id)) /*PLACEMENT*/;
INSERT INTO extremes VALUES (1, 1, 1, 1, '2020-01-01', 'a'), (2, 2, 2147483647, 9000000000, '2020-01-01', '\'),
  (3, 3, -2147483648, 1, '2020-01-01', 'a');
UPDATE routes SET distance = (SELECT max(n + 1) FROM extremes) WHERE route = 'absent';
UPDATE routes SET distance = (SELECT n * 2 FROM extremes WHERE site = 2 AND id = 2) WHERE route = 'absent';
UPDATE routes SET distance = (SELECT max(wide::integer) FROM extremes) WHERE route = 'absent';
UPDATE routes SET distance = (SELECT min(n / -1) FROM extremes) WHERE route = 'absent';
DELETE FROM routes WHERE code = 'none' AND distance = (SELECT count(*) FROM extremes WHERE abs(n) > 5);
SELECT route FROM routes WHERE code = 'none' AND distance = (SELECT count(day + n) FROM extremes);
SELECT count(*) FROM routes WHERE code = 'none' AND distance = (SELECT count(*) FROM extremes WHERE 'ab' LIKE pattern);
INSERT INTO routes VALUES ('N7', 7) ON CONFLICT (route) DO UPDATE SET distance = (SELECT max(n - 1) FROM extremes);
INSERT INTO routes VALUES ('N7', 7) ON CONFLICT (route) DO UPDATE SET distance = (SELECT max(n - 1) FROM extremes);
UPDATE routes SET distance = (SELECT max(n + 1) FROM extremes) WHERE route = 'R1';
SELECT id, (SELECT n + 1 FROM extremes WHERE site = number.id) FROM generate_series(1, 3) number(id) LIMIT 1;
SELECT id FROM generate_series(1, 3) number(id) WHERE (SELECT n + 1 FROM extremes WHERE site = number.id) = 2 LIMIT 1;
SELECT id FROM generate_series(1, 3) number(id) WHERE (SELECT n + 1 FROM extremes WHERE site = number.id) = 2;
CREATE FUNCTION read_absent() RETURNS integer STABLE LANGUAGE plpgsql
  AS $$ DECLARE result integer; BEGIN SELECT n INTO STRICT result FROM extremes WHERE site = 2 AND id = 9; RETURN result; END $$;
UPDATE routes SET distance = read_absent() WHERE route = 'absent';
UPDATE routes SET distance = read_absent() WHERE route = 'R1';
DROP FUNCTION read_absent;
BEGIN;
UPDATE routes SET distance = 6 WHERE route = 'R0';
UPDATE routes SET distance = (SELECT max(-n) FROM extremes) WHERE route = 'absent';
COMMIT;
SELECT * FROM routes;

-- A conjunct that is NULL guards the later ones, at a site too.
SELECT route FROM routes WHERE code = 'none' AND route::integer > 0;
UPDATE routes SET distance = 0 WHERE code = 'none' AND route::integer > 0;
SELECT route FROM routes WHERE code = 'none' AND distance = (SELECT max(distance + 2147483647) FROM routes);
