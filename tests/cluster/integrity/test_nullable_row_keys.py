"""Rows whose stored key has a NULL, in a former site column. The results are PostgreSQL 15's."""

from support import BY_SITE, assert_script_results


def test_gateway_writes_reach_row_with_null_in_key(start_cluster):
    assert_script_results(start_cluster(2).connect(), f"""
CREATE TABLE wagons (id integer PRIMARY KEY, site integer NOT NULL, weight bigint) {BY_SITE}
ALTER TABLE wagons RESET (site_column)
ALTER TABLE wagons ALTER COLUMN site DROP NOT NULL
INSERT INTO wagons VALUES (1, 1, 0), (2, NULL, 0)
CREATE FUNCTION count_wagons() RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM wagons'
UPDATE wagons SET weight = count_wagons()
-- expected: UPDATE 2
WITH changed AS (UPDATE wagons SET weight = 5 WHERE id = 1 RETURNING weight)
  UPDATE wagons SET weight = changed.weight FROM changed WHERE id = 2
-- expected: UPDATE 1
DELETE FROM wagons USING (VALUES (1), (2)) v (wagon) WHERE wagon = id
-- expected: DELETE 2
""")
