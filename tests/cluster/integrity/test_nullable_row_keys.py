"""Rows whose stored key has a NULL, in a former site column. The results are PostgreSQL 15's."""

import pytest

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


@pytest.mark.parametrize("null_count", [1, 25])
def test_job_visits_rows_with_null_in_key(start_cluster, null_count):
    """With 25 such rows, the bounds of chunks have a NULL too."""
    assert_script_results(start_cluster(2, rtt_ms="2").connect(), f"""
CREATE TABLE depots (id integer PRIMARY KEY)
INSERT INTO depots VALUES (1)
CREATE TABLE wagons (id integer PRIMARY KEY, site integer NOT NULL, depot integer) {BY_SITE}
ALTER TABLE wagons RESET (site_column)
ALTER TABLE wagons ALTER COLUMN site DROP NOT NULL
INSERT INTO wagons SELECT id, CASE WHEN id <= 50 - {null_count} THEN 1 + id % 2 END, id / 50
  FROM generate_series(1, 50) id
SET interlock.job_step_rows = 3
SET interlock.dml_mode = 'partitioned'
UPDATE wagons SET depot = depot + 1
-- expected: UPDATE 50
ALTER TABLE wagons ADD FOREIGN KEY (depot) REFERENCES depots
-- expected: ERROR 23503
ALTER TABLE wagons SET (site_column = 'depot')
SELECT count(*), sum(depot), (SELECT count(*) FROM interlock_jobs) FROM wagons
-- expected: 50 | 51 | 3
""")
