-- The names and row types of a routine that changes the schema.
CREATE TABLE holds (id integer PRIMARY KEY, customer integer, code varchar(3));
INSERT INTO holds VALUES (1, 7, 'a'), (2, 8, 'b'), (3, 9, 'c');

-- The query of CREATE TABLE AS sees variables.
CREATE FUNCTION select_by_variable(customer integer) RETURNS bigint LANGUAGE plpgsql AS $$
  #variable_conflict use_variable
  BEGIN
    CREATE TEMP TABLE selected ON COMMIT DROP AS SELECT h.id FROM holds h WHERE h.customer = customer;
    RETURN (SELECT count(*) FROM selected);
  END $$;
SELECT select_by_variable(7);
CREATE FUNCTION select_by_column(customer integer) RETURNS bigint LANGUAGE plpgsql AS $$
  #variable_conflict use_column
  BEGIN
    CREATE TEMP TABLE selected ON COMMIT DROP AS
      SELECT id FROM holds WHERE customer > select_by_column.customer;
    RETURN (SELECT count(*) FROM selected);
  END $$;
SELECT select_by_column(7);
CREATE FUNCTION select_ambiguously(customer integer) RETURNS void LANGUAGE plpgsql AS $$ BEGIN
  CREATE TABLE selected AS SELECT h.id FROM holds h WHERE h.customer = customer; END $$;
SELECT select_ambiguously(7);
CREATE FUNCTION select_by_number(integer, OUT row_count bigint) LANGUAGE plpgsql AS $$ BEGIN
  CREATE TEMP TABLE selected ON COMMIT DROP AS SELECT id FROM holds ORDER BY id LIMIT $1;
  GET DIAGNOSTICS row_count = ROW_COUNT; END $$;
SELECT select_by_number(2);
DO $$ DECLARE unused integer; BEGIN CREATE TABLE selected AS SELECT $1; END $$;
CREATE DOMAIN positive AS integer CHECK (VALUE > 0);
CREATE TABLE wagons (seats positive);
DO $$ <<outer_block>> DECLARE
    amount numeric(6, 2) := 1.5; seats wagons.seats%TYPE := 2; ids integer[] := '{1,3}';
    whole_row holds%ROWTYPE; any_row record; source CURSOR FOR SELECT 1;
  BEGIN
    SELECT * INTO whole_row FROM holds WHERE id = 2;
    SELECT 5 AS five, 'x' AS letter INTO any_row;
    DECLARE amount text := 'inner'; BEGIN
      FOR step IN 4..4 LOOP CASE 8 / step WHEN 2 THEN
        CREATE TABLE copied AS WITH chosen AS (SELECT id FROM holds WHERE id = ANY (ids))
          SELECT chosen.id AS chosen_id, amount, outer_block.amount AS outer_amount, seats, step,
                 found, whole_row.*, any_row.five, (SELECT any_row.letter) AS letter FROM chosen;
      END CASE; END LOOP;
    END;
  END $$;
SELECT * FROM copied ORDER BY 1;
SELECT attname, format_type(atttypid, atttypmod) FROM pg_attribute
  WHERE attrelid = 'copied'::regclass AND attnum > 0 ORDER BY attnum;
DO $$ DECLARE unassigned record; BEGIN CREATE TABLE selected AS SELECT unassigned.id; END $$;
DO $$ DECLARE reset record; BEGIN
  SELECT 1 AS id INTO reset; reset := NULL; CREATE TABLE selected AS SELECT reset.id; END $$;
DO $$ DECLARE id integer := 3; BEGIN
  EXECUTE 'CREATE TABLE dynamic_copy AS SELECT id, $2 AS note FROM holds WHERE customer = $1'
    USING 7, 'used'::text;
  EXECUTE 'CREATE TABLE empty_copy AS SELECT $1 AS day WITH NO DATA' USING current_date;
  END $$;
SELECT * FROM dynamic_copy;
SELECT * FROM empty_copy;
DO $$ DECLARE seats integer; BEGIN EXECUTE 'CREATE TABLE selected AS SELECT seats'; END $$;
DO $$ BEGIN EXECUTE 'CREATE TABLE selected AS SELECT $2' USING 1; END $$;
-- No other schema change sees them.
DO $$ DECLARE seats integer := 1; BEGIN CREATE VIEW seat_view AS SELECT seats; END $$;

-- EXECUTE runs its query to the end, and SELECT INTO does not.
CREATE TABLE releases (hold_id integer);
CREATE FUNCTION release_hold(hold_id integer) RETURNS integer LANGUAGE sql
  AS 'INSERT INTO releases VALUES (hold_id) RETURNING hold_id';
