"""Statements that meet their own writes. The expected results are PostgreSQL 15's."""

import pytest

from support import BY_SITE, assert_script_results

SCHEMA = """
CREATE TABLE t (site integer, id integer, n integer, PRIMARY KEY (site, id)) {placement}
INSERT INTO t VALUES (1, 1, 0), (1, 2, 0)
CREATE FUNCTION sum_rows() RETURNS bigint LANGUAGE sql AS 'SELECT sum(n) FROM t'
CREATE FUNCTION increment_row(integer) RETURNS integer LANGUAGE sql
  AS 'UPDATE t SET n = n + 1 WHERE id = $1 RETURNING id'
CREATE FUNCTION move_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.site = 2; RETURN NEW; END'
"""

CASES = [
    pytest.param("""
WITH s AS (SELECT k, sum_rows() AS total FROM generate_series(3, 4) k)
  INSERT INTO t SELECT 1, k, total + 1 FROM s UNION ALL SELECT 2, k, 0 FROM s RETURNING n
-- expected: 1 / 2 / 0 / 0
""", id="shared_with_query"),
    pytest.param("""
CREATE TRIGGER move_row BEFORE UPDATE ON t FOR EACH ROW EXECUTE FUNCTION move_row()
UPDATE t SET n = 1 FROM generate_series(1, 2) k WHERE id = k AND sum_rows() = 0
-- expected: UPDATE 1
""", id="join_and_trigger"),
    pytest.param("""
WITH u AS (UPDATE t SET n = n RETURNING id) UPDATE t SET n = 5 FROM u WHERE t.id = u.id
-- expected: UPDATE 0
""", id="unchanged_values"),
    pytest.param("""
WITH u AS (UPDATE t SET n = 7 WHERE id = 1 RETURNING increment_row(2))
  UPDATE t SET n = 5 FROM u WHERE id = 2
-- expected: ERROR 27000
""", id="with_query_and_function"),
    pytest.param("""
WITH u AS (INSERT INTO t VALUES (1, 9, 0) ON CONFLICT (site, id) DO UPDATE SET n = 1)
  INSERT INTO t VALUES (1, 9, 0)
-- expected: ERROR 21000
""", id="unread_upsert"),
    pytest.param("""
CREATE TRIGGER move_row BEFORE UPDATE ON t FOR EACH ROW EXECUTE FUNCTION move_row()
INSERT INTO t VALUES (1, 1, 0), (2, 1, 0) ON CONFLICT (site, id) DO UPDATE SET n = 1
-- expected: ERROR 21000
""", id="moved_row_proposed"),
    pytest.param("""
WITH d AS (DELETE FROM t RETURNING *), i AS (INSERT INTO t SELECT * FROM d RETURNING id)
  DELETE FROM t WHERE id IN (SELECT id FROM i)
-- expected: DELETE 0
""", id="reinserted_rows"),
    pytest.param("""
WITH d AS (DELETE FROM t) UPDATE t SET n = n WHERE id = 2
SELECT id FROM t
-- expected: 2
""", id="unread_delete"),
    pytest.param("""
WITH d AS (DELETE FROM t WHERE id = 1 RETURNING increment_row(9))
  UPDATE t SET n = 5 FROM d RETURNING id
-- expected: 2
WITH u AS (INSERT INTO t VALUES (1, 2, 0) ON CONFLICT (site, id) DO UPDATE SET id = 3
  RETURNING increment_row(9)) UPDATE t SET n = 6 FROM u
-- expected: UPDATE 0
""", id="own_and_function_changes"),
    pytest.param("""
ALTER TABLE t ADD code integer GENERATED ALWAYS AS (-id) STORED UNIQUE
WITH u AS (UPDATE t SET n = 1 RETURNING id)
  INSERT INTO t SELECT 2, id, 0 FROM u ON CONFLICT (code) DO UPDATE SET n = 2
-- expected: ERROR 21000
""", id="upsert_by_generated_key"),
    pytest.param("""
CREATE FUNCTION add_twice() RETURNS void LANGUAGE sql
  AS 'WITH u AS (UPDATE t SET n = n + 10) UPDATE t SET n = n + 1 WHERE id = 1'
SELECT add_twice() FROM generate_series(1, 3)
SELECT n FROM t ORDER BY id
-- expected: 3 / 30
""", id="repeated_statement"),
    pytest.param("""
CREATE TRIGGER move_row BEFORE UPDATE ON t FOR EACH ROW EXECUTE FUNCTION move_row()
INSERT INTO t VALUES (2, 1, 0), (1, 1, 0) ON CONFLICT (site, id) DO UPDATE SET n = 1
-- expected: ERROR 23505
INSERT INTO t VALUES (1, 1, 0), (1, 1, 0) ON CONFLICT (site, id) DO UPDATE SET n = 1
-- expected: INSERT 0 2
""", id="moved_row_is_duplicate"),
    pytest.param("""
CREATE TABLE copies (n bigint)
INSERT INTO copies SELECT increment_row(1) FROM generate_series(1, 3) RETURNING sum_rows()
-- expected: 1 / 2 / 3
INSERT INTO copies SELECT sum_rows() FROM generate_series(1, 3) RETURNING n, increment_row(1)
-- expected: 3 | 1 / 4 | 1 / 5 | 1
UPDATE copies SET n = increment_row(1) RETURNING sum_rows()
-- expected: 7 / 8 / 9 / 10 / 11 / 12
""", id="returning_and_input_alternate"),
    pytest.param("""
ALTER TABLE t ADD code integer UNIQUE
UPDATE t SET code = id
INSERT INTO t VALUES (2, 3, 0, 1), (1, 1, 0, 7) ON CONFLICT (site, id) DO UPDATE SET code = 7
-- expected: ERROR 23505
INSERT INTO t VALUES (1, 1, 0, 7), (2, 3, 0, 1) ON CONFLICT (site, id) DO UPDATE SET code = 7
-- expected: INSERT 0 2
""", id="released_key"),
    pytest.param("""
ALTER TABLE t ADD code integer UNIQUE
UPDATE t SET code = id
INSERT INTO t VALUES (2, 3, 0, 1), (1, 1, 0, 7), (1, 2, 0, 8)
  ON CONFLICT (site, id) DO UPDATE SET code = 7 WHERE t.id = 1
-- expected: ERROR 23505
""", id="released_key_and_rejected_row")]


@pytest.mark.parametrize("script", CASES)
def test_statement_accounts_for_its_own_writes(start_cluster, script):
    assert_script_results(start_cluster(2).connect(), SCHEMA.format(placement=BY_SITE) + script)
