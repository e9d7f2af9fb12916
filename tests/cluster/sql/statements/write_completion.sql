-- The order in which a statement moves rows, maintains global keys, runs the actions and checks of
-- foreign keys, and fires AFTER triggers.
CREATE TABLE depots (id integer PRIMARY KEY, site integer NOT NULL, label text) /*PLACEMENT*/;
CREATE TABLE cranes (site integer, id integer, depot integer REFERENCES depots
  ON UPDATE CASCADE ON DELETE CASCADE, PRIMARY KEY (site, id)) /*PLACEMENT*/;
CREATE TABLE notes (id integer, amount bigint);
CREATE OR REPLACE FUNCTION try_crane(crane_id integer, depot_id integer) RETURNS integer
  LANGUAGE plpgsql AS $$ BEGIN INSERT INTO cranes VALUES (1, crane_id, depot_id); RETURN 1;
  EXCEPTION WHEN foreign_key_violation THEN RETURN 0; END $$;
CREATE OR REPLACE FUNCTION add_depot(integer) RETURNS integer LANGUAGE sql
  AS 'INSERT INTO depots VALUES ($1, 3) RETURNING id';
CREATE OR REPLACE FUNCTION drop_crane(integer) RETURNS integer LANGUAGE sql
  AS 'DELETE FROM cranes WHERE id = $1 RETURNING id';
CREATE OR REPLACE FUNCTION drop_depot(integer) RETURNS integer LANGUAGE sql
  AS 'DELETE FROM depots WHERE id = $1 RETURNING id';
CREATE OR REPLACE FUNCTION count_cranes() RETURNS bigint LANGUAGE plpgsql
  AS 'BEGIN RETURN (SELECT count(*) FROM cranes); END';
INSERT INTO depots VALUES (2, 3, 'a'), (3, 2, 'b'), (4, 1, 'c');
INSERT INTO cranes VALUES (1, 1, 2), (2, 2, 3), (3, 3, 4);

-- A routine neither completes nor discards the work of the statement that calls it.
WITH moved AS (UPDATE depots SET site = site % 3 + 1 RETURNING id)
  SELECT try_crane(10 + id, 99), try_crane(20 + id, id) FROM moved;
SELECT * FROM depots;
WITH added AS (INSERT INTO cranes VALUES (2, 30, 98) RETURNING id)
  INSERT INTO notes SELECT id, try_crane(31, 2) FROM added;
WITH added AS (INSERT INTO cranes VALUES (2, 30, 50) RETURNING depot)
  SELECT add_depot(depot) FROM added;
INSERT INTO cranes VALUES (2, 32, 51) RETURNING add_depot(depot);
WITH added AS (INSERT INTO cranes VALUES (2, 33, 97) RETURNING id) SELECT drop_crane(id) FROM added;
WITH unread AS (INSERT INTO cranes VALUES (2, 34, 2)) SELECT count_cranes();
SELECT * FROM cranes;

-- Only the actions of a routine's statements are visible, and only to VOLATILE routines.
BEGIN;
DELETE FROM depots WHERE id = 2 RETURNING count_cranes();
WITH dropped AS (DELETE FROM depots WHERE id = 3 RETURNING id) SELECT count_cranes() FROM dropped;
UPDATE depots SET id = 40 WHERE id = 4 RETURNING (SELECT count(*) FROM cranes WHERE depot = depots.id);
SELECT drop_depot(n), (SELECT count(*) FROM cranes WHERE depot = n), count_cranes()
  FROM generate_series(50, 51) n;
ROLLBACK;

-- Each child follows its parent.
TRUNCATE depots, cranes;
INSERT INTO depots SELECT n, 3 - n % 3, 'depot' || n FROM generate_series(2, 9) n;
INSERT INTO cranes SELECT n % 3 + 1, n, n FROM generate_series(2, 9) n;
UPDATE depots SET id = id - 1;
SELECT cranes.id, label FROM cranes JOIN depots ON depot = depots.id;
UPDATE depots SET id = 3 - id WHERE id < 3;
WITH dropped AS (DELETE FROM depots WHERE id = 1 RETURNING id)
  UPDATE depots SET id = dropped.id FROM dropped WHERE depots.id = 2;
WITH changed AS (UPDATE depots SET id = 20 WHERE id = 3 RETURNING id)
  UPDATE depots SET id = 3 FROM changed WHERE depots.id = 4;
SELECT cranes.id, label FROM cranes LEFT JOIN depots ON depot = depots.id;
CREATE TABLE rates (rate numeric PRIMARY KEY);
CREATE TABLE fees (rate numeric REFERENCES rates ON UPDATE CASCADE);
INSERT INTO rates VALUES (1.0), (2.0);
INSERT INTO fees SELECT * FROM rates;
UPDATE rates SET rate = round(rate, 2);
SELECT * FROM fees;
CREATE TABLE yards (site integer, id integer, PRIMARY KEY (site, id)) /*PLACEMENT*/;
CREATE TABLE links (site integer, origin integer, target_site integer, target integer,
  PRIMARY KEY (site, origin, target_site, target),
  FOREIGN KEY (site, origin) REFERENCES yards ON UPDATE CASCADE,
  FOREIGN KEY (target_site, target) REFERENCES yards ON UPDATE CASCADE) /*PLACEMENT*/;
