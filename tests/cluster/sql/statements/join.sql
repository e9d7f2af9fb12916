SELECT b.id, s.route, s.price FROM bookings b JOIN slots s ON s.site = b.slot_site AND s.id = b.slot_id WHERE b.site = 1;
SELECT * FROM slots s JOIN bookings b ON (s.site, s.id) = (b.slot_site, b.slot_id) WHERE b.site = 2 AND b.id = 4;
SELECT b.id, c.name FROM bookings b LEFT JOIN customers c ON c.site = b.site AND c.id = b.customer_id;
SELECT b.id FROM bookings b LEFT JOIN customers c ON c.id = b.customer_id AND c.is_active WHERE c.id IS NULL;
SELECT b.id, c.id FROM bookings b LEFT JOIN customers c ON c.id = b.customer_id AND b.amount > 2;
SELECT b.id, c.id FROM bookings b LEFT JOIN customers c ON false WHERE b.id < 3;
SELECT * FROM routes LEFT JOIN slots USING (route) WHERE distance > 200;
SELECT route, routes.*, slots.route FROM slots JOIN routes USING (route) WHERE id = 1;
SELECT c.name, r.distance, sum(b.amount * s.price) FROM bookings b, customers c, slots s, routes r
  WHERE c.id = b.customer_id AND s.site = b.slot_site AND s.id = b.slot_id AND r.route = s.route
  GROUP BY c.name, r.distance ORDER BY 1, 2;
SELECT r.route, count(b.id) FROM routes r LEFT JOIN (slots s JOIN bookings b ON b.slot_id = s.id) ON s.route = r.route GROUP BY 1;
SELECT a.route, b.route FROM routes a JOIN routes b ON a.distance < b.distance;
SELECT * FROM routes a CROSS JOIN generate_series(1, 2) n;
SELECT s.* FROM slots s JOIN (VALUES (1, 2), (3, 4), (3, 4), (8, 1)) v (site, id) USING (site, id) FOR UPDATE OF s;
SELECT r.route, t.total FROM routes r JOIN (SELECT route, sum(price) AS total FROM slots GROUP BY route) AS t USING (route);
SELECT s.id FROM slots s JOIN routes r ON s.price = r.distance / 20.0 + 1;
SELECT id FROM slots, bookings;
SELECT 1 FROM slots, slots;
SELECT 1 FROM slots JOIN routes USING (id);
SELECT 1 FROM slots s FOR UPDATE OF t;
-- Subqueries.
SELECT (SELECT max(price) FROM slots), (SELECT id FROM slots WHERE id = 99), EXISTS (SELECT FROM routes);
SELECT * FROM slots WHERE price = (SELECT max(price) FROM slots WHERE id < (SELECT count(*) FROM routes));
SELECT (SELECT id FROM slots);
SELECT (SELECT site, id FROM slots);
SELECT id FROM customers WHERE id IN (SELECT customer_id FROM bookings WHERE amount = 1);
SELECT id FROM slots WHERE id NOT IN (SELECT slot_id FROM bookings);
SELECT id FROM slots WHERE id <> ALL (SELECT slot_id FROM bookings WHERE id < 5);
SELECT NULL::int IN (SELECT 1 WHERE false), NULL::int NOT IN (SELECT 1), 1.0 IN (SELECT id FROM slots);
SELECT count(*) FROM slots WHERE route IN (SELECT route FROM routes WHERE route IN (SELECT 'R1'))
  AND site = (SELECT 2) AND id IN (SELECT 1);
SELECT route FROM slots GROUP BY route HAVING count(*) IN (SELECT 9) AND NOT EXISTS (SELECT FROM routes WHERE distance < 0);
SELECT max(total) FROM (SELECT sum(amount) AS total FROM bookings GROUP BY site) AS totals;
-- Correlated subqueries.
SELECT route FROM routes r WHERE EXISTS (SELECT FROM slots WHERE route = r.route AND available > 4);
SELECT id FROM customers c WHERE site < 3 AND NOT EXISTS (SELECT 1 FROM bookings b WHERE (b.site, b.customer_id) = (c.site, c.id));
SELECT name, (SELECT sum(amount) FROM bookings WHERE customer_id = c.id) AS total FROM customers c ORDER BY total, name LIMIT 5;
SELECT (SELECT distance FROM routes WHERE route = s.route), price FROM slots s WHERE id > 2 ORDER BY site DESC, id + 1 LIMIT 3 OFFSET 1;
SELECT b.id, b.amount IN (SELECT available FROM slots WHERE id = c.id) FROM bookings b JOIN customers c USING (id) ORDER BY 1 LIMIT 5;
SELECT id, amount + (SELECT 1) IN (SELECT nullif(available, 3) * 1.0 FROM slots), (SELECT 2) IN (SELECT id FROM slots) FROM bookings;
SELECT id, amount IN (SELECT nullif(available, 2) FROM slots WHERE id <= slot_id) FROM bookings;
SELECT id FROM bookings WHERE amount NOT IN (SELECT available FROM slots WHERE id < slot_id AND site = slot_site);
SELECT site, sum((SELECT distance FROM routes WHERE route = s.route)) FROM slots s GROUP BY site;
SELECT r.route FROM routes r WHERE EXISTS (SELECT FROM slots s WHERE s.route = r.route
  AND EXISTS (SELECT FROM bookings WHERE slot_id = s.id AND amount * 100 > r.distance));
SELECT b.id, (SELECT max(r.distance) FROM slots s JOIN routes r USING (route) WHERE s.id = b.slot_id) FROM bookings b;
SELECT id, (SELECT count(*) FROM generate_series(1, b.amount)) FROM bookings b WHERE id IN (SELECT id FROM slots);
SELECT count(*) FROM generate_series(1, 12000) n WHERE EXISTS (SELECT FROM slots WHERE site = 2 AND id = n % 20);
SELECT (SELECT id FROM slots WHERE route = r.route) FROM routes r;
UPDATE slots s SET available = available + 1 WHERE EXISTS (SELECT FROM bookings WHERE (slot_site, slot_id) = (s.site, s.id)) RETURNING *;
DELETE FROM routes r WHERE NOT EXISTS (SELECT FROM slots WHERE route = r.route) RETURNING route;
DELETE FROM bookings b WHERE amount < (SELECT avg(amount) FROM bookings WHERE site = b.site);
SELECT * FROM bookings;
