CREATE TABLE fares (site integer, id integer, price integer CHECK (price < 100), note text,
  PRIMARY KEY (site, id)) /*PLACEMENT*/;
INSERT INTO fares SELECT n % 3 + 1, n, n, 'fare ' || n FROM generate_series(1, 6) n;
CREATE FUNCTION run_command(command text, argument integer DEFAULT 0) RETURNS text
  LANGUAGE plpgsql AS $$ DECLARE row_count bigint;
  BEGIN EXECUTE command USING argument, 'literal'; GET DIAGNOSTICS row_count = ROW_COUNT;
    RETURN concat_ws(' ', row_count, FOUND); END $$;
CREATE FUNCTION get_value(query text, argument integer DEFAULT 0) RETURNS text LANGUAGE plpgsql AS $$
  DECLARE result text; BEGIN EXECUTE query INTO result USING argument; RETURN result; END $$;
CREATE FUNCTION get_stable_value(query text) RETURNS bigint LANGUAGE plpgsql STABLE AS $$
  DECLARE result bigint; BEGIN EXECUTE query INTO STRICT result; RETURN result; END $$;
-- Parameters, results and status.
SELECT run_command('UPDATE fares SET price = price + $1, note = $2 WHERE id < 3', 10);
SELECT run_command('SELECT * FROM fares'), run_command('SELECT 1; SELECT * FROM fares LIMIT 2');
SELECT run_command(NULL);
SELECT run_command('SELECT $3');
SELECT run_command('SELECT argument');
SELECT run_command('SELEC 1');
SELECT run_command('UPDATE fares SET price = 100');
SELECT get_value('SELECT note FROM fares WHERE id = $1', n) FROM generate_series(2, 7) n ORDER BY n;
SELECT get_value('UPDATE fares SET price = 5 WHERE id > 4 RETURNING price');
SELECT get_value('DELETE FROM fares WHERE false');
SELECT get_value('');
SELECT get_stable_value('SELECT sum(price) FROM fares');
SELECT get_stable_value('SELECT price FROM fares');
SELECT get_stable_value('SELECT price FROM fares WHERE false');
SELECT get_stable_value('DELETE FROM fares RETURNING 1');
-- Loops, sets, records and cursors.
CREATE FUNCTION list_rows(query text) RETURNS SETOF jsonb LANGUAGE plpgsql AS $$
  DECLARE r record; c refcursor;
  BEGIN
    FOR r IN EXECUTE query USING 2 LOOP RETURN NEXT to_jsonb(r); END LOOP;
    RETURN NEXT to_jsonb(FOUND);
    RETURN QUERY EXECUTE format('SELECT to_jsonb(q) FROM (%s) q LIMIT 1', query) USING 1;
    OPEN c FOR EXECUTE query USING 3;
    DELETE FROM fares WHERE id = 6;
    FETCH c INTO r;
    WHILE FOUND LOOP RETURN NEXT to_jsonb(r); FETCH c INTO r; END LOOP;
    CLOSE c;
  END $$;
SELECT list_rows('SELECT id, note FROM fares WHERE id > $1 ORDER BY id');
SELECT list_rows('SELECT $1 * 1.5 AS amount');
SELECT list_rows('SELECT 1; SELECT 2');
-- The calling statement and the routine see each other's rows as they do for any other routine.
SELECT id, run_command('UPDATE fares SET price = price + 1'),
  (SELECT price FROM fares other WHERE other.id = fares.id) FROM fares ORDER BY id;
INSERT INTO fares SELECT 1, n, get_value('SELECT count(*) FROM fares')::integer
  FROM generate_series(11, 13) n RETURNING id, price;
UPDATE fares SET note = run_command('UPDATE fares SET price = price + 1') WHERE id < 3;
SELECT * FROM fares ORDER BY id;
CREATE TABLE fare_log (entry text);
CREATE FUNCTION log_fare() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
  EXECUTE format('INSERT INTO %I VALUES ($1 || $2)', TG_ARGV[0]) USING TG_WHEN, NEW.id::text;
  NEW.note := 'logged'; RETURN NEW; END $$;
