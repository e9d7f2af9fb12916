"""Names of indexes beside those of constraints, and defaults that a table stores as text."""
from support import assert_script_results


def test_only_a_constraint_needs_a_name_that_no_constraint_has(start_cluster, postgresql):
    for server in (start_cluster(), postgresql):
        assert_script_results(server.connect(), """
CREATE TABLE seats (id integer PRIMARY KEY)
INSERT INTO seats VALUES (1)
CREATE TABLE tickets (seat_id integer REFERENCES seats, price integer CONSTRAINT paid CHECK (true))
ALTER TABLE tickets ADD CONSTRAINT paid UNIQUE (price)
-- expected: ERROR 42710
ALTER TABLE tickets ADD CONSTRAINT priced UNIQUE (price)
ALTER INDEX priced RENAME TO paid
-- expected: ERROR 42710
CREATE INDEX paid ON tickets (price)
CREATE UNIQUE INDEX IF NOT EXISTS tickets_seat_id_fkey ON tickets (seat_id)
INSERT INTO tickets VALUES (1), (1)
-- expected: ERROR 23505
ALTER TABLE tickets DROP CONSTRAINT paid
DROP INDEX paid
DROP INDEX tickets_seat_id_fkey
INSERT INTO tickets VALUES (2)
-- expected: ERROR 23503""")


def test_type_changes_reach_every_stored_text(start_cluster):
    assert_script_results(start_cluster().connect(), """
CREATE TYPE state AS ENUM ('held', 'paid', 'used')
CREATE FUNCTION make_code() RETURNS text LANGUAGE sql RETURN '007'
CREATE FUNCTION choose_state(state) RETURNS state LANGUAGE sql RETURN $1
CREATE TABLE bookings (code text DEFAULT make_code(), state state DEFAULT choose_state('held'),
  owner text DEFAULT current_user, expires_at timestamptz)
  WITH (ttl_expression = $$CASE WHEN state = 'paid' THEN expires_at END$$)
ALTER TABLE bookings ALTER code TYPE integer USING code::integer
-- expected: ERROR 42804
ALTER TABLE bookings ALTER owner TYPE integer USING 0
-- expected: ERROR 42804
ALTER TABLE bookings ALTER code TYPE varchar(5)
ALTER TYPE state RENAME VALUE 'held' TO 'open'
-- expected: ERROR 0A000
ALTER TYPE state RENAME VALUE 'paid' TO 'settled'
SELECT ttl_expression LIKE '%''settled''%' FROM interlock_tables WHERE table_name = 'bookings'
-- expected: t
INSERT INTO bookings DEFAULT VALUES RETURNING code, state
-- expected: 007 | held""")
