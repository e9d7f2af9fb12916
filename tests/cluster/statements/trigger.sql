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
ALTER TABLE parcels DROP COLUMN weight;
DROP FUNCTION screen;
DROP TRIGGER screen ON parcels;
DROP TRIGGER screen ON parcels;
DROP FUNCTION screen, revise, record_change CASCADE;
UPDATE parcels SET weight = -1 RETURNING *;
