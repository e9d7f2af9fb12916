-- BEFORE triggers and VOLATILE functions see the rows that their statement has written so far. No
-- result depends on the order of the rows, unless they are at one site and in key order.
CREATE TABLE berths (id integer PRIMARY KEY, site integer NOT NULL, slot integer, rank bigint,
  next_id integer REFERENCES berths) /*PLACEMENT*/;
CREATE TABLE picks (id integer);
INSERT INTO picks VALUES (1), (2), (2), (3), (4);
CREATE OR REPLACE FUNCTION count_berths(slot_id integer) RETURNS bigint LANGUAGE plpgsql
  AS 'BEGIN RETURN (SELECT count(*) FROM berths WHERE slot = slot_id); END';
INSERT INTO berths VALUES (1, 1, 0, count_berths(0), 2), (2, 2, 0, count_berths(0), 1) RETURNING *;
INSERT INTO berths SELECT n, n % 3 + 1, 0, (SELECT count(*) FROM berths WHERE id < n)
  FROM generate_series(3, 9) n WHERE count_berths(0) < 6 RETURNING *;
INSERT INTO berths SELECT n, 1, 9, total FROM generate_series(10, 12) n,
  LATERAL count_berths(9 + n - n) total RETURNING *;
INSERT INTO berths SELECT n, 1, 9, (SELECT count_berths(9 + n - n)) FROM generate_series(13, 14) n
  RETURNING *;
INSERT INTO berths SELECT n, 1, 9, count_berths(9), 99 FROM generate_series(15, 16) n;
WITH source AS (SELECT count_berths(9) AS total FROM generate_series(1, 2))
  INSERT INTO berths SELECT 100 + total, 1, 9 FROM source RETURNING *;
WITH source AS MATERIALIZED (SELECT count_berths(9) AS total FROM generate_series(1, 2))
  INSERT INTO berths SELECT 100 + total, 1, 9 FROM source RETURNING *;
INSERT INTO berths SELECT 100 + count_berths(9), 1, 9
  UNION ALL SELECT 100 + total, 2, 9 FROM count_berths(9) total RETURNING *;
INSERT INTO berths VALUES (100 + (SELECT count_berths(9)), 1, 9), (100 + (SELECT count_berths(9)), 2, 9)
  RETURNING *;
INSERT INTO berths VALUES (10, 1, 9), (15, 1, 9), (11, 1, 9)
  ON CONFLICT (id) DO UPDATE SET rank = count_berths(9) RETURNING *;
DELETE FROM berths WHERE slot = 9 AND count_berths(9) > 2;
DELETE FROM berths WHERE slot = 9 RETURNING count_berths(9);
UPDATE berths SET slot = 1 WHERE count_berths(1) < 2;
UPDATE berths SET slot = 2 FROM picks WHERE picks.id = berths.id AND count_berths(2) < 3;
UPDATE berths SET slot = 3, rank = count_berths(3) FROM picks WHERE picks.id = berths.id RETURNING rank;
UPDATE berths SET slot = 4, site = site % 3 + 1 FROM picks WHERE picks.id = berths.id
  RETURNING count_berths(4);
WITH changed AS (UPDATE berths SET slot = 5 RETURNING count_berths(5) AS total) SELECT * FROM changed;
WITH changed AS (UPDATE berths SET slot = 6 RETURNING count_berths(6)) SELECT 1;
WITH changed AS (UPDATE berths SET slot = 7 WHERE id = 1 RETURNING id)
  UPDATE berths SET slot = 8, rank = count_berths(8) FROM changed RETURNING rank;
SELECT id, site, slot FROM berths;
CREATE OR REPLACE FUNCTION find_first_pick() RETURNS integer LANGUAGE plpgsql
  AS 'BEGIN RETURN (SELECT min(id) FROM picks); END';
TRUNCATE picks;
ALTER TABLE picks ADD PRIMARY KEY (id);
INSERT INTO picks SELECT generate_series(1, 4);
DELETE FROM picks WHERE id = (SELECT find_first_pick());
DELETE FROM picks WHERE id = find_first_pick();

-- An upsert still cannot affect a row twice.
INSERT INTO berths VALUES (20, 1, 0, count_berths(0)), (20, 1, 0, count_berths(0))
  ON CONFLICT (id) DO UPDATE SET rank = 0 WHERE false;
INSERT INTO berths VALUES (1, 1, 0, count_berths(0)), (1, 2, 0, count_berths(0))
  ON CONFLICT (id) DO UPDATE SET rank = 0;
INSERT INTO berths VALUES (1, 1, 0, count_berths(0)), (1, 2, 0, count_berths(0))
  ON CONFLICT (id) DO UPDATE SET rank = 0 WHERE excluded.site = 2;
INSERT INTO berths VALUES (20, 1, 0, count_berths(0)), (20, 2, 0, 0), (21, 3, 0, count_berths(0))
  ON CONFLICT DO NOTHING RETURNING *;
INSERT INTO picks VALUES (5), (find_first_pick()) ON CONFLICT (id) DO UPDATE SET id = 6 WHERE false;

-- Triggers that read their table.
CREATE TABLE seats (id serial PRIMARY KEY, coach integer, rank bigint, visit_count integer DEFAULT 0);
CREATE OR REPLACE FUNCTION count_seats(integer) RETURNS bigint LANGUAGE sql STABLE
  AS 'SELECT count(*) FROM seats WHERE coach = $1';
