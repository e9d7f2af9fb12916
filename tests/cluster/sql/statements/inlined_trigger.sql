-- A trigger that only assigns fails for each value that fails, even one that the row does not need.
CREATE TABLE forms (site integer, id integer, body text, total integer, code varchar(3),
  PRIMARY KEY (site, id)) /*PLACEMENT*/;
INSERT INTO forms VALUES (1, 1, '1', 1), (2, 2, 'x', 0);
CREATE OR REPLACE FUNCTION check_form() RETURNS trigger LANGUAGE plpgsql
  AS 'DECLARE parsed integer; BEGIN parsed := NEW.body::integer; RETURN NEW; END';
CREATE TRIGGER check_form BEFORE INSERT OR UPDATE ON forms FOR EACH ROW EXECUTE FUNCTION check_form();
INSERT INTO forms VALUES (3, 3, '3'), (3, 4, 'x');
INSERT INTO forms SELECT 3, n, n FROM generate_series(3, 4) n;
UPDATE forms SET total = total + 1;
UPDATE forms SET total = total + 1 WHERE id = 1;
UPDATE forms SET site = 1 WHERE id = 2;
INSERT INTO forms VALUES (1, 1, '5') ON CONFLICT (site, id) DO UPDATE SET body = 'x';
INSERT INTO forms VALUES (1, 1, '5') ON CONFLICT (site, id) DO UPDATE SET body = excluded.body;
CREATE OR REPLACE FUNCTION check_form() RETURNS trigger LANGUAGE plpgsql
  AS 'DECLARE parsed integer := NEW.body; BEGIN NEW.total := coalesce(NEW.total, parsed); RETURN NEW; END';
INSERT INTO forms VALUES (1, 5, 'x', 5);
INSERT INTO forms VALUES (1, 5, '6', 5), (1, 6, '6', NULL);
CREATE OR REPLACE FUNCTION check_form() RETURNS trigger LANGUAGE plpgsql
  AS 'DECLARE parsed integer := NEW.body; BEGIN NEW.total := NEW.total + parsed; RETURN NEW; END';
INSERT INTO forms VALUES (1, 7, 'x', NULL);
UPDATE forms SET body = 'x' WHERE id = 3;
CREATE OR REPLACE FUNCTION check_form() RETURNS trigger LANGUAGE plpgsql
  AS $$ BEGIN NEW.total := 10 / NEW.total; NEW.total := 0; NEW.code := 'a'; RETURN NEW; END $$;
INSERT INTO forms VALUES (1, 7, '', 0);
INSERT INTO forms VALUES (1, 7, '', 1, 'long');
UPDATE forms SET code = body || 'long' WHERE id = 1;
UPDATE forms SET code = body WHERE id = 1;
CREATE OR REPLACE FUNCTION check_old_form() RETURNS trigger LANGUAGE plpgsql
  AS 'DECLARE parsed integer; BEGIN parsed := OLD.body::integer; RETURN OLD; END';
CREATE TRIGGER check_old BEFORE DELETE ON forms FOR EACH ROW EXECUTE FUNCTION check_old_form();
DELETE FROM forms WHERE id = 2;
DELETE FROM forms WHERE id = 3;
CREATE OR REPLACE FUNCTION check_old_form() RETURNS trigger LANGUAGE plpgsql
  AS 'BEGIN OLD.total := OLD.body::integer; RETURN OLD; END';
DELETE FROM forms WHERE id = 2;
SELECT * FROM forms;
