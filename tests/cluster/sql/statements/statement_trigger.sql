CREATE TABLE events (number serial, entry text);
CREATE TABLE trips (site integer, id integer, seats integer DEFAULT 0, code text UNIQUE,
  PRIMARY KEY (site, id)) /*PLACEMENT*/;
CREATE TABLE legs (site integer, id integer PRIMARY KEY, trip_id integer, version integer DEFAULT 0,
  trip_code text REFERENCES trips (code) ON DELETE SET NULL ON UPDATE CASCADE,
  FOREIGN KEY (site, trip_id) REFERENCES trips ON DELETE CASCADE ON UPDATE CASCADE) /*PLACEMENT*/;
CREATE TABLE stops (leg_id integer REFERENCES legs ON DELETE CASCADE, name text);
CREATE FUNCTION log_event() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
  INSERT INTO events (entry) VALUES (concat_ws(' ', TG_TABLE_NAME, TG_WHEN, TG_OP, TG_LEVEL,
    to_jsonb(OLD), to_jsonb(NEW), (SELECT count(*) FROM trips)));
  RETURN NEW; END $$;
CREATE FUNCTION raise_version() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
  NEW.version := OLD.version + 1; RETURN NEW; END $$;
-- Statement triggers.
CREATE TRIGGER a BEFORE INSERT OR UPDATE OR DELETE ON trips EXECUTE FUNCTION log_event();
CREATE TRIGGER b AFTER INSERT OR UPDATE OR DELETE ON trips FOR EACH STATEMENT EXECUTE FUNCTION log_event();
CREATE TRIGGER c AFTER INSERT OR UPDATE OR DELETE ON trips FOR EACH ROW EXECUTE FUNCTION log_event();
CREATE TRIGGER d AFTER UPDATE OF code ON trips WHEN (now() IS NOT NULL) EXECUTE FUNCTION log_event();
CREATE TRIGGER e AFTER UPDATE ON trips WHEN (NEW.id > 0) EXECUTE FUNCTION log_event();
INSERT INTO trips VALUES (1, 1, 5, 'a'), (2, 2, 5, 'b'), (3, 3, 5, 'c');
INSERT INTO trips SELECT 1, 10 + count(*), 0 FROM events RETURNING id;
UPDATE trips SET seats = seats - 1 WHERE site = 2 AND id = 2;
UPDATE trips SET code = 'z' WHERE false;
DELETE FROM trips WHERE id > 10;
INSERT INTO trips VALUES (1, 1);
-- Upserts.
INSERT INTO trips VALUES (1, 1, 2), (1, 4, 2)
  ON CONFLICT (site, id) DO UPDATE SET seats = trips.seats + excluded.seats;
INSERT INTO trips VALUES (1, 9, 2, 'b') ON CONFLICT (code) DO UPDATE SET seats = trips.seats + 1
  RETURNING *;
INSERT INTO trips VALUES (1, 1) ON CONFLICT (site, id) DO UPDATE SET seats = 0 WHERE false;
INSERT INTO trips VALUES (1, 1) ON CONFLICT DO NOTHING;
SELECT entry FROM events ORDER BY number;
SELECT tgname, pg_get_triggerdef(oid, true) FROM pg_trigger WHERE tgname IN ('a', 'b', 'c');
SELECT DISTINCT trigger_name::text, action_orientation::text FROM information_schema.triggers;
-- Disabled triggers.
TRUNCATE events;
ALTER TABLE trips DISABLE TRIGGER USER;
ALTER TABLE trips ENABLE TRIGGER c;
ALTER TABLE trips DISABLE TRIGGER missing;
UPDATE trips SET seats = 9 WHERE id = 3;
SELECT tgname, tgenabled FROM pg_trigger WHERE tgname IN ('a', 'b', 'c');
BEGIN;
ALTER TABLE trips DISABLE TRIGGER c;
UPDATE trips SET seats = 8 WHERE id = 3;
ROLLBACK;
ALTER TABLE events DISABLE TRIGGER ALL;
UPDATE trips SET seats = 7 WHERE id = 3;
SELECT entry FROM events ORDER BY number;
-- The actions of foreign keys.
INSERT INTO legs (site, id, trip_id, trip_code) VALUES (1, 1, 1, 'b'), (2, 2, 2, 'c'), (3, 3, 3, NULL);
INSERT INTO stops VALUES (1, 'north'), (3, 'south');
CREATE TRIGGER logged AFTER UPDATE OR DELETE ON legs FOR EACH ROW EXECUTE FUNCTION log_event();
CREATE TRIGGER logged AFTER DELETE ON stops FOR EACH ROW EXECUTE FUNCTION log_event();
CREATE TRIGGER versioned BEFORE UPDATE ON legs FOR EACH ROW EXECUTE FUNCTION raise_version();
TRUNCATE events;
UPDATE trips SET code = 'd' WHERE code = 'b';
UPDATE trips SET site = 2, id = 7 WHERE id = 1;
INSERT INTO trips VALUES (2, 2) ON CONFLICT (site, id) DO UPDATE SET id = 8;
SELECT entry FROM events ORDER BY number;
DELETE FROM trips WHERE id = 3;
WITH first AS (DELETE FROM trips WHERE id = 7) DELETE FROM trips WHERE id = 4;
SELECT entry FROM events;
SELECT * FROM legs;
DROP TABLE events, stops, legs, trips;
DROP FUNCTION log_event, raise_version;
