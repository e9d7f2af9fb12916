-- Parameters, arrays, records and cursors in PL/pgSQL.
CREATE TABLE legs (site integer, id integer, route text, fare numeric(6,2), PRIMARY KEY (site, id)) /*PLACEMENT*/;
INSERT INTO legs SELECT 1 + n % 3, n, 'R ' || n, n * 1.5 FROM generate_series(1, 6) n;
CREATE FUNCTION f(OUT total integer, a integer, INOUT b integer, OUT text) LANGUAGE plpgsql AS $$
 DECLARE first ALIAS FOR $2; BEGIN $1 := first * 10 + $3; $3 := $1 + 1; $4 := $2; END $$;
SELECT * FROM f(1, 2);
SELECT * FROM f(b => 1, a => 2);
SELECT * FROM f(1, a => 2);
SELECT * FROM f(1, c => 2);
DROP FUNCTION f;
CREATE FUNCTION f(leg legs.id%TYPE, factor numeric DEFAULT 2, suffix text = '!') RETURNS legs.route%TYPE LANGUAGE plpgsql AS $$
 BEGIN RETURN (SELECT fare * factor FROM legs WHERE id = leg) || suffix; END $$;
SELECT f(1), f(2, 3), f(3, suffix => '?'), f(suffix := '', leg := 4);
SELECT f();
DROP FUNCTION f;
CREATE PROCEDURE p(a integer, INOUT b integer, OUT c text) LANGUAGE plpgsql AS $$ BEGIN b := a + b; c := b || '!'; END $$;
CALL p(1, 2, NULL);
DO $$ DECLARE x integer := 5; y text; BEGIN CALL p(1, x, y); CALL p(c => y, b => x, a => x); ASSERT (x, y) = (12, '12!'); END $$;
DO $$ DECLARE y text; BEGIN CALL p(1, 2, y); END $$;
DROP PROCEDURE p;

-- An assignment changes no other copy of a value.
CREATE FUNCTION f(n integer, OUT a integer[], OUT copy integer[], OUT s text, OUT grid text[], OUT short varchar(2)[]) LANGUAGE plpgsql AS $$
 BEGIN
 s := '';
 FOR i IN 1..n LOOP a[i] := i * i; s := s || i || ',' || length(s); END LOOP;
 copy := a;
 a[2] := a[1] + a[2]; a := a || 7; a := array_append(a, NULL); a[8] := 8; a[0] = 0; a := a || a[1:2];
 a[(SELECT min(id) FROM legs)] := (SELECT max(id) FROM legs);
 grid := '{{a,b},{c,d}}'; grid[2][1] := 5; short[1] := 'ab';
 IF n = 2 THEN s := s || NULL || 'x'; END IF;
 IF n = 4 THEN short[2] := 'abc'; END IF;
 END $$;
SELECT * FROM generate_series(0, 3) n, f(n);
SELECT * FROM f(4);
DROP FUNCTION f;
DO $$ DECLARE a integer[] := '{1}'; s text := 'a'; BEGIN
 BEGIN a[2] := 1 / (a[1] - 1); EXCEPTION WHEN OTHERS THEN ASSERT a = '{1}'; END;
 BEGIN s := s || 'b' || 1 / (a[1] - 1); EXCEPTION WHEN OTHERS THEN ASSERT s = 'a'; END;
 a[NULL] := 1; END $$;

-- Loops and their targets.
DO $$ DECLARE x integer := 5; BEGIN
 FOREACH x IN ARRAY '{}'::integer[] LOOP END LOOP; ASSERT x = 5;
 FOR x IN SELECT id FROM legs WHERE id = 99 LOOP END LOOP; ASSERT x IS NULL AND NOT FOUND;
 <<search>> BEGIN FOR i IN 1..3 LOOP PERFORM WHERE false; EXIT search; END LOOP; END; ASSERT FOUND; END $$;

-- An invalid literal fails only when it is reached, and a failed statement assigns nothing.
CREATE FUNCTION add_leg(leg integer) RETURNS integer LANGUAGE plpgsql AS $$ BEGIN INSERT INTO legs VALUES (2, leg); RETURN leg; END $$;
DO $$ DECLARE x integer := 0; BEGIN
 IF x = 1 THEN x := 'one'; UPDATE legs SET fare = 'free'; END IF;
 BEGIN x := 'two'::integer; EXCEPTION WHEN invalid_text_representation THEN ASSERT x = 0; END;
 BEGIN x := add_leg(1); EXCEPTION WHEN unique_violation THEN ASSERT x = 0; END; END $$;
DROP FUNCTION add_leg;
DO $$ BEGIN
 IF false THEN UPDATE legs SET old_column = missing_function(); END IF;
 BEGIN DELETE FROM missing_table; EXCEPTION WHEN undefined_table THEN NULL; END; END $$;
DO $$ DECLARE r record; BEGIN SELECT * INTO r FROM missing_table; PERFORM r.id; END $$;
DO $$ DECLARE x integer NOT NULL := 1; BEGIN
 BEGIN x := NULL; EXCEPTION WHEN null_value_not_allowed THEN ASSERT x = 1; END;
 BEGIN SELECT id INTO STRICT x FROM legs; EXCEPTION WHEN too_many_rows THEN ASSERT FOUND AND x = 1; END;
 BEGIN SELECT 1 INTO STRICT x WHERE false; EXCEPTION WHEN no_data_found THEN ASSERT NOT FOUND; END; END $$;
