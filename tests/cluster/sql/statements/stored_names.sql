-- Names in routines, views and defaults, under other search paths and after schema changes.
CREATE SCHEMA north;
CREATE SCHEMA south;
CREATE SEQUENCE north.number START 100;
CREATE SEQUENCE south.number START 900;
CREATE TABLE north.rates (id integer PRIMARY KEY, amount integer);
CREATE TABLE south.rates (id integer PRIMARY KEY, amount text);
INSERT INTO north.rates VALUES (1, 10);
INSERT INTO south.rates VALUES (1, 'south');
CREATE TYPE north.status AS ENUM ('open', 'paid');
CREATE TYPE south.status AS ENUM ('draft', 'open', 'paid');
CREATE FUNCTION north.get_region() RETURNS text RETURN 'north';
CREATE FUNCTION south.get_region() RETURNS text RETURN 'south';

-- Session functions see the routine's path.
CREATE FUNCTION public.describe_path(name text) RETURNS text LANGUAGE plpgsql
  SET search_path = "$user", missing, north AS $$
  BEGIN
    RETURN concat_ws('|', current_setting('search_path'), current_schema(), current_schemas(false),
      name::regclass::oid = 'north.rates'::regclass::oid, to_regclass('south.rates'),
      pg_table_is_visible('north.rates'::regclass::oid), has_table_privilege(name, 'SELECT'),
      (SELECT setting FROM pg_settings s WHERE s.name = 'search_path'), get_region());
  END $$;
SET search_path = public;
SELECT describe_path('rates'), current_schema(), current_setting('search_path');
SET search_path = south;
SELECT current_schema(), public.describe_path('rates'), 'north.rates'::regclass::text;

-- Object literals.
SET search_path = north;
CREATE VIEW numbers AS SELECT nextval('number') < 900 AS is_north, current_schema() AS schema,
  'rates'::regclass::text AS relation, 'status[]'::regtype::text AS type,
  ARRAY['rates']::regclass[]::text AS listed, '{number,NULL,rates}'::regclass[]::text AS quoted,
  'get_region()'::regprocedure::text AS routine;
CREATE FUNCTION take_number() RETURNS boolean RETURN nextval(E'number'::regclass) < 900;
CREATE FUNCTION take_named() RETURNS boolean RETURN nextval('number'::text) < 900;
CREATE FUNCTION take_default(n bigint DEFAULT nextval($$number$$), r text DEFAULT get_region())
  RETURNS text LANGUAGE sql AS 'SELECT (n < 900) || r';
CREATE TABLE invoices (id serial, code text DEFAULT 'I' || (currval('invoices_id_seq') > 0),
  is_north boolean DEFAULT (nextval('number') < 900));
CREATE VIEW broken AS SELECT nextval('missing');
CREATE TABLE broken (code text DEFAULT 'I' || nextval('missing'));
CREATE FUNCTION broken() RETURNS bigint RETURN nextval('missing');
CREATE VIEW counters AS SELECT last_value < 900 AS is_north FROM number;
SET search_path = south;
SELECT * FROM north.numbers;
SELECT north.take_number(), north.take_named(), north.take_default();
SELECT nextval('north.invoices_id_seq') > 0;
INSERT INTO north.invoices DEFAULT VALUES RETURNING code, is_north;
ALTER SEQUENCE north.number RENAME TO old_number;
CREATE SEQUENCE north.number START 5000;
ALTER TABLE north.rates RENAME TO old_rates;
SELECT * FROM north.numbers, north.counters;
SELECT north.take_number(), north.take_default();
INSERT INTO north.invoices DEFAULT VALUES RETURNING code, is_north;
ALTER TABLE north.old_rates RENAME TO rates;
DROP SEQUENCE north.number;
DROP SEQUENCE north.old_number;
DROP FUNCTION north.get_region;
DROP SEQUENCE north.old_number CASCADE;
INSERT INTO north.invoices DEFAULT VALUES RETURNING code, is_north;
SELECT * FROM north.counters;
SELECT north.take_default(1);

-- Signatures.
SET search_path = north;
CREATE DOMAIN quantity AS bigint;
CREATE TABLE samples (id integer PRIMARY KEY, day date, state status);
CREATE FUNCTION get_status(OUT state status, OUT count quantity) LANGUAGE plpgsql
  AS $$ BEGIN state := 'paid'; count := 1; END $$;
