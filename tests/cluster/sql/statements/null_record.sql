-- A record is NULL or a row, whatever its fields are, and a trigger skips its row for NULL.
CREATE TABLE samples (id integer, form text, value integer);
CREATE FUNCTION find_sample(sample_id integer) RETURNS samples LANGUAGE sql
  AS 'SELECT * FROM samples WHERE id = sample_id';
CREATE FUNCTION revise_sample() RETURNS trigger LANGUAGE plpgsql AS $$
  DECLARE copy samples := NEW; empty samples; other record;
  BEGIN
  CASE coalesce(NEW.form, OLD.form)
  WHEN 'assigned null' THEN NEW := NULL; OLD := NULL; RETURN coalesce(NEW, OLD);
  WHEN 'unassigned row' THEN RETURN empty;
  WHEN 'copy of null' THEN NEW := empty; RETURN NEW;
  WHEN 'initialized' THEN RETURN copy;
  WHEN 'old' THEN RETURN OLD;
  WHEN 'copy of old' THEN other := OLD; RETURN other;
  WHEN 'null field' THEN empty.value := NULL; RETURN empty;
  WHEN 'field of old' THEN OLD.value := 7; RETURN OLD;
  WHEN 'into field' THEN SELECT NULL INTO empty.value; RETURN empty;
  WHEN 'into without row' THEN SELECT * INTO empty FROM samples WHERE id < 0; RETURN empty;
  WHEN 'constructor' THEN empty := ROW(NULL, NULL, NULL); RETURN empty;
  WHEN 'function' THEN RETURN find_sample(-1);
  WHEN 'coalesce' THEN RETURN coalesce(empty, NULL, copy);
  WHEN 'loop' THEN
    FOR empty IN SELECT n, 'looped', n FROM generate_series(100, 101) n LOOP
      IF empty.id = 101 THEN RETURN empty; END IF;
      empty := NULL;
    END LOOP;
  ELSE NULL;
  END CASE;
  RETURN coalesce(NEW, OLD);
  END $$;
CREATE VIEW forms AS SELECT id::integer, form FROM unnest(ARRAY['assigned null', 'unassigned row',
  'copy of null', 'initialized', 'old', 'copy of old', 'null field', 'field of old', 'into field',
  'into without row', 'constructor', 'function', 'coalesce', 'loop', 'plain'])
  WITH ORDINALITY AS list (form, id);
INSERT INTO samples SELECT id, form, 1 FROM forms;
CREATE TRIGGER revise BEFORE INSERT OR UPDATE OR DELETE ON samples
  FOR EACH ROW EXECUTE FUNCTION revise_sample();
BEGIN;
INSERT INTO samples SELECT id + 20, form, 2 FROM forms ORDER BY id RETURNING *;
ROLLBACK;
BEGIN;
UPDATE samples SET value = 3 RETURNING *;
SELECT * FROM samples;
ROLLBACK;
DELETE FROM samples RETURNING *;
SELECT * FROM samples;
DROP VIEW forms;
DROP TRIGGER revise ON samples;
DROP FUNCTION revise_sample;
DROP FUNCTION find_sample;
