-- Results that nothing uses still raise their errors.
CREATE TABLE wagons (site integer, id integer, seats integer, PRIMARY KEY (site, id)) /*PLACEMENT*/;
CREATE TABLE tickets (site integer, id integer, price integer, PRIMARY KEY (site, id)) /*PLACEMENT*/;
INSERT INTO wagons SELECT 1 + n % 3, n, n FROM generate_series(1, 12) n;
INSERT INTO tickets SELECT * FROM wagons;
CREATE FUNCTION check_seats(seats integer) RETURNS integer LANGUAGE plpgsql AS $$
 BEGIN IF seats > 10 THEN RAISE 'too many'; END IF; RETURN seats; END $$;
DO $$ BEGIN PERFORM check_seats(seats) FROM wagons; UPDATE tickets SET price = 0; END $$;
DO $$ BEGIN PERFORM check_seats(seats) FROM wagons WHERE site = 1 AND id = 12; END $$;
DO $$ BEGIN PERFORM 1 / (seats - 3) FROM wagons WHERE site = 1 AND id = 3; DELETE FROM tickets; END $$;
DO $$ BEGIN PERFORM 1, check_seats(11); END $$;
DO $$ DECLARE x integer; BEGIN SELECT id, check_seats(seats) INTO x FROM wagons WHERE id = 12; END $$;
DO $$ DECLARE x integer; BEGIN FOR x IN SELECT id, 1 / (id - 5) FROM wagons LOOP END LOOP; END $$;
DO $$ DECLARE candidate text := 'wagon'; BEGIN PERFORM candidate::uuid; END $$;
DO $$ BEGIN PERFORM (SELECT id FROM wagons); END $$;
SELECT count(*) FROM (SELECT check_seats(seats) FROM wagons) checked;
SELECT id FROM (SELECT id, check_seats(seats) FROM wagons JOIN tickets USING (site, id)) checked;
WITH checked AS (SELECT id, check_seats(seats) FROM wagons) SELECT id FROM checked WHERE id = 1;
CREATE FUNCTION clear_prices(divisor integer) RETURNS integer BEGIN ATOMIC
 SELECT seats / divisor FROM wagons WHERE site = 1 AND id = 3; UPDATE tickets SET price = 0; SELECT 1; END;
SELECT clear_prices(0);
CREATE FUNCTION divide(a integer, b integer, OUT dividend integer, OUT quotient integer) LANGUAGE sql AS 'SELECT a, a / b';
SELECT dividend FROM divide(1, 0);
SELECT sum(price) FROM tickets;

-- A subquery or call that no row reaches raises no error.
SELECT id FROM wagons WHERE seats = 99 AND check_seats(11) > 0;
SELECT id FROM wagons WHERE id > 0 OR check_seats(11) > 0;
SELECT id FROM wagons WHERE id > 11 AND check_seats(11) > 0;
SELECT count(check_seats(11)) FROM wagons WHERE id = 99;
UPDATE wagons SET seats = seats - check_seats(11) WHERE site = 1 AND id = 99 RETURNING check_seats(12);
UPDATE wagons SET seats = seats - check_seats(11) WHERE site = 1 AND id = 3;
UPDATE wagons SET seats = (SELECT id FROM tickets) WHERE id = 99;
UPDATE wagons SET seats = (SELECT id FROM tickets) WHERE id = 1;
INSERT INTO wagons SELECT 1, n, check_seats(11) FROM generate_series(1, 0) n;

-- A volatile value that several rows share is drawn once.
SELECT count(DISTINCT batch) FROM (SELECT (SELECT gen_random_uuid()) AS batch FROM wagons JOIN tickets USING (site, id)) s;
SELECT count(DISTINCT batch) FROM wagons JOIN tickets USING (site, id), (SELECT gen_random_uuid() AS batch) s;
SELECT count(DISTINCT batch) FROM wagons JOIN tickets USING (site, id), gen_random_uuid() batch;
SELECT count(*) FROM wagons w JOIN tickets t USING (site, id)
 WHERE w.site = 2 AND w.id = (SELECT id FROM wagons WHERE site = 2 ORDER BY random() LIMIT 1);
SELECT count(DISTINCT draw) FROM wagons w JOIN (SELECT site, id, random() AS draw FROM tickets) t ON t.site = 1 AND t.id = 3 + w.id * 0;

-- Settings and the clock change within a statement.
CREATE FUNCTION get_tenant() RETURNS text LANGUAGE plpgsql AS $$ BEGIN RETURN current_setting('app.tenant'); END $$;
SELECT set_config('app.tenant', n::text, true), get_tenant() FROM generate_series(1, 2) n;
SELECT set_config('app.tenant', id::text, true) = current_setting('app.tenant') FROM wagons;
DO $$ DECLARE start_time timestamptz := clock_timestamp(); BEGIN
 PERFORM pg_sleep(0.01);
 ASSERT clock_timestamp() > start_time;
 ASSERT (SELECT clock_timestamp() > start_time FROM wagons WHERE site = 2 AND id = 1);
 WHILE clock_timestamp() < start_time + interval '20 ms' LOOP END LOOP; END $$;

