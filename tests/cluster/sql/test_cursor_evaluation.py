"""A cursor computes a row's calls when it is fetched. PostgreSQL is the control."""

import uuid

import pytest

from support import BY_SITE, assert_script_results, fetch_value

SCHEMA = """
CREATE SEQUENCE numbers
CREATE TABLE jobs (site integer, id integer, n integer, PRIMARY KEY (site, id)) {placement}
INSERT INTO jobs SELECT 2, k, 0 FROM generate_series(1, 6) k
CREATE FUNCTION count_jobs() RETURNS bigint LANGUAGE plpgsql
  AS 'BEGIN RETURN (SELECT count(*) FROM jobs); END'
CREATE FUNCTION count_stable() RETURNS bigint STABLE LANGUAGE sql AS 'SELECT count(*) FROM jobs'
CREATE FUNCTION get_n(job integer) RETURNS integer LANGUAGE sql
  AS 'SELECT n FROM jobs WHERE site = 2 AND id = job'
CREATE FUNCTION list_jobs() RETURNS SETOF integer LANGUAGE sql AS 'SELECT id FROM jobs ORDER BY id'
"""

CASES = {
    "side_effect_beside_read": """
BEGIN
DECLARE summed CURSOR FOR SELECT nextval('numbers') + (SELECT max(id) FROM jobs) FROM jobs
DECLARE branched CURSOR FOR SELECT CASE WHEN nextval('numbers') > 4
  THEN (SELECT 6 / (other.id % 2) FROM jobs other WHERE other.id = jobs.id) END FROM jobs
FETCH summed
-- expected: 7
INSERT INTO jobs VALUES (2, 11, 0)
SELECT nextval('numbers')
-- expected: 2
MOVE 2 IN branched
FETCH branched
-- expected: 6
FETCH summed
-- expected: 12
FETCH branched
-- expected: ERROR 22012
ROLLBACK
""",
    "side_effect_in_condition": """
BEGIN
DECLARE sampled CURSOR FOR SELECT id, (SELECT 6 / (1 - other.id % 2) + n FROM jobs other
  WHERE other.id = jobs.id) FROM jobs WHERE id > 0 AND nextval('numbers') % 2 = 0 LIMIT 2
FETCH sampled
-- expected: 2 | 6
UPDATE jobs SET n = 1
SELECT currval('numbers')
-- expected: 2
FETCH ALL FROM sampled
-- expected: 4 | 6
SELECT currval('numbers')
-- expected: 4
COMMIT
""",
    "function_in_output": """
BEGIN
DECLARE counts CURSOR FOR SELECT count_jobs(), count_stable(), (SELECT count_jobs()),
  (SELECT count(*) FROM jobs), n, get_n(id) FROM jobs ORDER BY site, id
FETCH counts
-- expected: 6 | 6 | 6 | 6 | 0 | 0
INSERT INTO jobs VALUES (1, 7, 0)
FETCH counts
-- expected: 7 | 6 | 6 | 6 | 0 | 0
SAVEPOINT inserted
UPDATE jobs SET n = id
DELETE FROM jobs WHERE id = 1
FETCH 2 FROM counts
-- expected: 6 | 6 | 6 | 6 | 0 | 3 / 6 | 6 | 6 | 6 | 0 | 4
ROLLBACK TO inserted
FETCH counts
-- expected: 7 | 6 | 6 | 6 | 0 | 0
DO 'BEGIN UPDATE jobs SET n = 9; END'
FETCH ALL FROM counts
-- expected: 7 | 6 | 6 | 6 | 0 | 9
COMMIT
""",
    "function_in_condition": """
BEGIN
DECLARE pending CURSOR FOR SELECT id FROM jobs WHERE get_n(id) = 0
FETCH pending
-- expected: 1
UPDATE jobs SET n = 1 WHERE id IN (2, 4)
INSERT INTO jobs VALUES (2, 7, 0)
FETCH ALL FROM pending
-- expected: 3 / 5 / 6
COMMIT
""",
    "write_before_first_fetch": """
BEGIN
DECLARE single CURSOR FOR SELECT count_jobs()
DECLARE listed CURSOR FOR SELECT * FROM list_jobs()
DECLARE mixed CURSOR FOR SELECT nextval('numbers'), get_n(id) FROM jobs WHERE id > 4
DECLARE held CURSOR WITH HOLD FOR SELECT count_jobs() FROM jobs LIMIT 2
DELETE FROM jobs WHERE id < 4
UPDATE jobs SET n = 1
FETCH single
-- expected: 3
FETCH listed
-- expected: 4
FETCH mixed
-- expected: 1 | 1
FETCH held
-- expected: 3
DELETE FROM jobs WHERE id = 5
FETCH ALL FROM listed
-- expected: 5 / 6
COMMIT
FETCH held
-- expected: 2
""",
    "set_returning_call_in_cursor": """
CREATE FUNCTION number_jobs() RETURNS SETOF bigint LANGUAGE sql
  AS 'SELECT 100 * nextval(''numbers'') + (SELECT n FROM jobs other WHERE other.id = jobs.id)
    FROM jobs WHERE id < 3 UNION ALL SELECT sum(n) FROM jobs'
CREATE FUNCTION divide_jobs() RETURNS SETOF integer LANGUAGE sql
  AS 'SELECT 6 / (3 - id) FROM jobs ORDER BY site, id'
BEGIN
DECLARE numbered CURSOR FOR SELECT number_jobs() FROM generate_series(1, 2)
DECLARE divided CURSOR FOR SELECT divide_jobs()
UPDATE jobs SET n = 1
FETCH numbered
-- expected: 101
UPDATE jobs SET n = 2
SELECT nextval('numbers')
-- expected: 2
FETCH 3 FROM numbered
-- expected: 301 / 6 / 402
UPDATE jobs SET n = 3
FETCH ALL FROM numbered
-- expected: 502 / 12
FETCH 2 FROM divided
-- expected: 3 / 6
FETCH divided
-- expected: ERROR 22012
ROLLBACK
""",
    "set_returning_call_below_limit": """
CREATE FUNCTION number_jobs() RETURNS SETOF bigint LANGUAGE sql
  AS 'SELECT nextval(''numbers'') FROM jobs'
CREATE FUNCTION divide_jobs() RETURNS SETOF integer LANGUAGE sql
  AS 'SELECT 6 / (3 - id) FROM jobs ORDER BY site, id'
CREATE FUNCTION touch_job(job integer) RETURNS integer LANGUAGE sql
  AS 'UPDATE jobs SET n = n + 1 WHERE site = 2 AND id = job RETURNING id'
CREATE FUNCTION touch_jobs() RETURNS SETOF integer LANGUAGE sql
  AS 'SELECT touch_job(id) FROM jobs ORDER BY site, id'
CREATE FUNCTION touch_all() RETURNS SETOF integer LANGUAGE sql
  AS 'UPDATE jobs SET n = n + 10 RETURNING 0'
CREATE FUNCTION list_sums() RETURNS SETOF bigint LANGUAGE sql
  AS 'SELECT 0 * nextval(''numbers'') + (SELECT sum(n) FROM jobs WHERE id >= k)
    FROM generate_series(1, 2) k'
SELECT number_jobs() LIMIT 2
-- expected: 1 / 2
SELECT number_jobs() FROM jobs LIMIT 1
-- expected: 3
SELECT * FROM number_jobs() LIMIT 1
-- expected: 4
SELECT currval('numbers')
-- expected: 9
SELECT divide_jobs() LIMIT 2
-- expected: 3 / 6
SELECT divide_jobs() FROM generate_series(1, 2) LIMIT 2
-- expected: 3 / 6
SELECT touch_jobs() LIMIT 2
-- expected: 1 / 2
SELECT touch_all() LIMIT 1
-- expected: 0
SELECT sum(n) FROM jobs
-- expected: 62
SELECT total, touch_job(6) FROM (SELECT list_sums() total) sums
-- expected: 62 | 6 / 51 | 6
""",
    "rename_between_fetches": """
BEGIN
DECLARE states CURSOR FOR SELECT get_n(id) FROM jobs
FETCH states
UPDATE jobs SET n = 1
FETCH states
-- expected: 1
ALTER TABLE jobs RENAME COLUMN site TO region
ALTER TABLE jobs RENAME COLUMN region TO site
FETCH states
-- expected: 1
COMMIT
""",
    "writes_between_chunks": """
INSERT INTO jobs SELECT 2, k, 0 FROM generate_series(7, 5000) k
BEGIN
DECLARE states CURSOR FOR SELECT id, n, get_n(id), 1 / (5000 - id) FROM jobs
MOVE 2047 IN states
UPDATE jobs SET n = 1
FETCH 2 FROM states
-- expected: 2048 | 0 | 1 | 0 / 2049 | 0 | 1 | 0
MOVE 2948 IN states
UPDATE jobs SET n = 2
FETCH 2 FROM states
-- expected: 4998 | 0 | 2 | 0 / 4999 | 0 | 2 | 1
FETCH states
-- expected: ERROR 22012
ROLLBACK
""",
    "side_effect_in_subquery": """
BEGIN
DECLARE numbered CURSOR FOR SELECT (SELECT nextval('numbers') FROM jobs other
  WHERE other.id = jobs.id) FROM jobs
FETCH numbered
DELETE FROM jobs
SELECT currval('numbers')
-- expected: 1
""",
    "constant_call_in_condition": """
BEGIN
DECLARE pending CURSOR FOR SELECT id FROM jobs WHERE n = get_n(1)
FETCH pending
UPDATE jobs SET n = 1
MOVE ALL IN pending
-- expected: MOVE 0
""",
    "subquery_of_computed_column": """
BEGIN
DECLARE pending CURSOR FOR SELECT get_n(k), (SELECT n FROM jobs WHERE id = computed)
  FROM (SELECT k, k * 1 AS computed FROM generate_series(1, 1) k) keys
UPDATE jobs SET n = 77
FETCH pending
-- expected: 77 | 0
""",
    "argument_of_stable_function": """
CREATE FUNCTION add_count(n integer) RETURNS bigint STABLE LANGUAGE sql
  AS 'SELECT $1 + count(*) FROM jobs'
BEGIN
DECLARE pending CURSOR FOR SELECT add_count(get_n(k)) FROM generate_series(1, 1) k
UPDATE jobs SET n = 77
FETCH pending
-- expected: 83
""",
    "subquery_in_argument": """
BEGIN
DECLARE pending CURSOR FOR SELECT get_n((SELECT min(id) FROM jobs))
UPDATE jobs SET n = 77
FETCH pending
-- expected: 77
""",
    "join_and_union": """
BEGIN
DECLARE joined CURSOR FOR SELECT nextval('numbers'), other.n FROM jobs
  JOIN jobs other ON other.site = 2 AND other.id = jobs.id
DECLARE united CURSOR FOR SELECT n FROM jobs WHERE id = 1
  UNION ALL SELECT get_n(2) UNION ALL SELECT n FROM jobs WHERE id = 3
FETCH joined
FETCH united
UPDATE jobs SET n = 7
SELECT currval('numbers')
-- expected: 1
FETCH joined
-- expected: 2 | 0
FETCH ALL FROM united
-- expected: 7 / 0
COMMIT
""",
    "condition_of_locking_query": """
BEGIN
DECLARE locked CURSOR FOR SELECT id FROM jobs WHERE nextval('numbers') > 0 FOR UPDATE
FETCH locked
INSERT INTO jobs VALUES (2, 7, 0)
SELECT currval('numbers')
-- expected: 1
MOVE ALL IN locked
-- expected: MOVE 5
COMMIT
""",
    "schema_change_between_fetches": """
BEGIN
DECLARE numbered CURSOR FOR SELECT nextval('numbers'), (SELECT n FROM jobs WHERE id = k),
  (SELECT count(*) FROM pg_class WHERE relname = 'added' AND k > 0) FROM generate_series(1, 3) k
CREATE TABLE added (id integer)
UPDATE jobs SET n = 1
ALTER TABLE jobs RENAME COLUMN n TO state
SELECT nextval('numbers')
-- expected: 1
FETCH numbered
-- expected: 2 | 0 | 0
ROLLBACK
""",
    "later_pages": """
INSERT INTO jobs SELECT 2, k, 0 FROM generate_series(7, 3000) k
BEGIN
UPDATE jobs SET n = 1 WHERE id = 2999
DECLARE wide CURSOR FOR SELECT id, n, CASE WHEN id < 2990 THEN repeat('x', 4000) END FROM jobs
  ORDER BY site, id
DELETE FROM jobs WHERE id = 2998
UPDATE jobs SET n = n + 1
INSERT INTO jobs VALUES (2, 3001, 0)
MOVE 2997 IN wide
FETCH ALL FROM wide
-- expected: 2998 | 0 | NULL / 2999 | 1 | NULL / 3000 | 0 | NULL
COMMIT
"""}


