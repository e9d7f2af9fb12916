CREATE TABLE customers (
  site integer, id bigint, name varchar(12) NOT NULL, credit bigint NOT NULL CHECK (credit >= 0),
  is_active boolean DEFAULT true, PRIMARY KEY (site, id), UNIQUE (site, name)) /*PLACEMENT*/;
CREATE TABLE slots (
  site integer, id bigint, route text NOT NULL, departs_at timestamptz, price numeric(8,2) DEFAULT 10,
  available integer NOT NULL DEFAULT 5 CONSTRAINT slot_available CHECK (available >= 0),
  PRIMARY KEY (site, id)) /*PLACEMENT*/;
CREATE INDEX ON slots (route, departs_at);
CREATE TABLE bookings (
  site integer, id bigint, customer_id bigint, slot_site integer, slot_id bigint, amount integer,
  PRIMARY KEY (site, id)) /*PLACEMENT*/;
CREATE TABLE routes (route text PRIMARY KEY, distance integer, code char(4));
INSERT INTO customers SELECT n % 3 + 1, n, 'c' || n, n * 100, n % 4 <> 0 FROM generate_series(1, 12) n;
INSERT INTO slots
  SELECT s, n, 'R' || n % 4, timestamptz '2027-01-01' + n * s * interval '5 hours', n * 1.25 + s, n % 6
  FROM generate_series(1, 3) s, generate_series(1, 10) n;
INSERT INTO bookings
  SELECT n % 3 + 1, n, n % 14, n % 2 + 1, nullif(n % 12, 0), nullif(n % 5, 0) FROM generate_series(1, 30) n;
INSERT INTO routes VALUES ('R0', 100, 'a'), ('R1', 250, 'bb'), ('R2', NULL, NULL), ('R9', 900, 'dddd');
