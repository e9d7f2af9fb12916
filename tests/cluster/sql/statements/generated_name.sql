-- Generated names keep part of both the table's and the column's name.
CREATE TABLE reservations_of_rolling_stock_for_international_traffic (
  identifier_of_the_responsible_dispatching_office serial PRIMARY KEY CHECK (identifier_of_the_responsible_dispatching_office > 0),
  identifier_of_the_responsible_dispatching_office_2 integer UNIQUE, "identifier_of_the_respółżśćń_dispatching_office" integer UNIQUE,
  identifier_of_the_responsible_dispatching_office_3 integer UNIQUE);
SELECT conname FROM pg_constraint WHERE conname LIKE 'reservations_of%';
SELECT relname FROM pg_class WHERE relname LIKE 'reservations_of%';
CREATE INDEX ON routes (distance) INCLUDE (code);
SELECT relname FROM pg_class WHERE relname LIKE 'routes_distance%';

-- pg_catalog can be the first schema of the path.
BEGIN;
SET LOCAL search_path = pg_catalog, public;
SELECT current_schema, current_schemas(false), array_positions(current_schemas(true), 'pg_catalog') = ARRAY[cardinality(current_schemas(true)) - 1];
CREATE TABLE refused ();
ROLLBACK;