CREATE FUNCTION run_into(query text, OUT first_id integer, OUT row_count integer)
  LANGUAGE plpgsql AS $$ BEGIN
  EXECUTE query INTO first_id; GET DIAGNOSTICS row_count = ROW_COUNT; END $$;
SELECT * FROM run_into('SELECT release_hold(id) FROM holds ORDER BY id');
SELECT * FROM run_into('SELECT id, release_hold(id) FROM holds ORDER BY id DESC');
SELECT * FROM run_into('SELECT id FROM holds ORDER BY id');
SELECT * FROM run_into('SELECT 6 / (3 - n) FROM generate_series(1, 5) n');
SELECT * FROM run_into('SELECT n, 6 / (3 - n) FROM generate_series(1, 5) n');
CREATE SEQUENCE calls;
DO $$ DECLARE first_id integer; BEGIN
  EXECUTE 'SELECT nextval(''calls'') FROM generate_series(1, 5)' INTO STRICT first_id; END $$;
SELECT nextval('calls');
DO $$ DECLARE first_id integer; BEGIN
  EXECUTE ''; SELECT release_hold(id) INTO first_id FROM holds ORDER BY id; END $$;
SELECT hold_id, count(*) FROM releases GROUP BY 1;

-- A row variable gets the columns that its table has when it is assigned.
CREATE TABLE fares (id integer PRIMARY KEY, a integer, b integer, c integer, d integer, e integer,
                    f integer, price integer);
INSERT INTO fares VALUES (1, 1, 2, 3, 4, 5, 6, 100);
CREATE TABLE prices (step text, price text);
DO $$ DECLARE fare fares%ROWTYPE; other fares; same ALIAS FOR fare; any_row record;
    source refcursor;
  BEGIN
    ALTER TABLE fares DROP a;
    FOR fare IN SELECT * FROM fares LOOP INSERT INTO prices VALUES ('loop', fare.price); END LOOP;
    ALTER TABLE fares DROP b;
    INSERT INTO prices VALUES ('dropped field', fare.b);
    SELECT * INTO fare FROM fares;
    INSERT INTO prices VALUES ('into', same.price);
    ALTER TABLE fares DROP c;
    OPEN source FOR SELECT * FROM fares; FETCH source INTO fare; CLOSE source;
    INSERT INTO prices VALUES ('fetch', fare.price);
    ALTER TABLE fares DROP d;
    EXECUTE 'UPDATE fares SET e = 0 RETURNING *' INTO fare;
    INSERT INTO prices VALUES ('execute', fare.price);
    ALTER TABLE fares ADD note text DEFAULT 'new';
    other.note := 'field';
    INSERT INTO prices VALUES ('added field', to_jsonb(other));
    SELECT * INTO any_row FROM fares;
    fare := any_row;
    INSERT INTO prices VALUES ('assignment', fare.note);
    ALTER TABLE fares ALTER price TYPE numeric(6, 2) USING price + 0.25;
    ALTER TABLE fares RENAME f TO g;
    SELECT * INTO fare FROM fares;
    INSERT INTO prices VALUES ('type', to_jsonb(fare));
    ALTER TABLE fares RENAME TO old_fares;
    CREATE TABLE fares (price integer, id integer);
    SELECT * INTO fare FROM old_fares;
    GET DIAGNOSTICS fare.id = ROW_COUNT;
    INSERT INTO prices VALUES ('renamed table', to_jsonb(fare));
    fare := NULL;
    INSERT INTO prices VALUES ('null', coalesce(fare.price, -1)), ('is null', fare IS NULL);
  END $$;
SELECT * FROM prices;
CREATE FUNCTION read_replaced_table() RETURNS integer LANGUAGE plpgsql AS $$
  DECLARE fare fares%ROWTYPE; BEGIN
    DROP TABLE fares;
    PERFORM 1;
    CREATE TABLE fares AS SELECT 1 AS id, 7 AS price;
    SELECT * INTO fare FROM fares;
    RETURN fare.price;
  END $$;
SELECT read_replaced_table();
CREATE SCHEMA archive;
CREATE TABLE archive.fares (year integer, id integer, price integer);
CREATE FUNCTION read_archived_price() RETURNS integer LANGUAGE plpgsql AS $$
  DECLARE fare archive.fares; BEGIN SELECT 2030, 1, 9 INTO fare; RETURN fare.price; END $$;
SELECT read_archived_price();

-- TG_RELID identifies the table of a trigger.
CREATE TABLE audit (source text);
CREATE FUNCTION write_audit_row() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
  INSERT INTO audit VALUES (TG_RELID::regclass::text); RETURN NULL;
  EXCEPTION WHEN OTHERS THEN RETURN NULL; END $$;