CREATE TABLE tolls (id integer PRIMARY KEY, site integer NOT NULL, origin integer,
  target_site integer, target integer,
  FOREIGN KEY (site, origin, target_site, target) REFERENCES links ON UPDATE CASCADE) /*PLACEMENT*/;
INSERT INTO yards VALUES (2, 1), (1, 1);
INSERT INTO links VALUES (1, 1, 2, 1), (2, 1, 1, 1), (1, 1, 1, 1);
INSERT INTO tolls SELECT 10 * site + target_site, * FROM links;
UPDATE yards SET site = site + 1;
SELECT * FROM links;
SELECT * FROM tolls;
SELECT * FROM tolls WHERE id = 12;

-- AFTER triggers follow the whole statement.
CREATE OR REPLACE FUNCTION note_cranes() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
  INSERT INTO notes SELECT coalesce(NEW.id, OLD.id), count(*) FROM cranes; RETURN NULL; END $$;
CREATE OR REPLACE FUNCTION count_notes() RETURNS bigint LANGUAGE plpgsql
  AS 'BEGIN RETURN (SELECT count(*) FROM notes); END';
CREATE TRIGGER note_cranes AFTER INSERT OR UPDATE OR DELETE ON depots
  FOR EACH ROW EXECUTE FUNCTION note_cranes();
WITH unread AS (INSERT INTO cranes VALUES (1, 60, 60)) INSERT INTO depots VALUES (60, 2);
WITH unread AS (INSERT INTO depots VALUES (61, 2)) INSERT INTO cranes VALUES (1, 61, 61);
WITH unread AS (DELETE FROM depots WHERE id = 60) SELECT 1;
INSERT INTO depots VALUES (62, 1), (63, 2) RETURNING count_notes();
WITH added AS (INSERT INTO depots VALUES (64, 1), (65, 2) RETURNING id)
  SELECT count_notes() FROM added LIMIT 1;
CREATE OR REPLACE FUNCTION add_two_depots(integer) RETURNS integer LANGUAGE sql STRICT
  AS 'INSERT INTO depots VALUES ($1, 3), ($1 + 1, 3) RETURNING id';
SELECT add_two_depots(66), add_two_depots(NULL);
DO $$ DECLARE total bigint; BEGIN
  WITH added AS (INSERT INTO depots VALUES (70, 1), (71, 1) RETURNING id)
    SELECT try_crane(id, id) INTO total FROM added;
  UPDATE depots SET label = 'x' WHERE id >= 70;
  GET DIAGNOSTICS total = ROW_COUNT;
  INSERT INTO notes VALUES (0, total); END $$;
SELECT * FROM notes;

-- Each row of an upsert on a global key meets the rows before it.
CREATE TABLE badges (site integer, id integer, code integer UNIQUE, hit_count integer DEFAULT 0,
  PRIMARY KEY (site, id)) /*PLACEMENT*/;
INSERT INTO badges VALUES (1, 1, 10), (2, 2, 20);
INSERT INTO badges VALUES (2, 3, 10), (3, 4, 11) ON CONFLICT (code) DO UPDATE SET code = 11;
INSERT INTO badges VALUES (3, 4, 11), (2, 3, 10) ON CONFLICT (code) DO UPDATE SET code = 11;
INSERT INTO badges VALUES (2, 3, 10), (3, 4, 10), (1, 5, 10)
  ON CONFLICT (code) DO UPDATE SET code = badges.code + 1;
INSERT INTO badges VALUES (2, 3, 10), (3, 4, 10), (3, 5, 20), (1, 6, 20)
  ON CONFLICT (code) DO UPDATE SET code = badges.code + 1 RETURNING *;
INSERT INTO badges VALUES (2, 7, 11), (3, 8, 11)
  ON CONFLICT (code) DO UPDATE SET site = excluded.site WHERE excluded.id = 8 RETURNING *;
INSERT INTO badges VALUES (1, 7, 30), (2, 8, 30) ON CONFLICT (code) DO UPDATE SET hit_count = 1 WHERE false;
SELECT * FROM badges;
SELECT * FROM badges WHERE code = 11;

-- A trigger moves the row of an upsert.
CREATE TABLE tugs (site integer, id integer, station integer, PRIMARY KEY (site, id)) /*PLACEMENT*/;
CREATE OR REPLACE FUNCTION derive_site() RETURNS trigger LANGUAGE plpgsql
  AS 'BEGIN NEW.site = NEW.station / 100; RETURN NEW; END';
CREATE TRIGGER derive_site BEFORE UPDATE ON tugs FOR EACH ROW EXECUTE FUNCTION derive_site();
INSERT INTO tugs VALUES (1, 1, 101), (1, 2, 102), (3, 2, 302);
INSERT INTO tugs VALUES (1, 1, 205), (1, 2, 103), (1, 3, 104)
  ON CONFLICT (site, id) DO UPDATE SET station = excluded.station RETURNING *;
INSERT INTO tugs VALUES (1, 2, 303) ON CONFLICT (site, id) DO UPDATE SET station = excluded.station;
INSERT INTO tugs VALUES (1, 2, NULL) ON CONFLICT (site, id) DO UPDATE SET station = excluded.station;
SELECT * FROM tugs;
