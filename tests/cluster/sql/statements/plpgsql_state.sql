-- A record that no statement has assigned has no fields.
CREATE FUNCTION read_field(path integer) RETURNS integer LANGUAGE plpgsql AS $$
  DECLARE r record; other record;
  BEGIN
    IF path = 1 THEN SELECT 7 AS n INTO r;
    ELSIF path = 2 THEN SELECT 7 AS n INTO r WHERE false;
    ELSIF path = 3 THEN SELECT 8 AS n INTO other; r := other;
    END IF;
    RETURN r.n;
  END $$;
SELECT read_field(0);
SELECT read_field(1), read_field(2), read_field(3);
SELECT read_field(n) FROM generate_series(1, 4) n;
CREATE FUNCTION read_after_error(divisor integer) RETURNS integer LANGUAGE plpgsql AS $$
  DECLARE r record;
  BEGIN
    BEGIN SELECT 6 / divisor AS n INTO r; EXCEPTION WHEN division_by_zero THEN NULL; END;
    RETURN r.n;
  END $$;
SELECT read_after_error(0);
SELECT read_after_error(2);
CREATE FUNCTION sum_previous(first_reader integer) RETURNS integer LANGUAGE plpgsql AS $$
  DECLARE r record; previous record; total integer := 0;
  BEGIN
    FOR r IN SELECT n FROM generate_series(1, 3) n LOOP
      IF r.n >= first_reader THEN total := total + previous.n; END IF;
      previous := r;
    END LOOP;
    RETURN total;
  END $$;
SELECT sum_previous(1);
SELECT sum_previous(2);

-- Only an expression with a subquery sets ROW_COUNT.
CREATE FUNCTION list_row_counts() RETURNS text LANGUAGE plpgsql AS $$
  DECLARE x integer; after_call integer; after_subquery integer;
  BEGIN
    PERFORM FROM generate_series(1, 3);
    x := read_field(1);
    GET DIAGNOSTICS after_call = ROW_COUNT;
    x := (SELECT 1 WHERE false);
    GET DIAGNOSTICS after_subquery = ROW_COUNT;
    RETURN concat_ws(' ', after_call, after_subquery, FOUND);
  END $$;
SELECT list_row_counts();

-- An assignment to the whole of NEW changes no value of the calling statement.
CREATE TABLE doubled (id integer PRIMARY KEY, n integer);
CREATE FUNCTION double_value() RETURNS trigger LANGUAGE plpgsql AS $$
  BEGIN
    IF NEW.id % 2 = 0 THEN NEW := ROW(NEW.id, NEW.n * 2);
    ELSE SELECT NEW.id, NEW.n * 2 INTO NEW;
    END IF;
    RETURN NEW;
  END $$;
CREATE TRIGGER double_value BEFORE INSERT OR UPDATE ON doubled FOR EACH ROW EXECUTE FUNCTION double_value();
INSERT INTO doubled (n, id) SELECT 50, id FROM generate_series(1, 4) id;
SELECT * FROM doubled;
UPDATE doubled SET n = n + 30;
SELECT * FROM doubled;

-- A trigger skips the row exactly if the record that it returns is NULL at that time.
CREATE TABLE filtered (id integer, n integer);
CREATE FUNCTION filter_row() RETURNS trigger LANGUAGE plpgsql AS $$
  DECLARE result filtered;
  BEGIN
    IF TG_OP = 'DELETE' THEN NEW := OLD; RETURN NEW; END IF;
    IF NEW.id = 1 THEN NEW := NULL; RETURN NEW; END IF;
    IF NEW.id IS DISTINCT FROM 2 THEN result := NEW; END IF;
    RETURN result;
  END $$;
CREATE TRIGGER filter_row BEFORE INSERT OR DELETE ON filtered FOR EACH ROW EXECUTE FUNCTION filter_row();
INSERT INTO filtered VALUES (1, 1), (2, 2), (3, 3), (4, 4), (NULL, NULL);
DELETE FROM filtered WHERE id = 3;
SELECT * FROM filtered;
DROP TABLE filtered;
DROP FUNCTION filter_row;

-- IN evaluates a volatile operand for each item that has a column.
CREATE SEQUENCE operand_calls;
SELECT -nextval('operand_calls') IN (id, n), -nextval('operand_calls') NOT IN (id, 5, 6),
  -nextval('operand_calls') IN (5, 6), -nextval('operand_calls') IN (5, id) FROM doubled;
SELECT nextval('operand_calls');
DROP SEQUENCE operand_calls;
DROP TABLE doubled;
DROP FUNCTION double_value;
DROP FUNCTION list_row_counts;
DROP FUNCTION sum_previous;
DROP FUNCTION read_after_error;
DROP FUNCTION read_field;

-- Every kind of statement checks its records, and a copy of an unassigned record is unassigned.
CREATE FUNCTION use_record(is_assigned boolean, path integer) RETURNS text LANGUAGE plpgsql AS $$
  DECLARE r record; other record; route routes; items integer[]; n integer; rows refcursor;
  BEGIN
    IF is_assigned THEN SELECT 2 AS n INTO r; END IF;
    IF path = 1 THEN OPEN rows FOR SELECT r.n; FETCH rows INTO n;
    ELSIF path = 2 THEN items[r.n] := 5;
    ELSIF path = 3 THEN route := ROW('x', r.n, NULL); n := route.distance;
    ELSIF path = 4 THEN other := r; n := other.n;
    ELSIF path = 5 THEN r.n := 3; n := 3;
    ELSIF path = 6 THEN DECLARE copy routes := ROW('x', r.n, NULL); BEGIN n := copy.distance; END;
    ELSIF path = 7 THEN GET DIAGNOSTICS r.n = ROW_COUNT;
    ELSIF path = 8 THEN r := NULL; n := r.n;
    ELSIF path = 9 THEN other := r; n := 9;
    END IF;
    RETURN concat(n, items);
  EXCEPTION WHEN OTHERS THEN RETURN SQLSTATE;
  END $$;
SELECT path, use_record(false, path), use_record(true, path) FROM generate_series(0, 9) path;
DROP FUNCTION use_record;
