-- A wholesale supplier, after the tables of TPC-C. Amounts are in cents.
CREATE TABLE items (
  id integer PRIMARY KEY,
  name text NOT NULL,
  price integer NOT NULL
) /*REFERENCE_PLACEMENT*/;

CREATE TABLE warehouses (
  site integer NOT NULL,
  id integer NOT NULL,
  name text NOT NULL,
  tax numeric(4, 4) NOT NULL,
  payment_total bigint NOT NULL,
  PRIMARY KEY (site, id)
) /*PLACEMENT*/;

CREATE TABLE districts (
  site integer NOT NULL,
  warehouse_id integer NOT NULL,
  id integer NOT NULL,
  name text NOT NULL,
  tax numeric(4, 4) NOT NULL,
  payment_total bigint NOT NULL,
  next_order_id integer NOT NULL,
  PRIMARY KEY (site, warehouse_id, id)
) /*PLACEMENT*/;

CREATE TABLE buyers (
  site integer NOT NULL,
  warehouse_id integer NOT NULL,
  district_id integer NOT NULL,
  id integer NOT NULL,
  last_name integer NOT NULL,
  discount numeric(4, 4) NOT NULL,
  balance bigint NOT NULL,
  payment_count integer NOT NULL,
  notes text NOT NULL,
  PRIMARY KEY (site, warehouse_id, district_id, id)
) /*PLACEMENT*/;
CREATE INDEX ON buyers (site, warehouse_id, district_id, last_name);

CREATE TABLE stock (
  site integer NOT NULL,
  warehouse_id integer NOT NULL,
  item_id integer NOT NULL,
  quantity integer NOT NULL,
  sold_total integer NOT NULL,
  description text NOT NULL,
  PRIMARY KEY (site, warehouse_id, item_id)
) /*PLACEMENT*/;

CREATE TABLE sales_orders (
  site integer NOT NULL,
  warehouse_id integer NOT NULL,
  district_id integer NOT NULL,
  id integer NOT NULL,
  buyer_id integer NOT NULL,
  line_count integer NOT NULL,
  carrier_id integer,
  entered_at timestamptz NOT NULL DEFAULT now(),
  PRIMARY KEY (site, warehouse_id, district_id, id)
) /*PLACEMENT*/;
CREATE INDEX ON sales_orders (site, warehouse_id, district_id, buyer_id, id);

CREATE TABLE open_orders (
  site integer NOT NULL,
  warehouse_id integer NOT NULL,
  district_id integer NOT NULL,
  order_id integer NOT NULL,
  PRIMARY KEY (site, warehouse_id, district_id, order_id)
) /*PLACEMENT*/;

CREATE TABLE order_lines (
  site integer NOT NULL,
  warehouse_id integer NOT NULL,
  district_id integer NOT NULL,
  order_id integer NOT NULL,
  number integer NOT NULL,
  item_id integer NOT NULL,
  quantity integer NOT NULL,
  amount integer NOT NULL,
  delivered_at timestamptz,
  PRIMARY KEY (site, warehouse_id, district_id, order_id, number)
) /*PLACEMENT*/;

CREATE TABLE payments (site integer NOT NULL, amount integer NOT NULL) /*PLACEMENT*/;
CREATE TABLE deliveries (site integer NOT NULL, carrier_id integer NOT NULL) /*PLACEMENT*/;
