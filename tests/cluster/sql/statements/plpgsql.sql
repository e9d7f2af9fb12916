CREATE FUNCTION reserve(customer bigint, at_site integer, requested_route text, OUT slot bigint, OUT cost numeric)
  LANGUAGE plpgsql AS $$
  DECLARE
    buyer customers%ROWTYPE;
    route_distance routes.distance%TYPE;
    fee CONSTANT numeric NOT NULL := 1.5;
  BEGIN
    SELECT * INTO STRICT buyer FROM customers WHERE site = customer % 3 + 1 AND id = customer;
    SELECT distance INTO route_distance FROM routes WHERE route = requested_route;
    IF NOT FOUND THEN
      RAISE EXCEPTION 'no route %', requested_route USING ERRCODE = 'RT404';
    ELSIF route_distance IS NULL THEN
      RAISE data_exception;
    END IF;
    cost := route_distance * fee;
    UPDATE customers SET credit = credit - cost WHERE site = buyer.site AND id = buyer.id AND credit >= cost;
    IF NOT FOUND THEN RAISE 'credit of % is too low', buyer.name USING CONSTRAINT = 'credit'; END IF;
    UPDATE slots SET available = available - 1 WHERE site = at_site AND id = (
      SELECT min(id) FROM slots WHERE site = at_site AND route = requested_route AND available > 0)
      RETURNING id INTO slot;
    IF NOT FOUND THEN RAISE SQLSTATE 'SL001'; END IF;
    INSERT INTO bookings VALUES (buyer.site, 100 + customer, customer, at_site, slot, cost);
  END $$;
SELECT * FROM reserve(9, 2, 'R1');
SELECT * FROM reserve(9, 2, 'R0');
SELECT * FROM reserve(1, 2, 'R1');
SELECT * FROM reserve(99, 2, 'R1');
SELECT * FROM reserve(8, 2, 'R5');
SELECT * FROM reserve(8, 2, 'R2');
SELECT * FROM reserve(12, 3, 'R0');
SELECT * FROM reserve(11, 7, 'R0');
SELECT * FROM customers;
SELECT * FROM slots;
SELECT * FROM bookings;
-- Control flow.
CREATE FUNCTION list_steps(n integer) RETURNS SETOF text LANGUAGE plpgsql AS $$
  <<top>> DECLARE
    total bigint = 0; item record; word text; i text DEFAULT 'outer'; count_changed integer; m ALIAS FOR $1;
  BEGIN
    <<rows>> FOR i IN REVERSE m..1 BY 2 LOOP
      FOR j IN 1..i LOOP
        CONTINUE rows WHEN j > 2;
        EXIT rows WHEN i < 3;
        RETURN NEXT top.i || i || '.' || j;
      END LOOP;
    END LOOP rows;
    WHILE total < (SELECT count(*) FROM routes) LOOP total := total + 3; END LOOP;
    LOOP total = total + 1; EXIT WHEN total % 5 = 0; END LOOP;
    FOR item IN SELECT id, name FROM customers WHERE id <= n ORDER BY id LOOP
      n := 0;
      CASE item.id % 3 WHEN 0, 1 THEN RETURN NEXT item.name; ELSE NULL; END CASE;
    END LOOP;
    RETURN NEXT FOUND || ' ' || total || ' ' || item.id;
    FOREACH word IN ARRAY ARRAY['a', NULL] LOOP RETURN NEXT word; END LOOP;
    RETURN QUERY SELECT route FROM routes WHERE distance > total ORDER BY 1;
    GET DIAGNOSTICS count_changed = ROW_COUNT;
    RETURN NEXT count_changed;
    FOR k IN 1..3 LOOP
      UPDATE slots SET price = price + k WHERE site = k AND id <= k;
    END LOOP;
    UPDATE slots SET price = price * 2 WHERE id > 8;
    GET DIAGNOSTICS count_changed := ROW_COUNT;
    PERFORM FROM slots WHERE id = 99;
    RETURN NEXT count_changed || ' ' || CASE WHEN FOUND THEN 'yes' ELSE 'no' END;
    SELECT total + id INTO count_changed FROM slots WHERE site = 1 AND id = 1;
    total := 1000;
    RETURN NEXT count_changed;
    RETURN;
  END top $$;
