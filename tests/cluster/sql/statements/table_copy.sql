CREATE DOMAIN weight AS integer DEFAULT 5 NOT NULL CHECK (VALUE > 0);
CREATE TABLE loads (site integer, unused text, id serial, code text UNIQUE, tons weight,
  number bigint GENERATED ALWAYS AS IDENTITY (START 7 INCREMENT 2 MAXVALUE 99),
  owner name DEFAULT current_user, price numeric(6, 2) DEFAULT 1.5 CHECK (price < 9),
  total numeric GENERATED ALWAYS AS (price * tons) STORED, PRIMARY KEY (id)) /*PLACEMENT*/;
ALTER TABLE loads DROP unused, ALTER site SET NOT NULL;
CREATE UNIQUE INDEX ON loads (lower(code), site) WHERE price > 1;
COMMENT ON COLUMN loads.code IS 'of the customer';
COMMENT ON INDEX loads_pkey IS 'by id';
-- LIKE.
CREATE TABLE bare (LIKE loads);
CREATE TABLE whole (note text, LIKE loads INCLUDING ALL) /*PLACEMENT*/;
CREATE TABLE partial (LIKE loads INCLUDING ALL EXCLUDING INDEXES EXCLUDING IDENTITY, UNIQUE (site));
CREATE TABLE invalid (LIKE loads, code text);
CREATE TABLE invalid (other integer PRIMARY KEY, LIKE loads INCLUDING INDEXES);
CREATE TABLE invalid (LIKE missing);
INSERT INTO whole (site, code) VALUES (1, 'a'), (2, 'b') RETURNING code, tons, number % 2, price, total,
  owner = current_user;
INSERT INTO whole (site, code) VALUES (3, 'a');
INSERT INTO whole (site, code) VALUES (1, 'A');
INSERT INTO whole (site, price) VALUES (1, 10);
INSERT INTO bare (site, id, number, price) VALUES (1, 1, 1, 10) RETURNING *;
INSERT INTO bare (site, id, number, tons) VALUES (1, 1, 1, 0);
INSERT INTO partial (site) VALUES (1);
SELECT table_name::text, column_name::text, data_type::text, is_identity::text, is_generated::text,
  column_default IS NULL FROM information_schema.columns WHERE table_name IN ('bare', 'whole', 'partial');
SELECT conrelid::regclass::text, conname, contype FROM pg_constraint
  WHERE conrelid::regclass::text IN ('bare', 'whole', 'partial');
SELECT col_description('whole'::regclass, 4), obj_description('whole_pkey'::regclass, 'pg_class');
DROP TABLE loads;
-- USING INDEX.
INSERT INTO bare (site, id, number) VALUES (2, 2, 2);
CREATE UNIQUE INDEX bare_id ON bare (id);
CREATE UNIQUE INDEX bare_code ON bare (code);
CREATE INDEX bare_site ON bare (site);
ALTER TABLE bare ADD PRIMARY KEY USING INDEX bare_code;
ALTER TABLE bare ADD UNIQUE USING INDEX bare_site;
ALTER TABLE bare ADD UNIQUE USING INDEX missing;
ALTER TABLE bare ADD CONSTRAINT bare_key PRIMARY KEY USING INDEX bare_id;
ALTER TABLE bare ADD UNIQUE USING INDEX bare_key;
ALTER TABLE bare ADD UNIQUE USING INDEX bare_code;
INSERT INTO bare (site, id, number) VALUES (2, 2, 2);
CREATE UNIQUE INDEX whole_number ON whole (number);
ALTER TABLE whole ADD CONSTRAINT whole_number_key UNIQUE USING INDEX whole_number;
INSERT INTO whole (site, number) OVERRIDING SYSTEM VALUE VALUES (3, 7);
SELECT conname, pg_get_constraintdef(oid) FROM pg_constraint WHERE conrelid = 'bare'::regclass;
DROP INDEX bare_code;
ALTER TABLE bare DROP CONSTRAINT bare_code, DROP CONSTRAINT bare_key;
INSERT INTO bare (site, id, number) VALUES (2, 2, 2);
-- SET SCHEMA.
CREATE SCHEMA archive;
CREATE TABLE archive.bare ();
CREATE VIEW codes AS SELECT code, nextval('loads_id_seq') > 0 AS has_next FROM loads;
CREATE TABLE claims (code text REFERENCES loads (code));
INSERT INTO loads (site, code) VALUES (2, 'a');
ALTER TABLE bare SET SCHEMA archive;
ALTER TABLE loads SET SCHEMA missing;
ALTER TABLE loads SET SCHEMA archive;
SELECT * FROM loads;
INSERT INTO archive.loads (site, code) VALUES (3, 'a');
INSERT INTO archive.loads (site, code) VALUES (3, 'b') RETURNING code;
INSERT INTO claims VALUES ('a'), ('b');
SELECT * FROM codes;
SELECT relname FROM pg_class WHERE relnamespace = 'archive'::regnamespace AND relkind IN ('r', 'S');
SELECT pg_get_serial_sequence('archive.loads', 'id'), obj_description('archive.loads_pkey'::regclass, 'pg_class');
DROP SCHEMA archive CASCADE;
DROP TABLE bare, whole, partial, claims;
DROP DOMAIN weight;
-- An exclusion constraint is copied with the indexes.
CREATE TABLE slots (unused integer, period int4range, EXCLUDE USING gist (period WITH &&));
ALTER TABLE slots DROP unused;
CREATE TABLE copied_slots (LIKE slots INCLUDING ALL);
INSERT INTO copied_slots VALUES ('[1,5)'), ('[5,9)');
INSERT INTO copied_slots VALUES ('[4,6)');
SELECT conname, pg_get_constraintdef(oid) FROM pg_constraint
  WHERE conrelid = 'copied_slots'::regclass;
DROP TABLE slots, copied_slots;
