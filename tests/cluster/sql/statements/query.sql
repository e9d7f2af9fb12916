-- Set operations.
SELECT NULL UNION SELECT 1 UNION ALL SELECT '2' UNION SELECT 2.5 ORDER BY 1;
SELECT route FROM slots INTERSECT ALL SELECT route FROM slots WHERE site = 2;
SELECT route FROM routes EXCEPT SELECT route FROM slots;
SELECT FROM slots UNION SELECT FROM routes;
SELECT 1, 2 UNION SELECT 1;
SELECT 1 UNION SELECT now();
SELECT id FROM slots UNION SELECT 1 ORDER BY id + 1;
VALUES (2, 'b'), (1, 'a'), (3, NULL) ORDER BY column1 % 3, 2 LIMIT 2;
-- WITH.
WITH a AS (SELECT 1 AS n), b (m) AS (SELECT n + 1 FROM a) SELECT * FROM a, b, b AS c;
WITH slots AS (SELECT id FROM slots WHERE site = 1) SELECT count(*) FROM slots;
WITH r AS (SELECT random() AS x) SELECT count(DISTINCT x) FROM (TABLE r UNION ALL TABLE r) s;
WITH unused AS (SELECT 1 / 0) SELECT 1;
WITH a AS (SELECT 1), a AS (SELECT 2) SELECT 3;
SELECT id, (WITH w AS MATERIALIZED (SELECT c.id * 2 AS n) SELECT (SELECT n FROM w)) FROM customers c;
WITH RECURSIVE t (n) AS (VALUES (1) UNION ALL SELECT n + 1 FROM t WHERE n < 100) SELECT sum(n) FROM t;
WITH RECURSIVE t (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM t) SELECT n FROM t LIMIT 5;
WITH RECURSIVE t (n) AS (SELECT 0 UNION SELECT (n + 3) % 7 FROM t) SELECT * FROM t, t u WHERE t.n < 2;
WITH RECURSIVE t (n) AS (SELECT 1 UNION ALL SELECT n + 0.5 FROM t) SELECT * FROM t;
WITH RECURSIVE t (n) AS (SELECT n FROM t UNION ALL SELECT 1) SELECT * FROM t;
WITH RECURSIVE t (n) AS (SELECT 1 UNION ALL SELECT t.n FROM t, t u) SELECT * FROM t;
WITH RECURSIVE t (n) AS (SELECT 1 UNION ALL SELECT max(n) FROM t) SELECT * FROM t;
WITH RECURSIVE t (n) AS (SELECT 1 UNION ALL SELECT (SELECT n FROM t)) SELECT * FROM t;
-- The parts of a statement do not see each other's writes.
WITH d AS (DELETE FROM bookings WHERE id > 25 RETURNING id)
  SELECT (SELECT count(*) FROM d), count(*) FROM bookings;
WITH moved AS (DELETE FROM routes WHERE route = 'R9' RETURNING *)
  INSERT INTO routes SELECT 'R8', distance, code FROM moved RETURNING *;
WITH i AS (INSERT INTO routes VALUES ('R7', 1)) UPDATE routes SET distance = distance + 1;
WITH u AS (UPDATE routes SET distance = 5 WHERE route = 'R6' RETURNING 1)
  INSERT INTO routes SELECT 'R6', 5 WHERE NOT EXISTS (TABLE u);
WITH d AS (DELETE FROM routes WHERE route = 'R6') SELECT 1 LIMIT 0;
INSERT INTO routes VALUES ('R5') RETURNING (SELECT count(*) FROM routes);
SELECT * FROM routes;
SELECT * FROM (WITH d AS (DELETE FROM routes RETURNING 1) SELECT * FROM d) s;
-- Joins.
SELECT * FROM routes NATURAL FULL JOIN (SELECT route, count(*) FROM slots GROUP BY 1) s;
SELECT j.*, u.route FROM (routes RIGHT JOIN slots USING (route)) j JOIN routes r USING (route) AS u;
SELECT k / 2 FROM (SELECT 7 AS k) a LEFT JOIN (SELECT 7.0 AS k) b USING (k);
SELECT c.id, b.id FROM customers c LEFT JOIN LATERAL
  (SELECT id FROM bookings WHERE customer_id = c.id ORDER BY id DESC LIMIT 1) b ON true;