-- A function that writes runs exactly for the rows that are read.
CREATE TABLE calls (n integer);
CREATE FUNCTION record_call(n integer) RETURNS integer BEGIN ATOMIC INSERT INTO calls VALUES (n) RETURNING n; END;
CREATE FUNCTION record_calls() RETURNS SETOF integer BEGIN ATOMIC SELECT record_call(n) FROM generate_series(20, 22) n; END;
DO $$ DECLARE x integer; BEGIN
 WITH changed AS (UPDATE wagons SET seats = seats RETURNING seats) SELECT record_call(1) INTO x FROM changed; END $$;
SELECT * FROM wagons WHERE id = 99 AND seats = (SELECT record_call(2));
SELECT * FROM wagons WHERE seats = (SELECT record_call(3));
DELETE FROM wagons WHERE site = 1 AND id = 99 AND seats = (SELECT record_call(4));
SELECT * FROM record_calls() LIMIT 1;
SELECT lag(record_call(30 + n), 1, record_call(5)) OVER (ORDER BY n) FROM generate_series(1, 3) n;
SELECT lag(6 / (3 - n)) OVER w, lead(n, 0, n / 0) OVER w, first_value(6 / (3 - n)) OVER w
 FROM generate_series(1, 3) n WINDOW w AS (ORDER BY n);
SELECT n, count(*) FROM calls GROUP BY n;

-- READ ONLY refuses a write when it is reached.
SELECT set_config('transaction_read_only', 'on', true), record_call(6);
DO $$ BEGIN PERFORM set_config('transaction_read_only', 'on', true); DELETE FROM calls; END $$;
BEGIN READ ONLY;
DO $$ BEGIN IF (SELECT count(*) FROM wagons) = 0 THEN DELETE FROM calls; END IF; END $$;
SELECT record_call(7) WHERE false;
DO $$ BEGIN DELETE FROM calls; EXCEPTION WHEN read_only_sql_transaction THEN NULL; END $$;
DO $$ BEGIN PERFORM FROM wagons FOR SHARE; END $$;
ROLLBACK;
SELECT count(*) FROM calls;

-- Sequences advance row by row.
CREATE TABLE entries (id serial PRIMARY KEY, n bigint);
INSERT INTO entries (n) SELECT generate_series(1, 3) RETURNING id, currval('entries_id_seq');
INSERT INTO entries (n) VALUES (1), (2) RETURNING id, lastval();
INSERT INTO entries (n) VALUES (nextval('entries_id_seq')), (nextval('entries_id_seq')) RETURNING *;
INSERT INTO entries (n) VALUES (lastval()), (currval('entries_id_seq')) RETURNING *;
BEGIN;
DECLARE numbers CURSOR FOR SELECT nextval('entries_id_seq') FROM wagons;
SELECT lastval();
FETCH 2 numbers;
SELECT lastval();
COMMIT;
SELECT nextval('entries_id_seq');

-- An upsert refuses a row that its statement has written.
WITH changed AS (UPDATE tickets SET price = 50 WHERE site = 2 AND id = 1 RETURNING *)
 INSERT INTO tickets SELECT * FROM changed ON CONFLICT (site, id) DO UPDATE SET price = tickets.price + 1;
WITH added AS (INSERT INTO tickets VALUES (1, 70, 1))
 INSERT INTO tickets VALUES (1, 71, 1), (1, 3, 1) ON CONFLICT (site, id) DO UPDATE SET price = 8 RETURNING *;
WITH changed AS (UPDATE tickets SET price = 50 WHERE site = 2 AND id = 1 RETURNING price)
 INSERT INTO tickets SELECT 2, 4, price FROM changed ON CONFLICT (site, id) DO UPDATE SET price = excluded.price;
WITH changed AS (UPDATE tickets SET price = 1 WHERE id = 2) UPDATE tickets SET price = 20 WHERE id = 2;
WITH changed AS (UPDATE tickets SET price = 1 WHERE id IN (5, 6)) DELETE FROM tickets WHERE id = 5;
WITH erased AS (DELETE FROM tickets WHERE id = 9) INSERT INTO tickets VALUES (1, 9, 0);
WITH changed AS (UPDATE tickets SET price = 1 WHERE id = 9)
 INSERT INTO tickets VALUES (1, 9, 0) ON CONFLICT (site, id) DO UPDATE SET price = 77;
SELECT * FROM tickets;
DROP FUNCTION check_seats, clear_prices, divide, get_tenant, record_calls, record_call;
