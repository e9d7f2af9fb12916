-- Definitions.
CREATE TABLE bad (a text REFERENCES absent);
CREATE TABLE bad (a integer REFERENCES routes);
CREATE TABLE bad (a integer REFERENCES routes (distance));
CREATE TABLE bad (a integer REFERENCES customers);
CREATE TABLE bad (a integer NOT NULL DEFERRABLE);
CREATE TABLE orders (
  site integer, id bigint, customer_site smallint, customer_id integer, route varchar(4) REFERENCES routes,
  PRIMARY KEY (site, id), FOREIGN KEY (customer_id, customer_site) REFERENCES customers (id, site)) /*PLACEMENT*/;
CREATE TABLE legs (
  site integer, id bigint, order_site integer, order_id bigint, PRIMARY KEY (site, id),
  FOREIGN KEY (order_site, order_id) REFERENCES orders MATCH FULL ON DELETE CASCADE ON UPDATE CASCADE) /*PLACEMENT*/;
CREATE TABLE notes (
  id integer PRIMARY KEY, leg_site integer, leg_id bigint, route text DEFAULT 'R0',
  FOREIGN KEY (leg_site, leg_id) REFERENCES legs ON DELETE SET NULL (leg_id) ON UPDATE RESTRICT,
  FOREIGN KEY (route) REFERENCES routes ON DELETE SET DEFAULT ON UPDATE SET NULL);
-- A child needs its parent, at whichever site that is.
INSERT INTO orders VALUES (1, 1, 2, 1, 'R1');
INSERT INTO orders VALUES (1, 2, 1, 1, 'R1');
INSERT INTO orders VALUES (1, 2, 9, 1, 'R1');
INSERT INTO orders VALUES (1, 2, 2, 1, 'R7') RETURNING id;
INSERT INTO orders VALUES (1, 1, 1, 1, 'R1');
INSERT INTO orders VALUES (2, 2, NULL, 99, NULL), (3, 3, 3, 2, 'R1') RETURNING id;
INSERT INTO orders VALUES (2, 4, 2, 1, NULL), (3, 5, 3, 1, 'R1');
INSERT INTO orders SELECT site, id + 100, site, id FROM customers;
INSERT INTO orders SELECT 1, n + 1000, n % 3 + 1, n FROM generate_series(1, 200) n;
INSERT INTO orders SELECT 1, n + 1000, 2, 4 FROM generate_series(1, 700) n;
INSERT INTO orders VALUES (1, 1, 1, 1) ON CONFLICT DO NOTHING;
INSERT INTO orders VALUES (1, 6, 1, 1) ON CONFLICT DO NOTHING;
INSERT INTO orders VALUES (1, 1, 1, 1) ON CONFLICT (site, id) DO UPDATE SET customer_id = 4;
INSERT INTO orders VALUES (1, 1, 2, 1) ON CONFLICT (site, id) DO UPDATE SET customer_id = 5;
UPDATE orders SET customer_id = customer_id + 3 WHERE id < 100 RETURNING id, customer_id;
UPDATE orders SET customer_id = customer_id + 1 WHERE id < 100;
UPDATE orders SET route = slots.route FROM slots WHERE slots.site = orders.site AND slots.id = orders.id;
INSERT INTO legs VALUES (1, 1, 1, NULL);
INSERT INTO legs VALUES (1, 0, NULL, NULL);
INSERT INTO legs SELECT id % 3 + 1, id, site, id FROM orders;
INSERT INTO notes VALUES (1, 2, 1, 'R9'), (2, 3, 2, 'R2'), (3, 1, 3, 'R0');
-- Actions.
DELETE FROM customers WHERE id = 7;
UPDATE customers SET id = 70 WHERE id = 7;
UPDATE customers SET id = id, credit = credit + 1;
UPDATE legs SET id = 5000 WHERE id = 1;
UPDATE orders SET id = id + 10 WHERE id < 10;
DELETE FROM orders WHERE id = 11 OR id > 1000 RETURNING id;
DELETE FROM routes WHERE route = 'R9';
DELETE FROM routes WHERE route = 'R0';
UPDATE routes SET route = 'R22' WHERE route = 'R2';
TABLE legs;
TABLE notes;
-- A row moves to another site, and its children follow.
UPDATE orders SET site = site % 3 + 1 WHERE id > 100 RETURNING site, id;
CREATE TABLE parcels (site integer, id bigint, weight integer, PRIMARY KEY (site, id), UNIQUE (site, weight),
  FOREIGN KEY (site, id) REFERENCES orders ON UPDATE CASCADE) /*PLACEMENT*/;
