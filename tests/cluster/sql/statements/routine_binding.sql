-- A standard body keeps the meaning that it had when it was created.
CREATE TABLE accounts (id integer PRIMARY KEY, balance integer, note text, spare text);
INSERT INTO accounts VALUES (1, 100), (2, 100);
CREATE FUNCTION charge_fee(account_id integer, fee integer) RETURNS integer BEGIN ATOMIC
    UPDATE accounts SET balance = balance - fee WHERE id = account_id RETURNING balance;
  END;
CREATE FUNCTION charge_late(fee integer) RETURNS integer LANGUAGE sql
  AS 'SELECT balance - fee FROM accounts WHERE id = 2';
CREATE FUNCTION charge_first() RETURNS integer RETURN charge_fee(1, 1);
CREATE FUNCTION open_account(integer) RETURNS void BEGIN ATOMIC
    INSERT INTO accounts VALUES ($1, 0, 'new');
  END;
ALTER TABLE accounts ADD COLUMN fee integer DEFAULT 5, ADD COLUMN account_id integer DEFAULT 2;
SELECT charge_fee(1, 30);
SELECT charge_late(30);
SELECT open_account(3) IS NULL;
ALTER TABLE accounts RENAME TO ledger;
CREATE TABLE accounts (id integer, balance integer);
SELECT charge_first();
SELECT * FROM ledger;
DROP TABLE ledger;
DROP FUNCTION charge_fee;
ALTER TABLE ledger DROP COLUMN spare;
ALTER TABLE ledger DROP COLUMN note;
ALTER TABLE ledger DROP COLUMN note CASCADE;
SELECT open_account(4);
CREATE FUNCTION list_accounts() RETURNS TABLE (a integer, b integer) BEGIN ATOMIC
    SELECT * FROM accounts;
  END;
ALTER TABLE accounts ADD COLUMN c integer;
INSERT INTO accounts VALUES (1, 2, 3);
SELECT * FROM list_accounts();
DROP TABLE ledger, accounts CASCADE;
SELECT charge_first();
DROP FUNCTION charge_late;
SET TimeZone = 'America/New_York';
CREATE FUNCTION get_deadline() RETURNS timestamptz RETURN timestamptz '2027-01-01 00:00';
SET TimeZone = 'Asia/Tokyo';
SELECT get_deadline();
DROP FUNCTION get_deadline;
SELECT sum(random()) = sum(random()) FROM generate_series(1, 5);
SELECT k / 2 FROM (SELECT 7 AS k) a JOIN (SELECT 7.0 AS k) b USING (k);
