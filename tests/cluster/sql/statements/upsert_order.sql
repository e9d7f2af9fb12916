-- The AFTER row triggers of an upsert fire in the order of its input, whatever the rows' sites.
CREATE TABLE fares (site integer, id integer, price numeric(6, 2), code text,
                    doubled numeric GENERATED ALWAYS AS (2 * price) STORED, PRIMARY KEY (site, id))
  /*PLACEMENT*/;
CREATE TABLE history (position integer PRIMARY KEY, event text, price numeric);
CREATE FUNCTION record_price() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
  INSERT INTO history SELECT count(*), TG_OP, NEW.price FROM history; RETURN NULL; END $$;
CREATE TRIGGER record_price AFTER INSERT OR UPDATE ON fares
  FOR EACH ROW EXECUTE FUNCTION record_price();
INSERT INTO fares VALUES (3, 1, 10), (1, 1, 20), (2, 1, 30), (1, 2, 40)
  ON CONFLICT (site, id) DO UPDATE SET price = excluded.price;
INSERT INTO fares VALUES (1, 1, 5), (3, 1, 11), (1, 3, 50), (2, 1, 1), (3, 2, 60), (2, 2, 70), (1, 2, 41)
  ON CONFLICT (site, id) DO UPDATE SET price = excluded.price WHERE excluded.price > fares.price;
INSERT INTO fares VALUES (1, 1, 1), (3, 3, 2.004), (1, 4, 3), (3, 3, 4), (2, 3, 5), (3, 4, 6), (1, 5, 7)
  ON CONFLICT DO NOTHING;
INSERT INTO fares SELECT 3 - n % 3, n / 2, 100 + n FROM generate_series(0, 20) n
  ON CONFLICT (site, id) DO UPDATE SET price = excluded.price;
SELECT * FROM history ORDER BY position;
DELETE FROM history;
-- A key that spans the sites.
CREATE UNIQUE INDEX ON fares (code);
INSERT INTO fares VALUES (3, 20, 1, 'a'), (1, 20, 2, 'b'), (2, 20, 3, 'a'), (2, 21, 4, 'c'), (1, 21, 5, 'd')
  ON CONFLICT DO NOTHING;
INSERT INTO fares VALUES (1, 30, 6, 'c'), (3, 30, 7, 'e'), (2, 30, 8, 'b'), (1, 31, 9, 'a')
  ON CONFLICT (code) DO UPDATE SET price = excluded.price;
SELECT * FROM history ORDER BY position;
