CREATE FUNCTION book(home integer, booking bigint, customer bigint, at_site integer, slot bigint) RETURNS bigint
  BEGIN ATOMIC
    UPDATE customers SET credit = credit - 150 WHERE site = home AND id = book.customer;
    UPDATE slots SET available = available - 1 WHERE site = $4 AND id = slot;
    INSERT INTO bookings VALUES (home, booking, customer, at_site, slot, 1) RETURNING id;
  END;
SELECT book(1, 100, 3, 2, 1);
SELECT book(1, 101, 3, 2, 1);
SELECT * FROM book(1, 100, 6, 3, 1);
SELECT b FROM book(1, 102, 6, 3, 1) b;
SELECT book(1, 103, 9, 3, 2) + 1 AS next, book(1, 104, 9, 3, 2);
SELECT book(1);
SELECT book(1, 2.5, 3, 4, 5);
CALL book(1, 2, 3, 4, 5);
CREATE PROCEDURE cancel(home integer, booking bigint) LANGUAGE sql
  BEGIN ATOMIC
    UPDATE slots SET available = available + 1
      WHERE site = (SELECT slot_site FROM bookings WHERE site = home AND id = booking)
      AND id = (SELECT slot_id FROM bookings WHERE site = home AND id = booking);
    DELETE FROM bookings WHERE site = home AND id = booking;
  END;
CALL cancel(1, 100);
CALL cancel(1, 100);
SELECT cancel(1, 100);
CALL missing();
SELECT * FROM customers;
SELECT * FROM slots;
SELECT * FROM bookings;
-- Other forms of results and bodies.
CREATE FUNCTION add_one(n integer) RETURNS bigint IMMUTABLE RETURN n + 1;
SELECT add_one(add_one(1)::int), add_one(NULL), add_one('5');
SELECT id FROM slots WHERE id = add_one(2);
CREATE OR REPLACE FUNCTION add_one(n integer) RETURNS bigint RETURN n + 100;
SELECT id FROM slots WHERE id = add_one(2);
CREATE FUNCTION add_one(n integer) RETURNS bigint RETURN 1;
CREATE FUNCTION find_slots(text) RETURNS TABLE (slot bigint, cost numeric) LANGUAGE sql
  AS $$ SELECT id, price FROM slots WHERE route = $1 $$;
SELECT * FROM find_slots('R1') WHERE cost > 5;
CREATE FUNCTION get_price(slot bigint) RETURNS integer BEGIN ATOMIC SELECT price FROM slots WHERE id = slot ORDER BY price DESC; END;
SELECT get_price(1), get_price(99);
SELECT id, get_price(id), add_one(site) FROM customers WHERE get_price(id + 1) > 6;
CREATE FUNCTION get_totals(OUT n bigint, OUT total numeric) BEGIN ATOMIC SELECT count(*), sum(price) FROM slots; END;
SELECT * FROM get_totals();
CREATE PROCEDURE add_credit(INOUT amount bigint) BEGIN ATOMIC
    UPDATE customers SET credit = credit + amount WHERE site = 1 AND id = 3;
    SELECT credit FROM customers WHERE id = 3;
  END;
CALL add_credit(5);
CREATE PROCEDURE do_nothing() BEGIN ATOMIC END;
CALL do_nothing();
CREATE FUNCTION wrong() RETURNS integer BEGIN ATOMIC SELECT now(); END;
CREATE FUNCTION wrong() RETURNS integer BEGIN ATOMIC DELETE FROM slots; END;
CREATE FUNCTION wrong() RETURNS integer BEGIN ATOMIC SELECT id FROM missing; END;
DROP FUNCTION add_one(text);
DROP FUNCTION cancel(integer, bigint);
DROP FUNCTION add_one(integer), book, find_slots, get_price, get_totals();
DROP PROCEDURE cancel, add_credit, do_nothing;
DROP FUNCTION IF EXISTS book;
SELECT id FROM slots WHERE id = add_one(2);
