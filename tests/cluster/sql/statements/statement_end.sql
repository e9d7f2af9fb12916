-- Foreign keys are checked at the end of their own statement, whatever runs before that.
CREATE TABLE staff (site integer NOT NULL, id integer PRIMARY KEY, manager_id integer REFERENCES staff, seen bigint) /*PLACEMENT*/;
CREATE TABLE tasks (site integer NOT NULL, id integer PRIMARY KEY, staff_id integer REFERENCES staff ON DELETE CASCADE) /*PLACEMENT*/;
CREATE TABLE events (site integer NOT NULL, id integer PRIMARY KEY) /*PLACEMENT*/;

-- An upsert proposes its rows in parts if they repeat a global key.
INSERT INTO staff VALUES (1, 1, 2), (2, 1, NULL), (3, 2, NULL) ON CONFLICT DO NOTHING;
WITH added AS (INSERT INTO tasks VALUES (1, 1, 3) RETURNING staff_id)
  INSERT INTO staff SELECT 2, staff_id FROM added ON CONFLICT DO NOTHING;

-- A routine neither checks the keys of its caller, nor loses them in a rollback.
CREATE FUNCTION log_event(event_id integer) RETURNS integer LANGUAGE sql AS $$ INSERT INTO events VALUES (2, event_id) RETURNING id $$;
CREATE FUNCTION log_twice(event_id integer) RETURNS integer LANGUAGE plpgsql AS $$ BEGIN
  INSERT INTO events VALUES (2, event_id), (3, event_id); RETURN 0;
  EXCEPTION WHEN unique_violation THEN RETURN event_id; END $$;
CREATE FUNCTION count_tasks(task_id integer) RETURNS bigint LANGUAGE plpgsql
  AS $$ BEGIN RETURN (SELECT count(*) FROM tasks WHERE id = task_id); END $$;
WITH added AS (INSERT INTO tasks VALUES (1, 2, 4) RETURNING staff_id) INSERT INTO staff SELECT 2, log_event(staff_id) FROM added;
WITH added AS (INSERT INTO tasks VALUES (1, 3, 99) RETURNING id) INSERT INTO events SELECT 1, log_twice(id) FROM added;
WITH added AS (INSERT INTO tasks VALUES (1, 5, 1) RETURNING id) INSERT INTO events SELECT 1, log_twice(id) FROM added;
SELECT * FROM tasks WHERE id = 5;
INSERT INTO tasks VALUES (2, 5, 1);
WITH moved AS (UPDATE tasks SET site = 3 WHERE id = 5 RETURNING id) INSERT INTO events SELECT 1, log_twice(id + 1) FROM moved;
WITH added AS (INSERT INTO tasks VALUES (1, 7, 1) RETURNING id) INSERT INTO events SELECT 1, 70 + count_tasks(id) FROM added RETURNING id;
SELECT * FROM tasks;

-- A trigger finds the earlier rows by their global key, and a row may refer to a later one.
CREATE FUNCTION count_earlier() RETURNS trigger LANGUAGE plpgsql
  AS $$ BEGIN NEW.seen = (SELECT count(*) FROM staff WHERE id = NEW.id - 1); PERFORM log_twice(0); RETURN NEW; END $$;
CREATE TRIGGER count_earlier BEFORE INSERT OR UPDATE ON staff FOR EACH ROW EXECUTE FUNCTION count_earlier();
INSERT INTO staff VALUES (1, 10, 12), (2, 11, 10), (3, 12, 11) RETURNING *;
INSERT INTO staff VALUES (1, 13, 99), (2, 14, NULL);
INSERT INTO staff SELECT n % 3 + 1, n, least(n + 1, 25) FROM generate_series(20, 25) n RETURNING *;
UPDATE staff SET id = 10 * id, manager_id = 10 * manager_id WHERE id BETWEEN 20 AND 25;
WITH added AS (INSERT INTO tasks VALUES (1, 8, 30), (1, 9, 31) RETURNING staff_id) INSERT INTO staff SELECT 2, staff_id FROM added;
DROP TRIGGER count_earlier ON staff;

-- The error of a queued write reaches its handler, although a probe of the trigger sent that round.
CREATE FUNCTION find_staff() RETURNS trigger LANGUAGE plpgsql
  AS $$ BEGIN NEW.seen = (SELECT count(*) FROM staff WHERE id = NEW.id); RETURN NEW; END $$;