def assert_case_results(server, name, placement):
    schema = f"cursors_{uuid.uuid4().hex}"
    with server.connect() as connection:
        connection.execute(f"CREATE SCHEMA {schema}")
        try:
            connection.execute(f"SET search_path = {schema}")
            assert_script_results(connection, SCHEMA.format(placement=placement) + CASES[name])
        finally:
            connection.execute(f"ROLLBACK; DROP SCHEMA {schema} CASCADE")


@pytest.mark.parametrize("name", CASES)
def test_interlock_has_expected_results(start_cluster, name):
    assert_case_results(start_cluster(2), name, BY_SITE)


@pytest.mark.parametrize("name", CASES)
def test_postgresql_has_expected_results(postgresql, name):
    assert_case_results(postgresql, name, "")


def test_cursor_reads_ahead_again_after_a_write(start_cluster):
    connection = start_cluster(2).connect(1)
    assert_script_results(connection, SCHEMA.format(placement=BY_SITE) + """
INSERT INTO jobs SELECT 2, k, 0 FROM generate_series(7, 1000) k
BEGIN
DECLARE states CURSOR FOR SELECT nextval('numbers'), get_n(id) FROM jobs
MOVE 10 IN states
UPDATE jobs SET n = 1
""")
    assert [n for _, n in connection.execute("FETCH ALL FROM states")] == [1] * 990
    connection.execute("COMMIT")
    assert 0 < fetch_value(connection, "SELECT sum(round_trips) FROM pg_stat_statements") < 50


def test_cursor_replaces_stale_plan_of_function(start_cluster):
    cluster = start_cluster(2)
    reader, owner = cluster.connect(1), cluster.connect(2)
    assert_script_results(reader, SCHEMA.format(placement=BY_SITE))
    for column in ("a", "b"):
        assert_script_results(reader, """
BEGIN
DECLARE counts CURSOR FOR SELECT count_jobs() FROM generate_series(1, 2)
FETCH ALL FROM counts
-- expected: 6 / 6
COMMIT
""")
        owner.execute(f"ALTER TABLE jobs ADD {column} integer")