SELECT id, n FROM customers, generate_series(1, site) n;
SELECT * FROM customers c RIGHT JOIN LATERAL (SELECT c.id) s ON true;
SELECT * FROM ROWS FROM (generate_series(1, 2), generate_series(5, 8)) WITH ORDINALITY;
SELECT generate_series(1, site), generate_series(1, 2), id FROM customers WHERE id < 4;
SELECT * FROM upper('a') u, unnest('{1,2}'::integer[]) WITH ORDINALITY AS e (value, position);
-- Subqueries.
SELECT (SELECT sum(s.id)) FROM slots s;
SELECT route, (SELECT distance + count(s.id) FROM routes WHERE route = s.route) FROM slots s GROUP BY 1;
SELECT (SELECT s.id) FROM slots s GROUP BY route;
SELECT (SELECT s.site) FROM slots s GROUP BY (SELECT s.site);
SELECT sum((SELECT (SELECT s.id + distance) FROM routes WHERE route = s.route)) FROM slots s;
SELECT (1, 'R0') = (SELECT 1, min(route) FROM routes), 1 > ALL (SELECT 1 WHERE false);
SELECT (1, 2) = (SELECT 1, 2 WHERE false), (1, 2) < (SELECT 1, 3);
SELECT 1 FROM slots WHERE (site, id) = (SELECT site, id FROM bookings);
UPDATE slots SET price = 1 WHERE (site, id) = (SELECT site, id FROM slots ORDER BY id, site LIMIT 1 FOR UPDATE);
SELECT id FROM slots s WHERE EXISTS (WITH w AS (SELECT s.id) SELECT FROM routes WHERE route = 'R0' AND distance < 0);
SELECT 'R1' LIKE ANY (SELECT route FROM routes), (1, NULL) IS NULL, 2 BETWEEN SYMMETRIC 3 AND 1;
SELECT (SELECT id FROM slots) FROM customers WHERE id = 99;
SELECT min(id), max(id), max(site) FROM slots WHERE price > 5;
SELECT max(departs_at), min(departs_at) FROM slots WHERE route = 'R9';
SELECT count(*) FROM slots s, routes r
  WHERE s.route = r.route AND s.id < 3 OR s.route = r.route AND NOT (r.distance < 200 OR s.id <> 5);
SELECT count(*) FROM slots WHERE NOT NULL > available * 2000000000;
-- Grouping sets and DISTINCT ON.
SELECT site, route, grouping(site, route), count(*), sum(price) FROM slots GROUP BY CUBE (site, route);
SELECT site, count(*), max(id) FROM slots WHERE id < 0 GROUP BY GROUPING SETS ((site), (), ());
SELECT site, count(*) FROM slots GROUP BY DISTINCT ROLLUP (site), ROLLUP (site) HAVING site > 1 OR site IS NULL;
SELECT a, b FROM (SELECT site, site FROM slots) s (a, b) GROUP BY GROUPING SETS (a, b);
SELECT grouping(id) FROM slots GROUP BY site;
SELECT DISTINCT ON (route) route, site, id FROM slots ORDER BY route, price DESC, site;
SELECT DISTINCT ON (route) id FROM slots ORDER BY id;
SELECT site FROM slots ORDER BY site DESC FETCH FIRST 1 ROW WITH TIES;
-- Windows.
SELECT site, id, sum(price) OVER w, percent_rank() OVER w, cume_dist() OVER (w ROWS 1 PRECEDING)
  FROM slots WINDOW w AS (PARTITION BY site ORDER BY available);
SELECT route, sum(sum(price)) OVER (ORDER BY route), avg(count(*)) OVER () FROM slots GROUP BY route;
SELECT id, count(*) OVER (ORDER BY departs_at RANGE '1 day' PRECEDING),
  min(price) OVER (ORDER BY price DESC RANGE BETWEEN 1.5 PRECEDING AND 2 FOLLOWING) FROM slots;
SELECT DISTINCT count(*) OVER (PARTITION BY route) FROM slots ORDER BY count(*) OVER (PARTITION BY route);
SELECT * FROM (SELECT site, id, row_number() OVER (PARTITION BY site ORDER BY id) n FROM slots) s
  WHERE site = 2 AND id > 7;