CREATE TRIGGER find_staff AFTER INSERT ON staff FOR EACH ROW EXECUTE FUNCTION find_staff();
DO $$ BEGIN INSERT INTO staff VALUES (1, 50, 99), (2, 51, 1) ON CONFLICT DO NOTHING;
  EXCEPTION WHEN foreign_key_violation THEN INSERT INTO events VALUES (1, 50); END $$;
DROP FUNCTION find_staff CASCADE;

CREATE FUNCTION log_staff() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM log_event(NEW.id); RETURN NULL; END $$;
CREATE TRIGGER log_staff AFTER INSERT ON staff FOR EACH ROW EXECUTE FUNCTION log_staff();
WITH added AS (INSERT INTO tasks VALUES (1, 10, 40) RETURNING staff_id) INSERT INTO staff SELECT 2, staff_id FROM added;

-- So do actions: the trigger of each row sees the children of all.
CREATE FUNCTION log_task_count() RETURNS trigger LANGUAGE plpgsql
  AS $$ BEGIN PERFORM log_event((1000 * (SELECT count(*) FROM staff) + (SELECT count(*) FROM tasks))::integer); RETURN OLD; END $$;
CREATE TRIGGER log_task_count BEFORE DELETE ON staff FOR EACH ROW EXECUTE FUNCTION log_task_count();
DELETE FROM staff WHERE id IN (30, 31);
SELECT * FROM staff;
SELECT * FROM tasks;
SELECT * FROM events;

-- A moved row counts once, although its new site reports the generated key.
CREATE TABLE badges (site integer NOT NULL, id integer PRIMARY KEY, tag integer GENERATED ALWAYS AS (10 * id + site) STORED UNIQUE) /*PLACEMENT*/;
INSERT INTO badges VALUES (1, 1), (2, 2);
UPDATE badges SET site = site + 1 RETURNING *;
SELECT * FROM badges WHERE tag = 12;
DROP TABLE staff, tasks;
DROP FUNCTION log_event, log_twice, count_tasks, count_earlier, log_staff, log_task_count;

-- Each child follows its own parent, in whichever order the sites report the keys.
CREATE TABLE stops (site integer NOT NULL, position numeric PRIMARY KEY) /*PLACEMENT*/;
CREATE TABLE visits (site integer NOT NULL, id integer PRIMARY KEY, position numeric REFERENCES stops ON UPDATE CASCADE) /*PLACEMENT*/;
INSERT INTO stops VALUES (3, 1), (2, 2), (1, 3), (3, 4), (1, 8);
INSERT INTO visits SELECT 1, position, position FROM stops;
UPDATE stops SET position = position - 1;
SELECT * FROM visits;
DO $$ BEGIN UPDATE stops SET position = 3 - position WHERE position IN (1, 2); RAISE 'exchanged'; EXCEPTION WHEN unique_violation THEN END $$;
UPDATE stops SET position = 7.00 WHERE position = 7;
SELECT * FROM visits;

-- A trigger's foreign key finds the earlier rows.
CREATE FUNCTION add_visit() RETURNS trigger LANGUAGE plpgsql
  AS $$ BEGIN INSERT INTO visits VALUES (2, NEW.position + 10, NEW.position - 1); RETURN NEW; END $$;
CREATE TRIGGER add_visit BEFORE INSERT ON stops FOR EACH ROW EXECUTE FUNCTION add_visit();
INSERT INTO stops VALUES (1, 8), (2, 9), (3, 10);
DROP FUNCTION add_visit CASCADE;

-- The second action finds a row that the first has moved.
CREATE TABLE depots (site integer, id integer, PRIMARY KEY (site, id)) /*PLACEMENT*/;
CREATE TABLE trips (site integer, id integer, origin_id integer, destination_site integer, destination_id integer, PRIMARY KEY (site, id),
  FOREIGN KEY (site, origin_id) REFERENCES depots ON UPDATE CASCADE,
  FOREIGN KEY (destination_site, destination_id) REFERENCES depots ON UPDATE CASCADE) /*PLACEMENT*/;
INSERT INTO depots VALUES (2, 1);
INSERT INTO trips VALUES (2, 1, 1, 2, 1);
UPDATE depots SET site = 3;
SELECT * FROM trips;
WITH moved AS (UPDATE depots SET site = 1 RETURNING *) INSERT INTO depots SELECT * FROM moved ON CONFLICT DO NOTHING;