CREATE OR REPLACE FUNCTION rank_seat() RETURNS trigger LANGUAGE plpgsql
  AS 'BEGIN NEW.rank = count_seats(NEW.coach); RETURN NEW; END';
CREATE TRIGGER rank_seat BEFORE INSERT OR UPDATE OF coach ON seats FOR EACH ROW EXECUTE FUNCTION rank_seat();
INSERT INTO seats (coach) VALUES (1), (1), (2) RETURNING *;
INSERT INTO seats (coach) SELECT coach FROM seats ORDER BY id RETURNING *;
UPDATE seats SET coach = 3 RETURNING *;
CREATE OR REPLACE FUNCTION keep_four_seats() RETURNS trigger LANGUAGE plpgsql
  AS 'BEGIN IF (SELECT count(*) FROM seats) <= 4 THEN RETURN NULL; END IF; RETURN OLD; END';
CREATE TRIGGER keep_four BEFORE DELETE ON seats FOR EACH ROW EXECUTE FUNCTION keep_four_seats();
DELETE FROM seats RETURNING id;
DROP TRIGGER keep_four ON seats;

-- Routines that write it.
CREATE OR REPLACE FUNCTION visit_seat(integer) RETURNS integer LANGUAGE sql
  AS 'UPDATE seats SET visit_count = visit_count + 1 WHERE id = $1 RETURNING id';
UPDATE seats SET rank = visit_seat(id);
UPDATE seats SET rank = visit_seat(id + 1);
UPDATE seats SET rank = 0 WHERE id = (SELECT visit_seat(4));
DELETE FROM seats WHERE visit_seat(id) > 0;
CREATE OR REPLACE FUNCTION visit_neighbor() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
  PERFORM visit_seat(OLD.id + TG_ARGV[0]::integer);
  IF TG_ARGV[1] = 'skip' THEN RETURN NULL; ELSIF TG_OP = 'DELETE' THEN RETURN OLD; END IF;
  RETURN NEW; END $$;
CREATE TRIGGER visit BEFORE DELETE OR UPDATE OF rank ON seats FOR EACH ROW EXECUTE FUNCTION visit_neighbor('1');
UPDATE seats SET rank = 1;
DELETE FROM seats;
DROP TRIGGER visit ON seats;
CREATE TRIGGER visit BEFORE UPDATE OF rank ON seats FOR EACH ROW EXECUTE FUNCTION visit_neighbor('-1');
UPDATE seats SET rank = 2 RETURNING *;
DROP TRIGGER visit ON seats;
CREATE TRIGGER visit BEFORE DELETE ON seats FOR EACH ROW EXECUTE FUNCTION visit_neighbor('0', 'skip');
DELETE FROM seats;
DO $$ BEGIN DELETE FROM seats WHERE id = 3; IF NOT FOUND THEN RAISE 'no row'; END IF; END $$;
SELECT * FROM seats;
CREATE TABLE prices (id integer PRIMARY KEY, is_current boolean DEFAULT true);
CREATE UNIQUE INDEX ON prices (is_current) WHERE is_current;
CREATE OR REPLACE FUNCTION expire_prices() RETURNS trigger LANGUAGE plpgsql
  AS 'BEGIN UPDATE prices SET is_current = false; RETURN NEW; END';
CREATE TRIGGER expire BEFORE INSERT ON prices FOR EACH ROW EXECUTE FUNCTION expire_prices();
INSERT INTO prices VALUES (1), (2), (3);
SELECT * FROM prices;
DROP TRIGGER expire ON prices;

-- A foreign key reads and writes it too.
CREATE TABLE quotes (id integer PRIMARY KEY, price integer REFERENCES prices ON DELETE SET NULL, total integer);
CREATE OR REPLACE FUNCTION add_quote(integer) RETURNS boolean LANGUAGE sql
  AS 'INSERT INTO quotes VALUES ($1, $1) RETURNING false';
INSERT INTO prices SELECT n, add_quote(n - 1) FROM generate_series(4, 6) n;
CREATE OR REPLACE FUNCTION drop_price() RETURNS trigger LANGUAGE plpgsql
  AS 'BEGIN DELETE FROM prices WHERE id = OLD.price; RETURN OLD; END';
CREATE TRIGGER drop_price BEFORE DELETE ON quotes FOR EACH ROW EXECUTE FUNCTION drop_price();
DELETE FROM quotes;

-- UPDATE OF a generated column.
CREATE TABLE fares (net integer, note text, gross integer GENERATED ALWAYS AS (net * 2) STORED);
CREATE OR REPLACE FUNCTION pick_gross() RETURNS trigger LANGUAGE plpgsql
  AS 'BEGIN INSERT INTO picks VALUES (NEW.gross); RETURN NULL; END';
CREATE OR REPLACE FUNCTION raise_net() RETURNS trigger LANGUAGE plpgsql
  AS 'BEGIN NEW.net = NEW.net + 1; RETURN NEW; END';
CREATE TRIGGER pick_gross AFTER UPDATE OF gross ON fares FOR EACH ROW EXECUTE FUNCTION pick_gross();
INSERT INTO fares VALUES (10);
UPDATE fares SET note = 'a';
UPDATE fares SET net = 20;
CREATE TRIGGER raise_net BEFORE UPDATE ON fares FOR EACH ROW EXECUTE FUNCTION raise_net();
UPDATE fares SET note = 'b';
SELECT * FROM picks;
