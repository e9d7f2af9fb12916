-- The keys and the computed columns of TPC-C, at a small scale. Warehouse n is at site n.
CREATE TABLE item (i_id integer PRIMARY KEY, i_price numeric(5, 2)) WITH (replicated);
CREATE TABLE warehouse (w_id integer PRIMARY KEY, w_tax numeric(4, 4), w_ytd numeric(12, 2))
  WITH (site_column = w_id);
CREATE TABLE district (
  w_id integer REFERENCES warehouse, d_id integer, d_ytd numeric(12, 2), d_next_o_id integer,
  PRIMARY KEY (w_id, d_id)) WITH (site_column = w_id);
CREATE TABLE customer (
  w_id integer, d_id integer, c_id integer, c_last text, c_balance numeric(12, 2),
  c_ytd_payment numeric(12, 2), c_delivery_cnt integer,
  PRIMARY KEY (w_id, d_id, c_id), FOREIGN KEY (w_id, d_id) REFERENCES district)
  WITH (site_column = w_id);
CREATE INDEX ON customer (w_id, d_id, c_last);
CREATE TABLE history (
  w_id integer, d_id integer, c_w_id integer, c_d_id integer, c_id integer, h_amount numeric(6, 2),
  FOREIGN KEY (w_id, d_id) REFERENCES district,
  FOREIGN KEY (c_w_id, c_d_id, c_id) REFERENCES customer) WITH (site_column = w_id);
CREATE TABLE stock (
  w_id integer REFERENCES warehouse, i_id integer REFERENCES item, s_quantity integer,
  s_ytd integer, PRIMARY KEY (w_id, i_id)) WITH (site_column = w_id);
CREATE TABLE orders (
  w_id integer, d_id integer, o_id integer, c_id integer, o_carrier_id integer, o_ol_cnt integer,
  PRIMARY KEY (w_id, d_id, o_id), FOREIGN KEY (w_id, d_id, c_id) REFERENCES customer)
  WITH (site_column = w_id);
CREATE INDEX ON orders (w_id, d_id, c_id, o_id);
CREATE TABLE new_order (
  w_id integer, d_id integer, o_id integer,
  PRIMARY KEY (w_id, d_id, o_id), FOREIGN KEY (w_id, d_id, o_id) REFERENCES orders)
  WITH (site_column = w_id);
CREATE TABLE order_line (
  w_id integer, d_id integer, o_id integer, ol_number integer, supply_w_id integer, i_id integer,
  ol_quantity integer, ol_amount numeric(8, 2), ol_delivery_d timestamptz,
  PRIMARY KEY (w_id, d_id, o_id, ol_number), FOREIGN KEY (w_id, d_id, o_id) REFERENCES orders,
  FOREIGN KEY (supply_w_id, i_id) REFERENCES stock) WITH (site_column = w_id);

INSERT INTO item SELECT n, 1 + n % 97 FROM generate_series(1, 1000) n;
INSERT INTO warehouse SELECT n, 0.1, 0 FROM generate_series(1, 3) n;
INSERT INTO district SELECT w_id, n, 0, 1 FROM warehouse, generate_series(1, 10) n;
INSERT INTO customer SELECT w_id, d_id, n, 'name' || n % 10, 0, 0, 0
  FROM district, generate_series(1, 30) n;
INSERT INTO stock SELECT w_id, i_id, 10 + i_id % 91, 0 FROM warehouse, item;