SELECT * FROM list_steps(7) WITH ORDINALITY;
SELECT sum(price) FROM slots;
CREATE FUNCTION classify(n integer) RETURNS text STRICT LANGUAGE plpgsql AS $$ BEGIN
    ASSERT n < 12, 'too large';
    CASE WHEN n < 3 THEN RETURN n; WHEN n < 6 THEN RETURN (SELECT name FROM customers WHERE id = n);
    WHEN n = 6 THEN NULL; END CASE;
  END $$;
SELECT classify(nullif(site, 2)), classify(id::integer) FROM customers WHERE id < 6;
SELECT classify(6);
SELECT classify(7);
SELECT classify(12);
-- A handler undoes the block's writes, and keeps its variables.
CREATE FUNCTION add_route(name text, divisor integer) RETURNS text LANGUAGE plpgsql AS $$
  DECLARE progress text := 'start'; violated text;
  BEGIN
    UPDATE customers SET credit = credit + 1 WHERE id < 4;
    BEGIN
      UPDATE slots SET available = available + 1 WHERE id = 1;
      progress := 'updated';
      BEGIN
        INSERT INTO routes VALUES (name, 100 / divisor);
        progress := 'inserted';
      EXCEPTION WHEN division_by_zero THEN
        UPDATE slots SET available = available + 10 WHERE id = 2;
        IF name = 'again' THEN RAISE; END IF;
      END;
      IF name = 'late' THEN RAISE 'refused % at 100%%: %', name, NULL; END IF;
      RETURN progress;
    EXCEPTION
      WHEN integrity_constraint_violation OR SQLSTATE '22003' THEN
        GET STACKED DIAGNOSTICS violated = CONSTRAINT_NAME;
        RETURN progress || ' ' || SQLSTATE || ' ' || violated;
      WHEN raise_exception THEN RETURN progress || ' ' || SQLERRM;
    END;
  END $$;
SELECT add_route('new', 1), add_route('R0', 1), add_route('zero', 0), add_route('late', 1);
SELECT add_route('again', 0);
BEGIN;
SAVEPOINT a;
SELECT add_route('undone', 1), add_route('undone', 1);
ROLLBACK TO a;
SELECT add_route('R1', 1);
COMMIT;
SELECT * FROM routes;
SELECT sum(available), (SELECT sum(credit) FROM customers) FROM slots;
CREATE PROCEDURE double_value(INOUT n integer) LANGUAGE plpgsql AS 'BEGIN n := n * 2; END';
CALL double_value(4);
DO $$ BEGIN DELETE FROM bookings WHERE id < 5; RAISE NOTICE 'done'; END $$;
DO $$ DECLARE n bigint; BEGIN DELETE FROM bookings WHERE site = 1 RETURNING id INTO n; END $$;
DO $$ DECLARE n bigint; BEGIN SELECT id INTO STRICT n FROM bookings WHERE site = 1; END $$;
DO $$ DECLARE n bigint; BEGIN SELECT id INTO STRICT n FROM bookings; END $$;
DO $$ DECLARE n integer; BEGIN INSERT INTO routes VALUES ('R0'); n := 1 / (SELECT 0); END $$;
DO $$ DECLARE id bigint; BEGIN PERFORM id FROM slots; END $$;
DO $$ #variable_conflict use_column
  DECLARE id bigint; BEGIN DELETE FROM bookings WHERE id = 7; END $$;
DO $$ DECLARE n integer NOT NULL := 1; BEGIN n := NULL; END $$;
DO $$ DECLARE n varchar(2); BEGIN n := 'long'; END $$;
DO $$ BEGIN SELECT 1; END $$;
DO $$ BEGIN IF true THEN END; END $$;
DO $$ BEGIN EXIT; END $$;
SELECT * FROM bookings;
DROP FUNCTION reserve, list_steps, classify, add_route;
DROP PROCEDURE double_value;
