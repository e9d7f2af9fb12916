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


def make_open_case(name, reason, script):
    return pytest.param(script, id=name, marks=pytest.mark.xfail(
        strict=True, reason=reason, raises=pytest.fail.Exception))


CASES = [
    make_open_case("shared_with_query", "BUG-41: the WITH query is computed before any write", """
WITH s AS (SELECT k, sum_rows() AS total FROM generate_series(3, 4) k)
  INSERT INTO t SELECT 1, k, total + 1 FROM s UNION ALL SELECT 2, k, 0 FROM s RETURNING n
-- expected: 1 / 2 / 0 / 0
"""),
    pytest.param("""
CREATE TRIGGER move_row BEFORE UPDATE ON t FOR EACH ROW EXECUTE FUNCTION move_row()
UPDATE t SET n = 1 FROM generate_series(1, 2) k WHERE id = k AND sum_rows() = 0
-- expected: UPDATE 1
""", id="join_and_trigger"),
    make_open_case("unchanged_values", "BUG-06: an update that changes no value is missed", """
WITH u AS (UPDATE t SET n = n RETURNING id) UPDATE t SET n = 5 FROM u WHERE t.id = u.id
-- expected: UPDATE 0
"""),
    make_open_case("with_query_and_function", "BUG-06: the function's row is skipped", """
WITH u AS (UPDATE t SET n = 7 WHERE id = 1 RETURNING increment_row(2))
  UPDATE t SET n = 5 FROM u WHERE id = 2
-- expected: ERROR 27000
"""),
    make_open_case("unread_upsert", "BUG-04: the upsert updates the main INSERT's row", """
WITH u AS (INSERT INTO t VALUES (1, 9, 0) ON CONFLICT (site, id) DO UPDATE SET n = 1)
  INSERT INTO t VALUES (1, 9, 0)
-- expected: ERROR 21000
"""),
    make_open_case("moved_row_proposed", "BUG-03: the error is 23505", """
CREATE TRIGGER move_row BEFORE UPDATE ON t FOR EACH ROW EXECUTE FUNCTION move_row()
INSERT INTO t VALUES (1, 1, 0), (2, 1, 0) ON CONFLICT (site, id) DO UPDATE SET n = 1
-- expected: ERROR 21000
""")]


@pytest.mark.parametrize("script", CASES)
def test_statement_accounts_for_its_own_writes(start_cluster, script):
    assert_script_results(start_cluster(2).connect(), SCHEMA.format(placement=BY_SITE) + script)
