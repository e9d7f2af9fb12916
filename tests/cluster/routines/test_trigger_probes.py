"""The gateway runs a reading trigger in advance for many rows, to send their reads together."""

from support import BY_SITE, assert_script_results


def test_handler_gets_error_of_round_that_probe_sent(start_cluster):
    assert_script_results(start_cluster(3).connect(), f"""
CREATE TABLE staff (site integer NOT NULL, id integer PRIMARY KEY,
  manager_id integer REFERENCES staff, seen bigint) {BY_SITE}
CREATE TABLE events (name text)
CREATE FUNCTION find_staff() RETURNS trigger LANGUAGE plpgsql
  AS $$ BEGIN NEW.seen = (SELECT count(*) FROM staff WHERE id = NEW.id); RETURN NEW; END $$
CREATE TRIGGER find_staff AFTER INSERT ON staff FOR EACH ROW EXECUTE FUNCTION find_staff()
INSERT INTO staff VALUES (1, 1)
DO $$ BEGIN INSERT INTO staff VALUES (1, 50, 99), (2, 51, 1) ON CONFLICT DO NOTHING;
  EXCEPTION WHEN foreign_key_violation THEN INSERT INTO events VALUES ('orphan'); END $$
DO $$ BEGIN INSERT INTO staff VALUES (2, 1), (2, 52);
  EXCEPTION WHEN unique_violation THEN INSERT INTO events VALUES ('duplicate'); END $$
SELECT name FROM events ORDER BY name
-- expected: duplicate / orphan
SELECT id FROM staff
-- expected: 1
""")


def test_error_of_reading_trigger_ends_write_of_several_rows(start_cluster):
    assert_script_results(start_cluster(2).connect(), f"""
SET statement_timeout = '20s'
CREATE TABLE limits (id integer PRIMARY KEY, max_weight integer)
INSERT INTO limits VALUES (1, 10), (2, 10)
CREATE TABLE loads (site integer, id integer, weight integer, PRIMARY KEY (site, id)) {BY_SITE}
CREATE FUNCTION check_weight() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
  IF NEW.weight > (SELECT max_weight FROM limits WHERE id = NEW.id) THEN RAISE 'too heavy'; END IF;
  RETURN NEW; END $$
CREATE TRIGGER check_insert BEFORE INSERT ON loads FOR EACH ROW EXECUTE FUNCTION check_weight()
CREATE TRIGGER check_update AFTER UPDATE ON loads FOR EACH ROW EXECUTE FUNCTION check_weight()
INSERT INTO loads VALUES (1, 1, 5), (2, 2, 11)
-- expected: ERROR P0001
INSERT INTO loads VALUES (1, 1, 5), (2, 2, 10)
UPDATE loads SET weight = weight + 1
-- expected: ERROR P0001
""")
