-- A cursor with a query stays open when its block is entered again.
DO $$ BEGIN FOR n IN 1..2 LOOP
  DECLARE source CURSOR FOR SELECT 1; BEGIN OPEN source; END; END LOOP; END $$;
CREATE FUNCTION fetch_across_blocks() RETURNS SETOF integer LANGUAGE plpgsql AS $$
  BEGIN
    FOR n IN 1..3 LOOP
      DECLARE source CURSOR FOR SELECT generate_series(5, 9) AS id; r record;
      BEGIN
        IF n > 1 THEN FETCH source INTO r; RETURN NEXT r.id; ELSE OPEN source; END IF;
      END;
    END LOOP;
  END $$;
SELECT fetch_across_blocks();
DROP FUNCTION fetch_across_blocks;
