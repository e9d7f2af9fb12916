-- IF NOT FOUND and STRICT count the statement's rows, not those of an operation that it queued.
CREATE TABLE accounts (site integer, id integer, credit integer, PRIMARY KEY (site, id))
  /*PLACEMENT*/;
INSERT INTO accounts VALUES (2, 1, 10), (2, 2, 10), (2, 3, 30), (3, 1, 40);
CREATE FUNCTION run_case(number integer, amounts integer[], size integer) RETURNS integer
  LANGUAGE plpgsql AS $$
  DECLARE result integer;
  BEGIN
  CASE number
  WHEN 1 THEN
    DELETE FROM accounts USING unnest(amounts) amount WHERE site = 2 AND id = 3 AND amount > 0;
    IF NOT FOUND THEN RAISE 'no row'; END IF;
  WHEN 2 THEN
    UPDATE accounts SET credit = credit - item::integer
      FROM jsonb_array_elements(to_jsonb(amounts)) item WHERE site = 3 AND id = 1;
    IF NOT FOUND THEN RAISE 'no row'; END IF;
  WHEN 3 THEN
    UPDATE accounts SET credit = credit - amount FROM unnest(amounts) amount
      WHERE site = 3 AND id = 1 RETURNING credit INTO STRICT result;
  WHEN 4 THEN
    INSERT INTO accounts SELECT site, 10 + amount, 0 FROM accounts, unnest(amounts) amount
      WHERE site = 3 AND id = 1;
    IF NOT FOUND THEN RAISE 'no row'; END IF;
  WHEN 5 THEN
    PERFORM FROM (SELECT * FROM accounts WHERE site = 2 AND id IN (1, 2) LIMIT 2) first
      ORDER BY credit LIMIT size;
    IF NOT FOUND THEN RAISE 'no row'; END IF;
  WHEN 6 THEN
    SELECT credit INTO STRICT result FROM accounts WHERE site = 2 AND id IN (1, 2, 3)
      ORDER BY credit DESC FETCH FIRST ROW WITH TIES;
  WHEN 7 THEN
    SELECT credit INTO STRICT result FROM (SELECT * FROM accounts WHERE site = 2 AND id IN (1, 2)
      LIMIT 2) first ORDER BY credit LIMIT size;
  END CASE;
  RETURN result;
  END $$;
SELECT run_case(7, '{}', 0);
SELECT run_case(6, '{}', 0);
SELECT run_case(5, '{}', 0);
SELECT run_case(4, '{}', 0);
SELECT run_case(3, '{}', 0);
SELECT run_case(2, '{}', 0);
SELECT run_case(1, '{}', 0);
SELECT run_case(7, '{4}', 1);
SELECT run_case(6, '{4}', 1);
SELECT run_case(5, '{4}', 1);
SELECT run_case(4, '{4}', 1);
SELECT run_case(3, '{4}', 1);
SELECT run_case(2, '{4}', 1);
SELECT run_case(1, '{4}', 1);
SELECT run_case(6, '{}', 1);
SELECT run_case(7, '{}', 2);
SELECT * FROM accounts;
DROP FUNCTION run_case;