INSERT INTO parcels VALUES (2, 12, 5), (3, 13, 5);
UPDATE orders SET site = 3 WHERE id = 12;
UPDATE orders SET site = 1 WHERE id = 12;
SELECT * FROM parcels WHERE site = 1 AND weight = 5;
UPDATE parcels SET site = 2 WHERE id = 12;
UPDATE customers SET site = 1 WHERE id = 1;
UPDATE slots SET site = 2 WHERE site = 1 AND id = 1;
UPDATE slots SET site = NULL WHERE site = 1 AND id = 1;
UPDATE bookings SET site = c.site % 3 + 1, amount = 77 FROM customers c WHERE c.id = bookings.customer_id;
TABLE bookings;
TABLE legs;
-- The checks come at the end of the statement.
CREATE TABLE parts (id integer PRIMARY KEY, parent integer REFERENCES parts ON DELETE CASCADE ON UPDATE CASCADE);
INSERT INTO parts VALUES (3, 2), (2, 1), (1, 1), (4, 3), (5, NULL);
UPDATE parts SET id = id + 10;
TABLE parts;
DELETE FROM parts WHERE id = 12;
TABLE parts;
WITH child AS (INSERT INTO notes (id, route) VALUES (4, 'R4')) INSERT INTO routes VALUES ('R4');
WITH child AS (INSERT INTO notes (id, route) VALUES (5, 'R5') RETURNING route),
  parent AS (INSERT INTO routes SELECT route FROM child) SELECT 1;
WITH child AS (INSERT INTO notes (id, route) VALUES (6, 'R6') RETURNING id) SELECT * FROM child;
WITH child AS (INSERT INTO notes (id, route) VALUES (6, 'R6') RETURNING id) SELECT id + 1 FROM child ORDER BY 1 LIMIT 0;
WITH child AS (UPDATE notes SET route = 'R6') UPDATE slots SET available = 1;
WITH child AS (UPDATE notes SET route = 'R6') SELECT count(*) FROM slots;
WITH child AS (UPDATE notes SET route = 'R6'), slot AS (UPDATE slots SET available = 1 RETURNING 1) TABLE slot;
WITH slot AS (UPDATE slots SET available = 1), child AS (UPDATE notes SET route = 'R6') SELECT 1 LIMIT 0;
DO $$ BEGIN WITH child AS (UPDATE notes SET route = 'R6') UPDATE slots SET available = 1; END $$;
BEGIN;
WITH parent AS (INSERT INTO routes VALUES ('R6')), child AS (UPDATE notes SET route = 'R6')
  INSERT INTO notes (id, route) VALUES (6, 'R6') RETURNING id + 1;
WITH gone AS (DELETE FROM routes WHERE route = 'R6') SELECT id, route FROM notes;
TABLE notes;
ROLLBACK;
WITH gone AS (DELETE FROM routes WHERE route = 'R1' RETURNING *) INSERT INTO routes SELECT * FROM gone;
CREATE FUNCTION add_note(note integer, name text) RETURNS integer LANGUAGE plpgsql AS $$
  DECLARE result integer;
  BEGIN
    INSERT INTO notes (id, route) VALUES (note, name) RETURNING id INTO result;
    INSERT INTO routes VALUES (name) ON CONFLICT DO NOTHING;
    RETURN result;
  EXCEPTION WHEN foreign_key_violation THEN RETURN -1;
  END $$;
