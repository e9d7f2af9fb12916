CREATE TABLE audit (id serial PRIMARY KEY, entry text);
CREATE TABLE parcels (site integer, id serial, weight integer, revision integer DEFAULT 0, PRIMARY KEY (site, id)) /*PLACEMENT*/;
CREATE FUNCTION revise() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.revision = OLD.revision + 1; RETURN NEW; END $$;
CREATE FUNCTION screen() RETURNS trigger LANGUAGE plpgsql AS $$
  BEGIN
    IF TG_OP = 'DELETE' THEN
      IF OLD.weight = 7 THEN RETURN NULL; END IF;
      RETURN OLD;
    END IF;
    IF NEW.weight < 0 THEN RAISE check_violation USING CONSTRAINT = TG_NAME; END IF;
    IF NEW.weight = 0 OR NEW.id IS NULL THEN RETURN NULL; END IF;
    NEW.weight := least(NEW.weight, (SELECT max(distance) FROM routes));
    RETURN NEW;
  END $$;
CREATE FUNCTION record_change() RETURNS trigger LANGUAGE plpgsql AS $$
  BEGIN
    INSERT INTO audit (entry) VALUES (concat_ws(' ', TG_WHEN, TG_OP, TG_TABLE_NAME, TG_ARGV[0], OLD.weight, NEW.weight,
      NEW.revision, (SELECT count(*) FROM parcels)));
    RETURN coalesce(NEW, OLD);
  END $$;
SELECT revise();
CREATE TRIGGER bad BEFORE UPDATE ON parcels FOR EACH ROW EXECUTE FUNCTION absent();
CREATE TRIGGER bad BEFORE INSERT ON parcels FOR EACH ROW WHEN (OLD.id > 0) EXECUTE FUNCTION revise();
CREATE TRIGGER revise BEFORE UPDATE ON parcels FOR EACH ROW EXECUTE FUNCTION revise();
CREATE TRIGGER revise BEFORE UPDATE ON parcels FOR EACH ROW EXECUTE FUNCTION revise();
INSERT INTO parcels VALUES (1, 101, 5), (2, 102, 6);
UPDATE parcels SET weight = weight + 1 RETURNING *;
INSERT INTO parcels VALUES (1, 101, 9) ON CONFLICT (site, id) DO UPDATE SET weight = excluded.weight RETURNING *;
CREATE TRIGGER screen BEFORE INSERT OR DELETE OR UPDATE OF weight ON parcels FOR EACH ROW EXECUTE FUNCTION screen();
INSERT INTO parcels (site, weight) VALUES (3, 5000) RETURNING weight;
INSERT INTO parcels VALUES (1, 103, 0), (2, 104, 4) RETURNING *;
INSERT INTO parcels VALUES (1, 105, -1);
INSERT INTO parcels SELECT site, id + 200, id - 1 FROM customers WHERE id < 4;
UPDATE parcels SET weight = weight - 1 RETURNING site, weight, revision;
UPDATE parcels SET weight = parcels.weight + 1 FROM slots WHERE slots.site = parcels.site;
UPDATE parcels SET weight = -weight WHERE id = 101;
DELETE FROM parcels WHERE weight >= 7 RETURNING weight;
CREATE TRIGGER written AFTER INSERT OR DELETE ON parcels FOR EACH ROW EXECUTE FUNCTION record_change('row');
CREATE TRIGGER changed AFTER UPDATE ON parcels FOR EACH ROW WHEN (OLD.weight IS DISTINCT FROM NEW.weight)
  EXECUTE FUNCTION record_change();
INSERT INTO parcels VALUES (1, 301, 11), (2, 302, 12);
UPDATE parcels SET weight = least(weight, 10) RETURNING id, weight, revision;
WITH gone AS (DELETE FROM parcels WHERE id > 300 RETURNING id) SELECT count(*) FROM gone;
WITH added AS (INSERT INTO parcels VALUES (3, 303, 13)) SELECT 1;
SELECT entry FROM audit;
-- An AFTER trigger gets each column that it reads, however it does so.
CREATE TABLE crates (site integer, id integer, a integer, b integer, c integer, d integer, e integer, f integer,
  twice integer GENERATED ALWAYS AS (a * 2) STORED, PRIMARY KEY (site, id)) /*PLACEMENT*/;
INSERT INTO crates VALUES (1, 1, 1, 2, 3, 4, 5, 6), (2, 2, 2, 3, 4, 5, 6, 7);
CREATE FUNCTION record_parts() RETURNS trigger LANGUAGE plpgsql AS $$
  DECLARE first integer := OLD.a; second integer; item record;
  BEGIN
    SELECT NEW.b INTO second;
    FOR item IN SELECT n FROM generate_series(1, OLD.c) n WHERE n = ANY (SELECT OLD.d - 1) LOOP
      INSERT INTO audit (entry) VALUES (concat_ws(' ', 'parts', first, second, item.n, (SELECT (SELECT OLD.e)), OLD.twice, NEW.twice));
    END LOOP;
    NEW.f := NEW.f + 1;
    IF NEW.f > 7 THEN INSERT INTO audit (entry) VALUES ('parts ' || NEW.f); END IF;
    RETURN NEW;
  END $$;
CREATE FUNCTION record_rows() RETURNS trigger LANGUAGE plpgsql AS $$
  BEGIN INSERT INTO audit (entry) VALUES ('rows ' || to_jsonb(OLD)::text || to_jsonb(NEW)::text); RETURN NEW; END $$;
