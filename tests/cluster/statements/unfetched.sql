-- A cursor reports the error of a row only when that row is fetched.
BEGIN;
DECLARE numbers CURSOR FOR SELECT 10 / (3 - n) FROM generate_series(1, 5) n;
FETCH 2 FROM numbers;
FETCH numbers;
ROLLBACK;
BEGIN;
DECLARE numbers CURSOR FOR SELECT 10 / (1 - n) FROM generate_series(1, 5) n;
CLOSE numbers;
COMMIT;
BEGIN;
DECLARE prices CURSOR FOR SELECT id, 10 / (4 - id) FROM slots WHERE site = 2 ORDER BY site, id;
FETCH prices;
UPDATE slots SET available = 9 WHERE site = 2;
FETCH 2 FROM prices;
SAVEPOINT before_error;
FETCH prices;
ROLLBACK TO before_error;
FETCH prices;
ROLLBACK;
BEGIN;
DECLARE numbers SCROLL CURSOR FOR SELECT (SELECT 1 FROM generate_series(1, n)) FROM generate_series(1, 3) n;
FETCH numbers;
FETCH PRIOR FROM numbers;
MOVE ALL IN numbers;
ROLLBACK;
BEGIN;
DECLARE held CURSOR WITH HOLD FOR SELECT 10 / (3 - n) FROM generate_series(1, 5) n;
FETCH held;
UPDATE routes SET distance = 0;
COMMIT;
FETCH held;
SELECT * FROM routes;

-- It calls nextval() only for the fetched rows, and does not see its transaction's later writes.
-- tests/regression/test_open_sql_differences.py has the cursors that compute further rows.
CREATE SEQUENCE tickets;
BEGIN;
DECLARE series CURSOR FOR SELECT nextval('tickets') FROM generate_series(1, 5);
UPDATE slots SET available = 1;
SELECT nextval('tickets');
FETCH 2 FROM series;
DECLARE numbered CURSOR FOR SELECT nextval('tickets'), id, credit,
  (SELECT count(*) FROM bookings WHERE customer_id = customers.id) FROM customers ORDER BY id;
SELECT nextval('tickets');
FETCH 2 FROM numbered;
SELECT nextval('tickets');
UPDATE customers SET credit = 0;
DELETE FROM bookings;
DELETE FROM customers WHERE id = 3;
FETCH 2 FROM numbered;
ROLLBACK;
DROP SEQUENCE tickets;