SELECT 1 FROM slots WHERE rank() OVER () = 1;
SELECT rank() FROM slots;
SELECT sum(id) OVER missing FROM slots;
SELECT sum(id) OVER (ROWS -1 PRECEDING) FROM slots;
SELECT ntile(0) OVER () FROM slots;
-- Writes with other tables.
UPDATE slots s SET price = r.distance FROM routes r WHERE r.route = s.route AND s.site = 2 RETURNING s.id, r.code;
UPDATE slots s SET (price, available) = (SELECT max(amount), count(*) FROM bookings WHERE slot_id = s.id);
DELETE FROM bookings b USING customers c WHERE c.id = b.customer_id AND NOT c.is_active RETURNING *;
SELECT * FROM slots;
-- Views.
CREATE VIEW cheap (slot) AS SELECT id, route, price FROM slots WHERE price < 4;
CREATE VIEW cheap_routes AS SELECT * FROM cheap JOIN routes USING (route);
CREATE VIEW cheap AS SELECT 1;
CREATE TABLE cheap (id integer);
CREATE VIEW wrong AS SELECT id, id FROM slots;
ALTER TABLE routes ADD COLUMN slot integer;
SELECT * FROM cheap_routes;
CREATE OR REPLACE VIEW cheap AS SELECT id AS slot, route, price, 1 AS distance FROM slots WHERE price > 3;
SELECT * FROM cheap_routes;
CREATE OR REPLACE VIEW cheap AS SELECT id AS slot FROM slots;
ALTER TABLE slots DROP COLUMN price;
DROP TABLE routes;
DROP TABLE cheap;
DROP VIEW slots;
DROP VIEW cheap;
DROP VIEW cheap CASCADE;
DROP VIEW IF EXISTS cheap_routes;
SELECT * FROM cheap_routes;
-- The alias of a scalar function stands for its value, whatever the name of its column.
SELECT e ->> 'n', e, (SELECT e -> 'n') FROM jsonb_array_elements('[{"n": 1}, {"n": 2}]') e;
SELECT e, count(*) FROM jsonb_array_elements_text('["a", "a", "b"]') e GROUP BY e;
SELECT n, g FROM generate_series(0, 2) n LEFT JOIN LATERAL generate_series(1, n) g (x) ON true;

-- A condition that distinguishes equal values stays above the step that merges them.
SELECT price FROM (SELECT 2.50 AS price EXCEPT SELECT 2.5) prices WHERE scale(price) = 2;
SELECT DISTINCT ON (site) site, unnest(ARRAY[id, -id]) FROM slots ORDER BY site, id;
SELECT DISTINCT ON (site) site, unnest(ARRAY[id, -id]) FROM slots ORDER BY site, 2;
SELECT DISTINCT ON (site) site, generate_series(1, 3) FROM slots ORDER BY site DESC LIMIT 4;
SELECT count(*) OVER (ORDER BY departure RANGE BETWEEN INTERVAL '1 hour' PRECEDING AND INTERVAL '1 day 2 hours' FOLLOWING)
 FROM (VALUES (time '00:20'), ('01:10'), ('23:00'), ('23:50')) departures (departure) ORDER BY departure;
SELECT site AS origin, site AS destination, count(*) FROM slots GROUP BY GROUPING SETS ((origin), (destination));
SELECT site, site, count(*) FROM slots GROUP BY ROLLUP (2, 1);

-- The whole row of an unmatched outer join is NULL.
SELECT n, to_jsonb(s), row_to_json(s.*) FROM generate_series(0, 1) n LEFT JOIN slots s ON s.id = n;
SELECT to_jsonb(a), to_jsonb(b) FROM (VALUES (1), (NULL)) a (x) FULL JOIN (VALUES (1), (2)) b (y) ON x = y;
SELECT to_jsonb(n) FROM generate_series(1, 2) n;
CREATE TABLE trains (id integer PRIMARY KEY, class integer);
INSERT INTO trains VALUES (1, 1);
CREATE VIEW train_documents AS SELECT to_jsonb(t) FROM trains t;
ALTER TABLE trains ADD COLUMN length integer DEFAULT 2, DROP COLUMN class;
SELECT * FROM train_documents;
DROP TABLE trains CASCADE;

-- A key keeps the trailing spaces of a char without a length.
CREATE TABLE codes (code bpchar PRIMARY KEY, n integer);
INSERT INTO codes VALUES ('a  ', 1), ('b', 2);
INSERT INTO codes VALUES ('a', 3);
UPDATE codes SET n = n * 2;
SELECT code, octet_length(code), n FROM codes;
UPDATE codes SET code = 'b ' WHERE code = 'b';
SELECT code FROM codes;
SELECT x, count(*) OVER (ORDER BY x RANGE BETWEEN 'inf' FOLLOWING AND 'inf' FOLLOWING),
 count(*) OVER (ORDER BY x RANGE BETWEEN 'inf' PRECEDING AND 'inf' PRECEDING)
 FROM unnest('{-inf,0,1,inf,nan}'::float8[]) x;