CREATE FUNCTION get_day(INOUT first samples.day%TYPE, OUT second samples.day%TYPE)
  LANGUAGE sql AS 'SELECT first, first + 1';
CREATE FUNCTION get_next(day samples.day%TYPE) RETURNS samples.day%TYPE RETURN day + 1;
CREATE FUNCTION get_state(label text) RETURNS samples.state%TYPE LANGUAGE plpgsql
  AS 'BEGIN RETURN label; END';
CREATE FUNCTION list_rates() RETURNS SETOF rates LANGUAGE sql AS 'SELECT * FROM north.rates';
CREATE FUNCTION make_rate() RETURNS rates LANGUAGE sql AS 'SELECT 2, 20';
ALTER TABLE samples ALTER day TYPE timestamp;
SET search_path = south;
SELECT * FROM north.get_status(), north.get_day('2027-06-01'), north.get_next('2027-06-01');
DROP TABLE north.samples;
ALTER TYPE north.status ADD VALUE 'late';
SELECT *, north.get_state('late') FROM north.get_day('2027-06-01'), north.list_rates();
DROP TYPE north.status;
DROP DOMAIN north.quantity;
DROP TYPE status;
DROP TABLE north.rates;
ALTER TABLE north.rates RENAME TO old_rates;
SELECT * FROM north.make_rate();
ALTER TABLE north.old_rates RENAME TO rates;

-- A later type does not hide the one that a view uses.
SET search_path = south, north;
CREATE VIEW north.late_orders AS SELECT 'late'::status > 'open' AS is_later;
CREATE TYPE south.status AS ENUM ('late', 'open');
SELECT * FROM late_orders;

-- The columns of a function's rows.
SET search_path = north;
CREATE VIEW totals AS SELECT *, amount * 2 AS total FROM list_rates() WITH ORDINALITY;
CREATE VIEW aliased (x) AS SELECT c, b FROM list_rates() WITH ORDINALITY r (a, b, c);
CREATE VIEW documents AS SELECT to_json(r)::text FROM list_rates() r;
CREATE VIEW amounts AS SELECT (list_rates()).amount;
CREATE VIEW joined AS SELECT cost FROM list_rates(), (SELECT 5 AS cost) costs;
CREATE FUNCTION sum_rates() RETURNS bigint RETURN (SELECT sum(amount) FROM list_rates());
ALTER TABLE rates ADD cost integer DEFAULT 7;
ALTER TABLE rates RENAME amount TO price;
SELECT *, sum_rates() FROM totals, aliased, amounts, joined, documents;
ALTER TABLE rates RENAME cost TO amount;
SELECT *, sum_rates() FROM totals, aliased, amounts, joined, documents;
ALTER TABLE rates DROP price;
ALTER TABLE rates ALTER price TYPE text;
ALTER TABLE rates DROP amount;
SELECT * FROM totals;

-- CREATE OR REPLACE.
CREATE FUNCTION scale_rate(factor integer DEFAULT 2) RETURNS integer RETURN factor;
CREATE OR REPLACE FUNCTION scale_rate(factor integer DEFAULT 2) RETURNS text RETURN 'x';
CREATE OR REPLACE FUNCTION scale_rate(factor integer DEFAULT 2) RETURNS SETOF integer RETURN 1;
CREATE OR REPLACE FUNCTION scale_rate(other integer DEFAULT 2) RETURNS integer RETURN 1;
CREATE OR REPLACE FUNCTION scale_rate(factor integer) RETURNS integer RETURN 1;
CREATE OR REPLACE FUNCTION scale_rate(factor integer DEFAULT 3, OUT result integer) RETURN -factor;
SELECT scale_rate();

-- Time zones.
SET TimeZone = 'UTC';
CREATE TABLE starts (label text DEFAULT current_schema() || '2027-01-01 00:00'::timestamptz);
SET TimeZone = 'Asia/Tokyo';
SET search_path = south;
INSERT INTO north.starts DEFAULT VALUES RETURNING label;
SET TimeZone = 'UTC';
RESET search_path;
DROP FUNCTION public.describe_path;
DROP SCHEMA north, south CASCADE;