CREATE TRIGGER early BEFORE UPDATE ON fares FOR EACH ROW EXECUTE FUNCTION log_fare('fare_log');
CREATE TRIGGER late AFTER UPDATE ON fares FOR EACH ROW EXECUTE FUNCTION log_fare('fare_log');
UPDATE fares SET site = 3 WHERE id = 1 RETURNING *;
SELECT * FROM fare_log;
BEGIN READ ONLY;
SELECT get_value('SELECT count(*) FROM fares');
SAVEPOINT first_write;
SELECT run_command('DELETE FROM fares');
ROLLBACK TO first_write;
SELECT run_command('CREATE TABLE refused ()');
ROLLBACK;
-- Schema changes, with variables, loops and handlers.
DO $$ DECLARE r record; total integer := 0; amount integer;
  BEGIN
    FOR n IN 1..3 LOOP
      EXECUTE format('CREATE TABLE fares_%s (id integer); INSERT INTO fares_%1$s VALUES (%1$s)', n);
    END LOOP;
    FOR r IN SELECT tablename FROM pg_tables WHERE tablename ~ '^fares_\d' ORDER BY 1 LOOP
      BEGIN
        EXECUTE format('ALTER TABLE %I ADD amount integer DEFAULT 7', r.tablename);
        EXECUTE format('SELECT amount / (id - 2) FROM %I', r.tablename) INTO amount;
        total := total + amount + 100;
      EXCEPTION WHEN division_by_zero THEN INSERT INTO fare_log VALUES (SQLERRM);
      END;
    END LOOP;
    CREATE TABLE totals AS SELECT 1 AS id;
    LOCK TABLE totals;
    UPDATE totals SET id = total RETURNING * INTO r;
    INSERT INTO fare_log VALUES (r.id);
  END $$;
SELECT * FROM fares_1, fares_2, fares_3, totals, fare_log;
CREATE FUNCTION reset_tables(pattern text) RETURNS integer LANGUAGE plpgsql AS $$
  BEGIN
    PERFORM run_command('TRUNCATE ' || tablename) FROM pg_tables WHERE tablename ~ pattern;
    RETURN (SELECT count(*) FROM fares_1);
  END $$;
BEGIN;
SELECT reset_tables('^fares_\d');
ROLLBACK;
SELECT count(*) FROM fares_1;
CREATE PROCEDURE drop_tables(INOUT dropped_count integer) LANGUAGE plpgsql AS $$
  BEGIN DROP TABLE fares_1, fares_2; EXECUTE 'DROP TABLE fares_' || dropped_count + 3;
    dropped_count := 3; END $$;
CALL drop_tables(1);
CALL drop_tables(0);
SELECT * FROM fares_1;
-- Settings, the search path and roles.
CREATE SCHEMA tenant;
CREATE TABLE tenant.totals AS SELECT 5 AS id;
CREATE ROLE dynamic_clerk;
DO $$ BEGIN EXECUTE format('GRANT USAGE ON SCHEMA %I TO dynamic_clerk', current_schema); END $$;
GRANT SELECT ON totals TO dynamic_clerk;
CREATE FUNCTION get_tenant_value(query text) RETURNS text LANGUAGE plpgsql SECURITY DEFINER
  SET search_path = tenant AS $$
  DECLARE result text; BEGIN EXECUTE query INTO result; RETURN result; END $$;
DO $$ DECLARE path text := current_setting('search_path'); amount integer;
  BEGIN
    SET LOCAL TIME ZONE 'Asia/Tokyo';
    INSERT INTO fare_log VALUES (timestamptz '2030-01-01 00:00+00');
    SET LOCAL search_path = tenant, public;
    SELECT id INTO amount FROM totals;
    PERFORM set_config('search_path', path, true);
    BEGIN
      SET LOCAL ROLE dynamic_clerk;
      EXECUTE 'DELETE FROM public.fare_log';
    EXCEPTION WHEN insufficient_privilege OR undefined_table THEN
      INSERT INTO fare_log VALUES (amount || ' ' || (current_user = session_user));
    END;
    SET application_name = 'block';
  END $$;
SELECT *, current_setting('application_name'), current_setting('TimeZone') = 'Asia/Tokyo'
  FROM fare_log;
SET ROLE dynamic_clerk;
SELECT get_value('SELECT id FROM totals'), get_tenant_value('SELECT id FROM totals');
SELECT get_value('SELECT count(*) FROM fares');
SELECT run_command('DROP TABLE fares');
SELECT run_command('CREATE ROLE intruder SUPERUSER');
SELECT run_command('LOCK fares');
RESET ROLE;
RESET application_name;
DROP SCHEMA tenant CASCADE;
DROP TABLE fares, fare_log, totals;
DROP ROUTINE run_command, get_value, get_stable_value, get_tenant_value, list_rows, log_fare,
  reset_tables, drop_tables;
DO $$ BEGIN EXECUTE format('REVOKE USAGE ON SCHEMA %I FROM dynamic_clerk', current_schema); END $$;
DROP ROLE dynamic_clerk;