SELECT add_note(7, 'R7'), add_note(8, 'R1');
DROP FUNCTION add_note;
-- Deferred checks.
CREATE TABLE tariffs (id integer PRIMARY KEY, route text REFERENCES routes DEFERRABLE INITIALLY DEFERRED);
INSERT INTO tariffs VALUES (1, 'D1');
BEGIN;
INSERT INTO tariffs VALUES (1, 'D1'), (2, 'D2'), (3, 'R1');
INSERT INTO routes VALUES ('D1');
DELETE FROM tariffs WHERE id = 2;
COMMIT;
BEGIN;
DELETE FROM routes WHERE route = 'D1';
SAVEPOINT s;
INSERT INTO routes VALUES ('D1');
SET CONSTRAINTS ALL IMMEDIATE;
INSERT INTO tariffs VALUES (4, 'D4');
ROLLBACK TO s;
UPDATE tariffs SET route = 'D4' WHERE id = 3;
UPDATE tariffs SET route = NULL WHERE id = 3;
COMMIT;
TABLE tariffs;
ALTER TABLE tariffs ALTER CONSTRAINT tariffs_route_fkey DEFERRABLE INITIALLY IMMEDIATE;
BEGIN;
SET CONSTRAINTS tariffs_route_fkey DEFERRED;
INSERT INTO tariffs VALUES (4, 'D4');
SET CONSTRAINTS tariffs_route_fkey IMMEDIATE;
ROLLBACK;
SET CONSTRAINTS absent DEFERRED;
SET CONSTRAINTS notes_route_fkey DEFERRED;
-- Existing rows.
ALTER TABLE slots ADD FOREIGN KEY (route) REFERENCES routes;
ALTER TABLE slots ADD FOREIGN KEY (route) REFERENCES routes NOT VALID;
UPDATE slots SET price = 1 WHERE route = 'R3';
INSERT INTO slots (site, id, route) VALUES (1, 50, 'R3');
ALTER TABLE slots VALIDATE CONSTRAINT slots_route_fkey;
INSERT INTO routes VALUES ('R2'), ('R3');
ALTER TABLE slots VALIDATE CONSTRAINT slots_route_fkey;
ALTER TABLE slots ADD COLUMN part integer DEFAULT 99 REFERENCES parts;
ALTER TABLE slots ADD COLUMN part integer DEFAULT 11 REFERENCES parts;
DELETE FROM parts;
ALTER TABLE slots DROP COLUMN part;
DELETE FROM parts WHERE id = 11;
ALTER TABLE slots ADD CONSTRAINT costly CHECK (price > 1) NOT VALID;
UPDATE slots SET available = available + 1 WHERE site = 1 AND id = 3;
ALTER TABLE slots VALIDATE CONSTRAINT costly;
ALTER TABLE slots VALIDATE CONSTRAINT slots_pkey;
-- Dependencies.
TRUNCATE orders;
TRUNCATE orders CASCADE;
SELECT count(*) FROM notes;
DROP TABLE orders;
DROP TABLE orders CASCADE;
INSERT INTO legs VALUES (1, 1, 1, 1);
ALTER TABLE notes DROP CONSTRAINT notes_route_fkey;
INSERT INTO notes (id, route) VALUES (1, 'none');
CREATE TABLE cards (site integer, name text, FOREIGN KEY (site, name) REFERENCES customers (site, name));
INSERT INTO cards VALUES (2, 'c1');
INSERT INTO cards VALUES (2, 'c2');
ALTER TABLE customers DROP CONSTRAINT customers_site_name_key;
ALTER TABLE customers DROP COLUMN name CASCADE;
INSERT INTO cards VALUES (2, 'c2');
CREATE TABLE defaulted (id integer PRIMARY KEY, parent integer REFERENCES defaulted ON UPDATE SET DEFAULT ON DELETE SET DEFAULT);
SELECT update_rule::text, delete_rule::text FROM information_schema.referential_constraints WHERE constraint_name = 'defaulted_parent_fkey';
DROP TABLE defaulted;
