-- Literals whose meaning depends on their context, which a parameter would not see.
CREATE TABLE periods (id integer PRIMARY KEY, length interval day, created timestamptz, valid date);
INSERT INTO periods VALUES (1, '2', now() - INTERVAL '1 hour', '2027-01-08'),
  (2, '3', now() - INTERVAL '40 days', '2027-01-09') RETURNING length;
INSERT INTO periods (id, length) SELECT 3, '4' RETURNING length;
UPDATE periods SET length = '5' WHERE id = 1 RETURNING length;
INSERT INTO periods VALUES (3, '6') ON CONFLICT (id) DO UPDATE SET length = '7' RETURNING length;
SELECT id FROM periods WHERE length = '5' OR length = '3'::interval day;
SELECT id FROM periods WHERE '2027-01-08 12:00' BETWEEN valid AND valid + interval '6' hour;
DELETE FROM periods WHERE created < now() - INTERVAL '30' DAY;
SELECT id, length FROM periods ORDER BY 2 DESC LIMIT 1;
SELECT id + 1 FROM periods GROUP BY id + 1;
SELECT DISTINCT id % 2 FROM periods ORDER BY id % 2;
