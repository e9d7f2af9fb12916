-- Savepoints over rows at three sites. `units` takes reservations.
CREATE TABLE depots (site integer, id integer, units integer CHECK (units BETWEEN 0 AND 10),
  label text, PRIMARY KEY (site, id), UNIQUE (site, label)) /*PLACEMENT*/;
INSERT INTO depots VALUES (1, 1, 5, 'a'), (2, 1, 5, 'a'), (3, 1, 5, 'a');

-- An error at one site undoes the statement's rows at the others.
BEGIN;
INSERT INTO depots VALUES (1, 2, 0, 'b');
SAVEPOINT a;
INSERT INTO depots VALUES (1, 3, 0, 'c'), (2, 3, 0, 'c'), (3, 3, 0, 'a');
SELECT 1;
RELEASE a;
ROLLBACK TO absent;
ROLLBACK TO a;
COMMIT;
SELECT * FROM depots;

-- Names repeat, and RELEASE hands its writes to the enclosing savepoint.
BEGIN;
SAVEPOINT a;
UPDATE depots SET label = 'x' || id WHERE site = 2;
SAVEPOINT a;
DELETE FROM depots WHERE site < 3;
ROLLBACK TO a;
SELECT * FROM depots;
DELETE FROM depots WHERE site = 3;
RELEASE a;
SELECT * FROM depots;
ROLLBACK TO a;
SELECT * FROM depots WHERE site = 2 AND label = 'a';
INSERT INTO depots VALUES (2, 4, 0, 'x1');
RELEASE a;
ROLLBACK TO a;
COMMIT;
SELECT * FROM depots;

-- Reservations are undone, and return when the write that replaced them is undone.
BEGIN;
UPDATE depots SET units = units + 2 WHERE site = 2 AND id = 1;
SAVEPOINT a;
UPDATE depots SET units = units + 3 WHERE site = 2 AND id = 1;
UPDATE depots SET units = units + 1 WHERE site = 2 AND id = 1;
ROLLBACK TO a;
UPDATE depots SET units = units - 7 WHERE site = 2 AND id = 1;
UPDATE depots SET units = units - 5 WHERE site = 3 AND id = 1;
ROLLBACK TO a;
UPDATE depots SET units = units - 5 WHERE site = 3 AND id = 1 AND units >= 5;
COMMIT;
SELECT * FROM depots;

-- An error skips the COMMIT of its batch, and the block continues.
BEGIN; INSERT INTO depots VALUES (3, 5, 0, 'e'); SAVEPOINT a; INSERT INTO depots VALUES (2, 5, 0, 'e'); INSERT INTO depots VALUES (1, 1, 0, 'e'); COMMIT;
ROLLBACK TO a;
COMMIT;
SELECT * FROM depots;

-- Errors of the gateway.
BEGIN;
UPDATE depots SET label = 'f' WHERE site = 1 AND id = 2;
SAVEPOINT a;
SELECT * FROM absent;
ROLLBACK TO a;
SELEC;
ROLLBACK TO a;
UPDATE depots SET units = 10 / (site - 3) + 10 RETURNING 1;
ROLLBACK TO a;
SELECT 1 / (count(*) - count(*)) FROM depots;
ROLLBACK TO a;
COMMIT;
SELECT * FROM depots;

-- Schema changes.
BEGIN;
SAVEPOINT a;
CREATE TABLE notes (id integer PRIMARY KEY);
INSERT INTO notes VALUES (1);
ROLLBACK TO a;
SELECT * FROM notes;
ROLLBACK TO a;
CREATE TABLE notes (id text PRIMARY KEY);
INSERT INTO notes VALUES ('kept');
SAVEPOINT b;
DROP TABLE notes;
TRUNCATE depots;
ALTER TABLE depots ADD COLUMN extra integer;
ROLLBACK TO b;
CREATE UNIQUE INDEX depots_site ON depots (site);
ROLLBACK TO b;
CREATE INDEX depots_units ON depots (units);
COMMIT;
SELECT * FROM notes;
SELECT * FROM depots WHERE units = 0;

-- Enough rows for the site to undo them on another thread.
BEGIN;
INSERT INTO depots SELECT 2, n, 1, 'n' || n FROM generate_series(100, 5099) n;
SAVEPOINT a;
UPDATE depots SET units = 2 WHERE id >= 100;
INSERT INTO depots SELECT 2, n, 1, 'n' || n FROM generate_series(6000, 11000) n;
ROLLBACK TO a;
COMMIT;
SELECT count(*), sum(units) FROM depots;

-- Modes and settings.
BEGIN READ ONLY, DEFERRABLE;
COMMIT AND CHAIN;
SELECT 1 / 0;
COMMIT AND CHAIN;
SHOW transaction_read_only;
SHOW transaction_deferrable;
SAVEPOINT a;
SET TRANSACTION READ WRITE;
ROLLBACK TO a;
DELETE FROM notes;
ROLLBACK;
SHOW transaction_read_only;
BEGIN;
SAVEPOINT a;
SET TRANSACTION READ ONLY;
SET LOCAL application_name = 'kept';
SAVEPOINT b;
RELEASE b;
SHOW transaction_read_only;
RELEASE a;
SHOW transaction_read_only;
SHOW application_name;
SAVEPOINT a;
SET TRANSACTION READ ONLY;
SET application_name = 'undone';
DELETE FROM notes;
ROLLBACK TO a;
SHOW application_name;
DELETE FROM notes;
COMMIT;
