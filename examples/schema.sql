-- Each row lives at its site, and every other site has a mirror of it. A transaction of any number
-- of statements therefore takes one WAN round trip, at COMMIT.
CREATE TABLE customers (
  site integer,
  id bigint,
  name text NOT NULL,
  credit numeric(12,2) NOT NULL CONSTRAINT credit_available CHECK (credit >= 0),
  PRIMARY KEY (site, id)
) WITH (site_column = 'site', mirrored = true);

CREATE TABLE slots (
  site integer,
  id bigint,
  route text NOT NULL,
  departs_at timestamptz NOT NULL,
  price numeric(12,2) NOT NULL,
  PRIMARY KEY (site, id)
) WITH (site_column = 'site', mirrored = true);
CREATE INDEX slots_by_route ON slots (route, departs_at);

-- A read waits for the bookings that are changing its row. The counter is therefore apart from the
-- timetable, which every search reads.
CREATE TABLE slot_capacity (
  site integer,
  id bigint,
  available integer NOT NULL CONSTRAINT slot_available CHECK (available >= 0),
  PRIMARY KEY (site, id)
) WITH (site_column = 'site', mirrored = true);

-- A booking is stored at its customer's site.
CREATE TABLE bookings (
  site integer,
  request_id uuid,
  customer_id bigint NOT NULL,
  slot_site integer NOT NULL,
  slot_id bigint NOT NULL,
  price numeric(12,2) NOT NULL,
  is_canceled boolean NOT NULL DEFAULT false,
  PRIMARY KEY (site, request_id)
) WITH (site_column = 'site', mirrored = true);

-- For drivers that have no pipeline.
CREATE PROCEDURE book(request uuid, customer_site integer, customer bigint, slot_site integer,
                      slot bigint, price numeric)
BEGIN ATOMIC
  INSERT INTO bookings VALUES (customer_site, request, customer, slot_site, slot, price);
  UPDATE customers SET credit = credit - price WHERE site = customer_site AND id = customer;
  UPDATE slot_capacity SET available = available - 1 WHERE site = slot_site AND id = slot;
END;

INSERT INTO customers VALUES (1, 1, 'Nordholz Timber', 5000), (2, 1, 'Alpen Steel', 100);
INSERT INTO slots VALUES (2, 1, 'Hamburg-Basel', '2030-05-06 08:00+02', 450),
                         (2, 2, 'Hamburg-Basel', '2030-05-06 14:00+02', 390);
INSERT INTO slot_capacity VALUES (2, 1, 20), (2, 2, 1);