CREATE TRIGGER parts AFTER UPDATE ON crates FOR EACH ROW EXECUTE FUNCTION record_parts();
CREATE TRIGGER whole AFTER UPDATE ON crates FOR EACH ROW WHEN (OLD.twice <> NEW.twice OR OLD.site <> NEW.site) EXECUTE FUNCTION record_rows();
UPDATE crates SET a = a + 1, e = 0 RETURNING *;
UPDATE crates SET b = b + 1 WHERE id = 1 RETURNING b;
UPDATE crates SET site = 3 WHERE id = 1;
UPDATE crates SET b = b + slots.id FROM slots WHERE (slots.site, slots.id) = (crates.site, crates.id) AND b < 100;
SELECT entry FROM audit WHERE entry ~ '^(parts|rows)';
DROP TABLE crates;
DROP FUNCTION record_parts, record_rows;
ALTER TABLE parcels DROP COLUMN weight;
DROP FUNCTION screen;
DROP TRIGGER screen ON parcels;
DROP TRIGGER screen ON parcels;
DROP FUNCTION screen, revise, record_change CASCADE;
UPDATE parcels SET weight = -1 RETURNING *;

-- A BEFORE trigger sees the earlier rows of its statement.
CREATE TABLE queue (site integer, id integer, rank integer, PRIMARY KEY (site, id)) /*PLACEMENT*/;
CREATE FUNCTION assign_rank() RETURNS trigger LANGUAGE plpgsql AS $$
  BEGIN NEW.rank := (SELECT coalesce(max(rank), 0) + 1 FROM queue); RETURN NEW; END $$;
CREATE FUNCTION keep_last() RETURNS trigger LANGUAGE plpgsql AS $$
  BEGIN IF (SELECT count(*) FROM queue) = 1 THEN RETURN NULL; END IF; RETURN OLD; END $$;
CREATE TRIGGER assign_rank BEFORE INSERT OR UPDATE ON queue FOR EACH ROW EXECUTE FUNCTION assign_rank();
CREATE TRIGGER keep_last BEFORE DELETE ON queue FOR EACH ROW EXECUTE FUNCTION keep_last();
INSERT INTO queue VALUES (2, 1), (1, 2), (3, 3) RETURNING *;
INSERT INTO queue SELECT 1, n FROM generate_series(4, 6) n RETURNING *;
UPDATE queue SET rank = 0 RETURNING rank;
UPDATE queue SET rank = 0 FROM slots WHERE slots.site = queue.site RETURNING rank;
DELETE FROM queue;
SELECT count(*) FROM queue;

-- Assigning a field makes a record differ from NULL, so this trigger lets the DELETE proceed.
CREATE OR REPLACE FUNCTION keep_last() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.rank := NULL; RETURN NEW; END $$;
DELETE FROM queue;
DROP FUNCTION assign_rank, keep_last CASCADE;

-- A trigger that only reads is probed for several rows at once, and may raise an error there.
INSERT INTO queue VALUES (1, 1), (2, 2), (3, 3);
CREATE FUNCTION check_rank() RETURNS trigger LANGUAGE plpgsql AS $$
  BEGIN IF EXISTS (SELECT FROM customers WHERE id = NEW.id) THEN RAISE 'taken'; END IF; RETURN NEW; END $$;
CREATE TRIGGER check_rank BEFORE INSERT OR UPDATE ON queue FOR EACH ROW EXECUTE FUNCTION check_rank();
INSERT INTO queue VALUES (1, 20), (2, 5), (3, 21);
UPDATE queue SET rank = 1;
DROP FUNCTION check_rank CASCADE;

-- A statement that writes one row at a time still has the checks of a whole statement.
CREATE TABLE folders (id serial PRIMARY KEY, parent_id integer REFERENCES folders, depth integer);
CREATE FUNCTION compute_depth() RETURNS trigger LANGUAGE plpgsql AS $$
  BEGIN NEW.depth := 1 + coalesce((SELECT depth FROM folders WHERE id = NEW.parent_id), 0); RETURN NEW; END $$;
CREATE TRIGGER compute_depth BEFORE INSERT ON folders FOR EACH ROW EXECUTE FUNCTION compute_depth();
INSERT INTO folders (parent_id) VALUES (NULL), (1), (2) RETURNING *;
INSERT INTO folders VALUES (10, 11), (11, 3) RETURNING *;
INSERT INTO folders VALUES (12, 3), (13, 99);
INSERT INTO folders VALUES (14, 3), (3, 14) ON CONFLICT (id) DO UPDATE SET depth = excluded.depth RETURNING *;
INSERT INTO folders VALUES (15, 3), (15, 2) ON CONFLICT (id) DO UPDATE SET depth = excluded.depth;
CREATE FUNCTION find_next_depth() RETURNS integer LANGUAGE plpgsql AS $$ BEGIN RETURN (SELECT max(depth) + 1 FROM folders); END $$;
UPDATE folders SET depth = find_next_depth() FROM customers c WHERE c.site = folders.id RETURNING depth;
CREATE FUNCTION count_folders() RETURNS trigger LANGUAGE plpgsql AS $$
  BEGIN PERFORM count(*) FROM folders; RETURN OLD; END $$;
CREATE TRIGGER count_folders BEFORE DELETE ON folders FOR EACH ROW EXECUTE FUNCTION count_folders();
DELETE FROM folders WHERE id < 3;
DELETE FROM folders;
DROP FUNCTION compute_depth, find_next_depth, count_folders CASCADE;
