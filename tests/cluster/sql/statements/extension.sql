-- The functions of uuid-ossp and pgcrypto.
CREATE SCHEMA application;
SET search_path = application;
SELECT uuid_generate_v4();
CREATE FUNCTION uuid_nil() RETURNS integer RETURN 1;
SELECT uuid_nil();
CREATE EXTENSION "uuid-ossp";
DROP FUNCTION uuid_nil;
CREATE EXTENSION "uuid-ossp";
CREATE FUNCTION uuid_nil() RETURNS integer RETURN 1;
CREATE SCHEMA tools;
CREATE EXTENSION pgcrypto SCHEMA absent;
CREATE EXTENSION pgcrypto WITH SCHEMA tools VERSION '1.3';
SELECT extname, extversion, extnamespace::regnamespace FROM pg_extension;
SELECT uuid_nil(), uuid_ns_dns(), uuid_ns_url(), uuid_ns_oid(), application.uuid_ns_x500(),
  uuid_generate_v3(uuid_ns_url(), 'ü'), uuid_generate_v5(uuid_ns_dns(), 'example.org');
SELECT count(DISTINCT id), substr(id::text, 15, 1), bool_and(substr(id::text, 20, 1) ~ '[89ab]')
  FROM generate_series(1, 50) n, unnest(ARRAY[uuid_generate_v1(), uuid_generate_v1mc(), uuid_generate_v4(), CASE WHEN n < 0 THEN uuid_nil() END]) id
  WHERE id IS NOT NULL GROUP BY 2;
SELECT tools.digest('ü', name), tools.digest('\x00ff'::bytea, name), tools.hmac('data', 'key', name), tools.hmac(''::bytea, '', name)
  FROM unnest('{md5,SHA1,sha224,sha256,sha384,sha512}'::text[]) name;
SELECT tools.digest('x', 'sha3');
SELECT application.digest('x', 'md5');
SELECT length(tools.gen_random_bytes(17)), tools.gen_random_bytes(8) = tools.gen_random_bytes(8), tools.gen_random_uuid() IS NULL;
SELECT tools.gen_random_bytes(1025);
CREATE TABLE tokens (site integer, id uuid PRIMARY KEY DEFAULT uuid_generate_v4(), secret text, address inet UNIQUE,
  hash bytea GENERATED ALWAYS AS (tools.digest(secret, 'sha1')) STORED) /*PLACEMENT*/;
INSERT INTO tokens (site, secret, address) SELECT n % 3 + 1, n, ('10.0.0.' || n)::inet FROM generate_series(1, 9) n;
INSERT INTO tokens (site, address) VALUES (1, '10.0.0.1/32');
SELECT site, hash, address FROM tokens WHERE address = '10.0.0.4' OR tools.digest('5', 'sha1') = hash;
CREATE VIEW hashes AS SELECT application.uuid_generate_v5(uuid_nil(), secret) FROM tokens;
SELECT * FROM hashes;
SET search_path = '';
SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef WHERE adrelid = 'application.tokens'::regclass;
SET search_path = application;
DROP EXTENSION pgcrypto;
ALTER TABLE tokens ALTER id DROP DEFAULT, DROP COLUMN hash;
DROP EXTENSION "uuid-ossp";
DROP SCHEMA tools;
DROP SCHEMA tools CASCADE;
DROP TABLE tokens CASCADE;
DROP EXTENSION "uuid-ossp";
SELECT uuid_nil();
SELECT extname FROM pg_extension;
DROP SCHEMA application;
RESET search_path;
