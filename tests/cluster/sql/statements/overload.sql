CREATE FUNCTION price(amount integer) RETURNS text RETURN 'integer';
CREATE FUNCTION price(amount numeric) RETURNS text RETURN 'numeric';
CREATE FUNCTION price(label text) RETURNS text RETURN 'text';
CREATE FUNCTION price(day date, rate integer DEFAULT 1) RETURNS text LANGUAGE plpgsql
  AS $$ BEGIN RETURN 'date ' || price(rate); END $$;
CREATE FUNCTION price() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.n := 7; RETURN NEW; END $$;
CREATE PROCEDURE price(flag boolean, INOUT total integer) LANGUAGE plpgsql AS $$ BEGIN total := 3; END $$;
CREATE FUNCTION price(other integer) RETURNS text RETURN 'duplicate';
CREATE OR REPLACE FUNCTION price(amount numeric) RETURNS text RETURN 'new numeric';
SELECT price(1), price(1.5), price('1'), price(NULL), price(current_date), price(2::bigint);
SELECT price(label => 'x'), price(amount => 1), price(rate => 2, day => '2030-01-01');
SELECT price(price(price(1))), price('x'::varchar);
SELECT price(1::smallint);
SELECT price(amount => '1');
SELECT price(true);
SELECT price(1, 2);
SELECT price(true, 1);
CALL price(true, 1);
CALL price(1);
CREATE FUNCTION price(day date) RETURNS text RETURN 'short';
SELECT price(current_date);
DROP FUNCTION price(date);
-- Other statements that name a routine.
CREATE TABLE quotes (n integer, note text DEFAULT price(2.5));
CREATE TRIGGER priced BEFORE INSERT ON quotes FOR EACH ROW EXECUTE FUNCTION price();
CREATE VIEW prices AS SELECT price(n) AS whole, price(note) AS noted FROM quotes;
INSERT INTO quotes DEFAULT VALUES RETURNING *;
COMMENT ON FUNCTION price(text) IS 'by label';
COMMENT ON FUNCTION price IS 'any';
CREATE ROLE quoter;
DO $$ BEGIN EXECUTE format('GRANT USAGE ON SCHEMA %I TO quoter', current_schema); END $$;
REVOKE EXECUTE ON FUNCTION price(numeric) FROM public;
SELECT oid::regprocedure, proname, obj_description(oid, 'pg_proc'), pg_function_is_visible(oid),
  has_function_privilege('quoter', oid, 'execute') FROM pg_proc WHERE proname = 'price';
SELECT 'price(text)'::regprocedure, has_function_privilege('quoter', 'price(numeric)', 'execute'),
  to_regprocedure('price(uuid)');
SELECT 'price'::regproc;
GRANT INSERT ON quotes TO quoter;
ALTER FUNCTION price(date, integer) OWNER TO quoter;
SET ROLE quoter;
SELECT price(1);
SELECT price(1.5);
INSERT INTO quotes DEFAULT VALUES;
DROP FUNCTION price(text) CASCADE;
DROP FUNCTION price(date, integer);
RESET ROLE;
DROP FUNCTION price;
DROP FUNCTION price(text);
DROP FUNCTION price(numeric);
SELECT * FROM prices;
DROP FUNCTION price(integer) CASCADE;
SELECT price(1);
DROP FUNCTION price(numeric) CASCADE;
CREATE FUNCTION price(id uuid) RETURNS text RETURN 'uuid';
SELECT price(gen_random_uuid()), price('1'::text);
INSERT INTO quotes DEFAULT VALUES RETURNING *;
-- Routines in defaults.
CREATE TABLE counters (n integer);
INSERT INTO counters VALUES (0);
CREATE FUNCTION take_number() RETURNS integer LANGUAGE sql
  AS 'UPDATE counters SET n = n + 1 RETURNING n';
CREATE TABLE tickets (site integer, id integer DEFAULT take_number() * 10, PRIMARY KEY (site, id))
  /*PLACEMENT*/;
INSERT INTO tickets (site) VALUES (1), (2), (3) RETURNING id;
INSERT INTO tickets SELECT 2 FROM generate_series(1, 2) RETURNING id;
UPDATE tickets SET id = DEFAULT WHERE site = 3;
ALTER TABLE tickets ADD seat integer DEFAULT take_number();
SELECT sum(id), count(DISTINCT seat), (SELECT n FROM counters) FROM tickets;
SELECT column_default::text FROM information_schema.columns
  WHERE table_name = 'tickets' AND column_name = 'seat';
DROP TABLE quotes, tickets, counters;
DROP ROUTINE take_number, price(), price(text), price(uuid), price(boolean, integer);
DO $$ BEGIN EXECUTE format('REVOKE USAGE ON SCHEMA %I FROM quoter', current_schema); END $$;
DROP ROLE quoter;