CREATE TRIGGER audit AFTER INSERT ON archive.fares FOR EACH ROW EXECUTE FUNCTION write_audit_row();
CREATE TEMP TABLE drafts (id integer);
CREATE TRIGGER audit AFTER INSERT ON drafts EXECUTE FUNCTION write_audit_row();
INSERT INTO archive.fares VALUES (1);
ALTER TABLE archive.fares RENAME TO tariffs;
INSERT INTO archive.tariffs VALUES (1);
INSERT INTO drafts VALUES (1);
SELECT * FROM audit;

-- The statements of a SQL function see what a routine that it has called has changed.
CREATE FUNCTION get_rate() RETURNS integer LANGUAGE plpgsql AS 'BEGIN RETURN 1; END';
CREATE FUNCTION replace_rate(rate integer) RETURNS void LANGUAGE plpgsql AS $$ BEGIN
  EXECUTE format('CREATE OR REPLACE FUNCTION get_rate() RETURNS integer LANGUAGE plpgsql AS %L',
                 format('BEGIN RETURN %s; END', rate)); END $$;
CREATE FUNCTION get_new_rate(rate integer) RETURNS bigint STRICT LANGUAGE sql
  AS 'SELECT replace_rate(rate); SELECT get_rate() UNION ALL SELECT 0';
SELECT get_new_rate(n), n FROM unnest(ARRAY[2, NULL, 3]) n;
CREATE FUNCTION list_new_rates(id integer) RETURNS TABLE (id integer, rate integer) LANGUAGE sql
  AS 'SELECT replace_rate(id); SELECT id, get_rate() + list_new_rates.id FROM holds';
SELECT * FROM list_new_rates(10);
CREATE FUNCTION get_new_pair(seats positive, OUT rate integer, OUT note text) LANGUAGE sql
  AS $$ SELECT replace_rate($1); SELECT get_rate(), 'new' $$;
SELECT * FROM get_new_pair(4);
SELECT * FROM get_new_pair(-4);
CREATE FUNCTION release_new_rate() RETURNS void LANGUAGE sql
  AS 'DELETE FROM releases; SELECT replace_rate(5); INSERT INTO releases VALUES (get_rate())';
SELECT release_new_rate();
CREATE PROCEDURE call_new_rate(INOUT rate integer) LANGUAGE sql
  AS 'SELECT release_new_rate(); SELECT sum(hold_id)::integer + rate FROM releases';
CALL call_new_rate(1);
-- Each call of a VOLATILE function reads the current catalog.
CREATE FUNCTION count_wagons() RETURNS bigint LANGUAGE plpgsql
  AS $$ BEGIN RETURN (SELECT count(*) FROM pg_class WHERE relname LIKE 'wagon\_%'); END $$;
CREATE FUNCTION create_wagon(id integer) RETURNS void LANGUAGE plpgsql
  AS $$ BEGIN EXECUTE format('CREATE TABLE wagon_%s ()', id); END $$;
SELECT n, count_wagons(), create_wagon(n), get_rate() FROM generate_series(1, 3) n;
-- A late routine can replace what it uses in each of several calls.
CREATE FUNCTION replace_scratch(id integer) RETURNS void LANGUAGE plpgsql AS $$ BEGIN
  DROP TABLE IF EXISTS scratch; CREATE TEMP TABLE scratch AS SELECT id; END $$;
CREATE FUNCTION read_scratch(n integer) RETURNS integer LANGUAGE plpgsql AS $$ BEGIN
  PERFORM replace_scratch(n); RETURN (SELECT id FROM scratch); END $$;
SELECT read_scratch(n) FROM generate_series(1, 3) n;
CREATE FUNCTION swap_rate(n integer) RETURNS integer LANGUAGE sql
  AS 'SELECT get_rate(); SELECT replace_rate(n); SELECT get_rate()';
SELECT swap_rate(n) FROM generate_series(1, 3) n;
-- A variable has the labels that its routine has added to its enum.
CREATE TYPE state AS ENUM ('held');
CREATE TABLE orders AS SELECT 'held'::state;
DO $$ DECLARE whole_row orders; initial state := 'held'; BEGIN
  SELECT * INTO whole_row FROM orders;
  ALTER TYPE state ADD VALUE 'open';
  CREATE TABLE states AS SELECT initial, whole_row.state;
  INSERT INTO orders SELECT whole_row.*; END $$;
INSERT INTO states VALUES ('open', 'open');
TABLE states;