DO $$ BEGIN RAISE query_canceled; EXCEPTION WHEN OTHERS THEN NULL; END $$;
DO $$ DECLARE zero integer := 0; BEGIN RAISE DEBUG '%', 1 / zero; END $$;
DO $$ BEGIN RAISE 'a' USING MESSAGE = 'b'; END $$;
DO $$ DECLARE x integer; x integer; BEGIN END $$;

-- Records.
CREATE FUNCTION get_leg(leg integer) RETURNS legs LANGUAGE plpgsql AS $$
 DECLARE result legs; BEGIN
 SELECT * INTO result FROM legs WHERE id = leg;
 IF result IS NULL THEN RETURN NULL; END IF;
 result.fare := result.fare / 7; RETURN result; END $$;
CREATE FUNCTION list_legs() RETURNS SETOF legs LANGUAGE plpgsql AS $$
 DECLARE r record; copy legs%ROWTYPE := get_leg(2); BEGIN
 RETURN NEXT copy;
 FOR r IN SELECT * FROM legs WHERE id < 3 ORDER BY id LOOP
   copy := r; copy.id := copy.id + 10; INSERT INTO legs SELECT copy.*; RETURN NEXT r;
 END LOOP;
 FOR r IN SELECT route AS id FROM legs WHERE id = 3 LOOP copy := ROW(copy.id, copy.site, to_jsonb(r), 1.234); END LOOP;
 RETURN NEXT copy;
 copy := NULL; RETURN NEXT copy;
 RETURN QUERY SELECT * FROM legs WHERE id > 10 ORDER BY id; END $$;
CREATE FUNCTION list_site(leg_site integer) RETURNS SETOF legs STABLE LANGUAGE sql AS 'SELECT * FROM legs WHERE site = leg_site';
SELECT * FROM get_leg(1);
SELECT * FROM get_leg(99);
SELECT * FROM list_legs();
SELECT route FROM list_site(2);
DO $$ DECLARE r record; BEGIN
 SELECT *, NULL AS missing, 'a"b' AS quoted INTO r FROM legs WHERE id = 1;
 ASSERT NOT (r IS NULL OR r IS NOT NULL);
 RAISE '%', r;
 EXCEPTION WHEN raise_exception THEN ASSERT SQLERRM = '(2,1,"R 1",1.50,,"a""b")'; END $$;
DO $$ DECLARE r record; BEGIN SELECT 1 AS a INTO r; SELECT 2 AS b INTO r; PERFORM r.a; END $$;
SELECT (get_leg(id)).fare, (list_site(id)).route FROM legs WHERE id < 3;
DO $$ DECLARE r record; previous record; a legs; b legs; total integer := 0; BEGIN
 ASSERT to_jsonb(a) IS NULL AND (a = b) IS NULL;
 SELECT * INTO a FROM legs WHERE id = 99; ASSERT to_jsonb(a) ? 'id';
 FOR r IN SELECT id FROM legs WHERE id < 4 ORDER BY id LOOP
   IF previous IS NOT NULL THEN total := total + previous.id; END IF; previous := r;
 END LOOP;
 ASSERT total = 3;
 a := ROW(1, 50, NULL, 1); b := a; ASSERT a = b AND NOT a <> b;
 INSERT INTO legs VALUES (a.*); END $$;
INSERT INTO legs VALUES (1, 50, NULL, 1), (2, 1, 'new', 1) ON CONFLICT (site, id)
 DO UPDATE SET route = excluded.route WHERE legs IS DISTINCT FROM excluded RETURNING id;
SELECT a.id FROM legs a LEFT JOIN legs b ON b.id = a.id + 10 WHERE b IS NULL AND a.* IS NOT NULL;
DROP FUNCTION list_legs, get_leg, list_site;

-- Cursors.
CREATE FUNCTION f() RETURNS SETOF text LANGUAGE plpgsql AS $$
 DECLARE
   maximum integer := 4;
   by_site CURSOR (leg_site integer) FOR SELECT id, route FROM legs WHERE site = leg_site AND id <= maximum ORDER BY id;
   unbound refcursor; leg record; number bigint; name text;
 BEGIN
 FOR item IN by_site(2) LOOP RETURN NEXT item.route; END LOOP;
 OPEN by_site(1 + 2);
 DELETE FROM legs WHERE site = 3;
 LOOP FETCH by_site INTO number, name; EXIT WHEN NOT FOUND; RETURN NEXT number || name; END LOOP;
 RETURN NEXT name;
 CLOSE by_site;
 OPEN unbound FOR SELECT * FROM legs ORDER BY id DESC;
 MOVE unbound; FETCH NEXT FROM unbound INTO leg; RETURN NEXT to_json(leg);
 BEGIN FETCH by_site INTO number, name; EXCEPTION WHEN invalid_cursor_name THEN RETURN NEXT 'closed'; END;
 END $$;
SELECT * FROM f() WITH ORDINALITY;
DROP FUNCTION f;
DO $$ DECLARE c CURSOR FOR SELECT 1; BEGIN OPEN c; OPEN c; END $$;
