-- A record has the fields of the query that was last assigned to it at run time.
CREATE TABLE entries (note text);
CREATE FUNCTION read_after_branch(path integer) RETURNS text LANGUAGE plpgsql AS $$
  DECLARE r record;
  BEGIN
    SELECT 1 AS id INTO r;
    IF path = 1 THEN SELECT 2.5 AS id, 'x' AS label INTO r;
    ELSIF path = 2 THEN RETURN to_jsonb(r);
    ELSIF r.id = 1 AND path = 3 THEN SELECT 'text' AS id INTO r;
    ELSE INSERT INTO entries VALUES (r.id);
    END IF;
    RETURN to_jsonb(r);
  END $$;
SELECT n, read_after_branch(n) FROM generate_series(1, 4) n;
CREATE FUNCTION read_after_exit(path integer) RETURNS text LANGUAGE plpgsql AS $$
  DECLARE r record;
  BEGIN
    <<search>> BEGIN
      EXIT search WHEN path = 0;
      SELECT 1 AS id INTO r;
      LOOP
        EXIT search WHEN path = 1;
        SELECT 2::bigint AS id INTO r;
        EXIT search WHEN path = 2;
        EXIT;
      END LOOP;
      SELECT true AS flag INTO r;
    END;
    RETURN to_jsonb(r);
  END $$;
SELECT n, read_after_exit(n) FROM generate_series(0, 3) n;
CREATE FUNCTION read_in_handlers(path integer) RETURNS text LANGUAGE plpgsql AS $$
  DECLARE r record;
  BEGIN
    BEGIN
      SELECT 1 AS id INTO r;
      ASSERT path <> 1;
      FOR r IN SELECT 1.0 / (path - 2) AS id LOOP
        SELECT 'last' AS label INTO STRICT r WHERE path <> 3;
      END LOOP;
    EXCEPTION
      WHEN assert_failure THEN SELECT false AS id INTO r;
      WHEN OTHERS THEN INSERT INTO entries VALUES (to_jsonb(r));
    END;
    RETURN to_jsonb(r);
  END $$;
SELECT n, read_in_handlers(n) FROM generate_series(1, 4) n;
SELECT note FROM entries;
CREATE FUNCTION read_in_loops() RETURNS SETOF text LANGUAGE plpgsql AS $$
  DECLARE a record; b record; c record; same ALIAS FOR a;
  BEGIN
    FOR n IN 1..6 LOOP
      RETURN NEXT concat(to_jsonb(a), '/', to_jsonb(b), '/', to_jsonb(c), '/', c IS NULL);
      c := b;
      b := same;
      SELECT n AS id INTO same;
      CONTINUE WHEN n % 3 = 0;
      FOR a IN SELECT n * 1.5 AS id, k FROM generate_series(1, 2) k LOOP
        RETURN NEXT a.k;
        IF n % 3 = 1 THEN a := ROW(n, 'row'); END IF;
      END LOOP;
      IF n = 4 THEN c := NULL; END IF;
    END LOOP;
  END $$;
SELECT array_agg(line) FROM read_in_loops() line;
-- Conditions, bounds, declarations and the queries of loops read records too.
CREATE FUNCTION read_in_headers(is_wide boolean) RETURNS SETOF text LANGUAGE plpgsql AS $$
  DECLARE r record; item record;
  BEGIN
    SELECT 3 AS id INTO r;
    IF is_wide THEN SELECT 'x' AS label, 4 AS id INTO r; END IF;
    DECLARE half numeric := r.id / 2; copy record := r;
    BEGIN RETURN NEXT half; RETURN NEXT to_jsonb(copy); END;
    CASE r.id WHEN 3 THEN RETURN NEXT 'three'; ELSE RETURN NEXT r.label; END CASE;
    FOR n IN 3..r.id LOOP RETURN NEXT n; END LOOP;
    FOR item IN SELECT r.id + 1 AS next LOOP RETURN NEXT item.next; END LOOP;
    r.id := r.id + 1;
    WHILE r.id < 7 LOOP
      RETURN NEXT to_jsonb(r);
      SELECT r.id + 1 AS id, true AS is_later INTO r;
    END LOOP;
    IF is_wide THEN r := ROW(1); END IF;
    RETURN NEXT r.is_later;
  EXCEPTION WHEN undefined_column THEN RETURN NEXT 'no field';
  END $$;
SELECT array_agg(line) FROM read_in_headers(false) line;
SELECT array_agg(line) FROM read_in_headers(true) line;
-- A statement need not be valid for a layout that never reaches it.
CREATE TABLE pairs (id integer, label text);
CREATE FUNCTION return_previous() RETURNS SETOF pairs LANGUAGE plpgsql AS $$
  DECLARE r record; previous record;
  BEGIN
    SELECT now() AS id INTO r;
    FOR n IN 1..3 LOOP
      IF n > 1 THEN r.label := previous.label; RETURN NEXT r; END IF;
      SELECT n AS id, '' AS label INTO r;
      SELECT 'after ' || n AS label INTO previous;
    END LOOP;
  END $$;
SELECT * FROM return_previous();
DO $$ DECLARE r record; BEGIN PERFORM r.id; END $$;
DO $$ DECLARE r record; BEGIN r.id := 1; END $$;
DO $$ DECLARE r record; BEGIN
  SELECT 1 AS id INTO r;
  FOR n IN 1..2 LOOP PERFORM r.id; r := NULL; END LOOP; END $$;
-- Each entry of a block has new variables.
CREATE FUNCTION declare_in_loop() RETURNS SETOF text LANGUAGE plpgsql AS $$
  BEGIN
    FOR n IN 1..4 LOOP
      DECLARE source refcursor; r record;
      BEGIN
        IF n = 1 THEN OPEN source FOR SELECT n AS id;
        ELSIF n <> 3 THEN OPEN source FOR SELECT 'x' AS label, n * 1.5 AS id;
        END IF;
        FETCH source INTO r;
        RETURN NEXT to_jsonb(r);
      EXCEPTION WHEN OTHERS THEN RETURN NEXT concat(SQLSTATE, r IS NULL);
      END;
    END LOOP;
  END $$;
SELECT array_agg(line) FROM declare_in_loop() line;
DROP FUNCTION read_after_branch;
DROP FUNCTION read_after_exit;
DROP FUNCTION read_in_handlers;
DROP FUNCTION read_in_loops;
DROP FUNCTION read_in_headers;
DROP FUNCTION return_previous;
DROP FUNCTION declare_in_loop;
