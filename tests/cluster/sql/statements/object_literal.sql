-- A literal that only its use converts to regclass keeps the object that it named at definition.
CREATE SCHEMA north;
CREATE SCHEMA south;
CREATE TABLE north.tickets (id integer);
CREATE TABLE south.tickets (id integer);
CREATE TYPE north.state AS ENUM ('open');
CREATE TYPE south.state AS ENUM ('open');
CREATE FUNCTION describe(source regclass) RETURNS text LANGUAGE plpgsql
  AS 'BEGIN RETURN source::text; END';
CREATE FUNCTION describe_type(prefix text, source regtype) RETURNS text RETURN prefix || source::text;
SET search_path = north, public;
CREATE TABLE public.defaults (source text DEFAULT describe('tickets'));
CREATE VIEW public.sources AS SELECT describe('tickets') AS plain, describe(source => E'tickets') AS named,
  describe_type('state', 'state') AS type, regclass('tickets')::text AS called;
CREATE FUNCTION public.describe_body() RETURNS text RETURN describe($$tickets$$);
CREATE FUNCTION public.describe_default(source regclass DEFAULT 'tickets') RETURNS text LANGUAGE sql
  AS 'SELECT source::text';
CREATE FUNCTION public.describe_string() RETURNS text LANGUAGE plpgsql
  AS $$ BEGIN RETURN describe('tickets'); END $$;
CREATE VIEW public.missing AS SELECT describe('absent');
SET search_path = south, public;
INSERT INTO defaults DEFAULT VALUES RETURNING *;
SELECT *, describe_body(), describe_default(), describe_string() FROM sources;
ALTER TABLE north.tickets RENAME TO old_tickets;
CREATE TABLE north.tickets (id integer);
INSERT INTO defaults DEFAULT VALUES RETURNING *;
SELECT *, describe_body(), describe_default(), describe_string() FROM sources;
SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef WHERE adrelid = 'defaults'::regclass;
DROP TABLE north.tickets;
DROP TABLE north.old_tickets;
DROP TYPE north.state;
DROP TABLE north.old_tickets CASCADE;
INSERT INTO defaults DEFAULT VALUES RETURNING *;
SELECT to_regclass('sources'), to_regproc('describe_body'),
  to_regproc('describe_default'), describe_string();
