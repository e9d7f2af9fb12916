-- A result has a length or scale only if all its values satisfy it, and no element is an array.
CREATE TABLE rates (id integer PRIMARY KEY, code varchar(3), codes varchar(3)[], price numeric(5, 2),
  prices numeric(5, 2)[], times timestamp(0)[], marks char(3)[], numbers integer[]);
INSERT INTO rates VALUES (1, 'A', '{A}', 1, '{1}', '{2027-01-01}', '{a}', '{1}'),
  (2, NULL, NULL, NULL, NULL, NULL, NULL, NULL);
UPDATE rates SET codes = '{LONG}' || codes;
UPDATE rates SET codes = array_cat(codes, '{LONG}');
UPDATE rates SET codes = array_append(codes, 'LONG');
UPDATE rates SET codes = array_replace(codes, code, 'LONG');
UPDATE rates SET codes = array_remove('{LONG}', code);
UPDATE rates SET codes = array_prepend(code, '{LONG}');
UPDATE rates SET code = (codes || '{LONG}')[2];
UPDATE rates SET codes[2] = 'LONG';
UPDATE rates SET codes = coalesce(codes, '{LONG}');
UPDATE rates SET codes = greatest(codes, '{LONG}');
UPDATE rates SET codes = ARRAY[codes, '{LONG}'] WHERE id = 1;
UPDATE rates SET prices = array_append('{1.005}', price) RETURNING prices;
UPDATE rates SET times = times || '{2027-01-01 00:00:00.7}' RETURNING times;
UPDATE rates SET marks = marks || '{b}' RETURNING marks;
UPDATE rates SET marks = marks || '{LONG}';
INSERT INTO rates (id, price) SELECT 3, unnest('{2.345}' || prices[0:0]) FROM rates WHERE id = 1
  RETURNING price;
INSERT INTO rates (id, price) SELECT 4, lag(price, 1, '2.345') OVER () FROM rates WHERE id = 1
  RETURNING price;
INSERT INTO rates (id, price) SELECT 5, nullif('2.345', price) FROM rates WHERE id = 1
  RETURNING price;
SELECT marks || '{c}', array_prepend('z', marks), array_position(marks, 'b'), marks @> '{a}',
  array_to_string(marks, ',') FROM rates WHERE id = 1;
SELECT min(marks), max(marks) FROM rates;
UPDATE rates SET numbers = array_fill(numbers, ARRAY[2]);
UPDATE rates SET numbers = array_append('{}', numbers);
UPDATE rates SET numbers = array_prepend(numbers, NULL);
UPDATE rates SET numbers = array_replace('{}', numbers, numbers);
SELECT array_position('{1}', numbers) FROM rates;
SELECT percentile_disc(ARRAY[0.5]) WITHIN GROUP (ORDER BY numbers) FROM rates;
SELECT array_agg(numbers) FROM rates WHERE id = 1;
SELECT * FROM rates;
