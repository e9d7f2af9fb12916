"""SET (a, b) = (SELECT ...) evaluates its subquery once for all its columns."""

import pytest

from support import BY_SITE, assert_script_results, fetch_value, start_call, try_transaction

SCRIPT = """
BEGIN
CREATE SCHEMA assignment
SET LOCAL search_path = assignment
CREATE TYPE state AS ENUM ('open', 'done')
CREATE TABLE wagons (site integer, id integer, seats integer[], code char(4), price numeric(6, 2),
  state state, note jsonb, PRIMARY KEY (site, id)) {options}
CREATE TABLE copies (site integer, id integer, seats integer[], code text, price integer,
  state state, note jsonb, first_time timestamptz, second_time timestamptz,
  PRIMARY KEY (site, id)) {options}
INSERT INTO wagons VALUES (1, 1, '{{1,2}}', 'a', 1.50, 'open', '{{"a": 1}}'),
  (2, 2, NULL, NULL, 7, 'done', 'null')
INSERT INTO copies (site, id, price) VALUES (1, 1, 0), (1, 2, 0), (2, 3, 0)
UPDATE copies SET (seats, code, price, state, note) =
  (SELECT seats, code, price, state, note FROM wagons WHERE wagons.id = copies.id)
SELECT seats, code, price, state, note FROM copies ORDER BY id
-- expected: {{1,2}} | a | 2 | open | {{"a": 1}} / NULL | NULL | 7 | done | null / \
NULL | NULL | NULL | NULL | NULL
UPDATE copies SET (seats, price) = (SELECT seats, price FROM wagons WHERE site = 1 AND id = 1),
  (code, state) = (SELECT 'z', state FROM wagons WHERE id = 2) WHERE id = 3
  RETURNING seats, price, code, state
-- expected: {{1,2}} | 2 | z | done
UPDATE copies SET (first_time, second_time) =
  (SELECT t, t FROM pg_sleep(0.002), clock_timestamp() t)
SELECT count(DISTINCT first_time), bool_and(first_time = second_time) FROM copies
-- expected: 1 | t
UPDATE copies SET (first_time, second_time) = (SELECT t, t FROM
  (SELECT clock_timestamp() FROM generate_series(1, 5000 + id) ORDER BY 1 DESC LIMIT 1) s (t))
SELECT bool_and(first_time = second_time) FROM copies
-- expected: t
CREATE SEQUENCE numbers
UPDATE copies SET (price, code) = (SELECT n, n FROM nextval('numbers') n)
SELECT DISTINCT price, code, currval('numbers') FROM copies
-- expected: 1 | 1 | 1
UPDATE copies SET (price, code) = (SELECT n, n FROM (SELECT nextval('numbers') + 0 * id) s (n))
SELECT array_agg(price ORDER BY price), bool_and(code = price::text) FROM copies
-- expected: {{2,3,4}} | t
UPDATE copies SET (price, code) = (SELECT id, code FROM wagons) WHERE id = 9
-- expected: UPDATE 0
INSERT INTO copies (site, id) VALUES (2, 3), (2, 4) ON CONFLICT (site, id)
  DO UPDATE SET (price, seats) = (SELECT id, seats FROM wagons WHERE id = 1) RETURNING price, seats
-- expected: 1 | {{1,2}} / NULL | NULL
INSERT INTO copies (site, id) VALUES (2, 5) ON CONFLICT (site, id)
  DO UPDATE SET (price, code) = (SELECT id, code FROM wagons)
-- expected: INSERT 0 1
CREATE FUNCTION add_fee() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
  IF NEW.code <> NEW.price::text THEN RAISE 'mixed rows'; END IF;
  NEW.price := NEW.price + 100; RETURN NEW; END $$
CREATE TRIGGER add_fee BEFORE UPDATE ON copies FOR EACH ROW EXECUTE FUNCTION add_fee()
UPDATE copies SET (price, code) =
  (SELECT n, n FROM (SELECT nextval('numbers') + 0 * copies.id) s (n))
  FROM wagons WHERE wagons.id = copies.id AND wagons.site = 2 RETURNING copies.price, copies.code
-- expected: 105 | 5
UPDATE copies SET (price, code) = (SELECT id, id FROM wagons)
-- expected: ERROR 21000
ROLLBACK
"""


@pytest.mark.parametrize("options", ["", BY_SITE])
def test_interlock_has_expected_results(start_cluster, options):
    assert_script_results(start_cluster(2, rtt_ms="1:1").connect(), SCRIPT.format(options=options))


def test_postgresql_has_expected_results(postgresql):
    with postgresql.connect() as connection:
        assert_script_results(connection, SCRIPT.format(options=""))


def test_concurrent_claims_assign_one_row(start_cluster):
    cluster = start_cluster(3, rtt_ms="1:1")
    cluster.connect().execute(f"""
        CREATE TABLE wagons (site integer, id integer, code integer, PRIMARY KEY (site, id))
          {BY_SITE};
        CREATE TABLE bookings (site integer, id integer, wagon_id integer, wagon_code integer,
                               CHECK (wagon_id = wagon_code), PRIMARY KEY (site, id)) {BY_SITE};
        INSERT INTO wagons SELECT 2, n, n FROM generate_series(1, 20) n;
        INSERT INTO bookings SELECT 1, n FROM generate_series(0, 5) n""")

    def claim_rows(index):
        connection = cluster.connect(1 + index % 3)
        for _ in range(50):
            try_transaction(connection, f"""
                UPDATE bookings SET (wagon_id, wagon_code) =
                  (SELECT id, code FROM wagons ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED)
                WHERE site = 1 AND id = {index}""")

    for call in [start_call(claim_rows, index) for index in range(6)]:
        call.result()
    assert fetch_value(cluster.connect(), "SELECT count(wagon_id) FROM bookings") == 6
