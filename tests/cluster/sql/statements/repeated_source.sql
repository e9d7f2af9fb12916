-- A volatile source that uses no outer row runs once for each statement.
CREATE TABLE calls (value integer);
CREATE TABLE items (id integer PRIMARY KEY, next_id integer);
INSERT INTO items VALUES (1, 2), (2, 3), (3, 1);
CREATE FUNCTION log_source_call(integer) RETURNS integer LANGUAGE sql
  AS 'INSERT INTO calls VALUES ($1) RETURNING value';
SELECT (WITH a AS (SELECT log_source_call(10) AS v) SELECT v + id FROM a) FROM items;
SELECT (WITH a AS MATERIALIZED (SELECT 11 AS v), b AS (SELECT log_source_call(v) AS v FROM a)
  SELECT v + id FROM b) FROM items;
WITH a AS MATERIALIZED (SELECT 12 AS v)
  SELECT (SELECT w + id FROM log_source_call((SELECT v FROM a)) w) FROM items;
SELECT id FROM items WHERE EXISTS (SELECT FROM log_source_call(13) v WHERE v > id OFFSET 0);
SELECT total FROM items, LATERAL (SELECT sum(v + id) AS total FROM log_source_call(14) v) sums;
SELECT (SELECT (SELECT v + id FROM log_source_call(15) v)) FROM items;
WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + v FROM r, log_source_call(16) v WHERE n < 40)
  SELECT n FROM r;
UPDATE items SET next_id = (SELECT next_id + v - 17 FROM log_source_call(17) v);
-- It runs for each row that it uses, and not at all if no row reaches it.
SELECT (SELECT v FROM log_source_call(20 + id * 0) v) FROM items;
SELECT (WITH a AS (SELECT log_source_call(21 + id * 0) AS v) SELECT v FROM a) FROM items;
SELECT (SELECT log_source_call(22) + id) FROM items;
SELECT CASE WHEN id > 5 THEN (SELECT v + id FROM log_source_call(23) v) END FROM items;
DO $$ BEGIN FOR n IN 1..2 LOOP
  PERFORM (SELECT v + id FROM log_source_call(24) v), (SELECT v + id FROM log_source_call(n) v)
  FROM items; END LOOP; END $$;
SELECT value, count(*) FROM calls GROUP BY value;
DROP FUNCTION log_source_call;
-- A recursive query is computed only as far as it is read.
WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r)
  SELECT id, (SELECT n FROM r WHERE n > id * 500 LIMIT 1) FROM items;
WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT next_id FROM r JOIN items ON id = n)
  SELECT EXISTS (SELECT FROM r WHERE n = 3), (SELECT sum(n) FROM (SELECT n FROM r LIMIT 40) head);
WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r)
  SELECT n, (SELECT other.n FROM r other WHERE other.n > r.n * 30 LIMIT 1) FROM r LIMIT 50;
WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r WHERE n < 128)
  SELECT EXISTS (SELECT FROM r WHERE n = 2), EXISTS (SELECT FROM r WHERE n = 20),
    (SELECT sum(n) FROM r), EXISTS (SELECT FROM r WHERE n = 0);
WITH RECURSIVE r (n) AS (SELECT 1 WHERE false UNION ALL SELECT n + 1 FROM r)
  SELECT EXISTS (SELECT FROM r);
