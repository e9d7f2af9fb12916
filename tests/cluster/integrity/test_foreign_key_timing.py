"""When a foreign key is checked. The expected results are PostgreSQL 15's."""

import pytest

from support import BY_SITE, assert_script_results


@pytest.mark.parametrize("placement", [BY_SITE, ""], ids=["global_key", "one_site"])
def test_deferred_match_full_key_may_be_partly_null(start_cluster, placement):
    assert_script_results(start_cluster(2).connect(), f"""
CREATE TABLE parents (site integer NOT NULL, a integer, b text, PRIMARY KEY (a, b)) {placement}
CREATE TABLE children (id integer, a integer, b text,
  FOREIGN KEY (a, b) REFERENCES parents MATCH FULL DEFERRABLE INITIALLY DEFERRED)
INSERT INTO parents VALUES (2, 1, 'x')
BEGIN
INSERT INTO children VALUES (1, 1, NULL), (2, NULL, 'x'), (3, NULL, NULL), (4, 7, NULL)
UPDATE children SET a = 1, b = 'x' WHERE id < 3
DELETE FROM children WHERE id = 4
COMMIT
-- expected: COMMIT
BEGIN
UPDATE children SET a = NULL WHERE id = 1
COMMIT
-- expected: ERROR 23503
INSERT INTO children VALUES (5, 1, NULL)
-- expected: ERROR 23503
ALTER TABLE children ALTER CONSTRAINT children_a_b_fkey NOT DEFERRABLE
INSERT INTO children VALUES (5, 1, NULL)
-- expected: ERROR 23503
INSERT INTO children SELECT n, n, NULL FROM generate_series(1, 100) n
-- expected: ERROR 23503
UPDATE children SET b = NULL
-- expected: ERROR 23503
SELECT * FROM children ORDER BY id
-- expected: 1 | 1 | x / 2 | 1 | x / 3 | NULL | NULL
""")


@pytest.mark.parametrize("statement", ["DELETE FROM parents", "UPDATE parents SET id = id + 10"])
def test_set_default_to_removed_key_is_not_deferred(start_cluster, statement):
    assert_script_results(start_cluster(2).connect(), f"""
CREATE TABLE parents (id integer PRIMARY KEY)
CREATE TABLE children (parent_id integer DEFAULT 1 REFERENCES parents
  ON DELETE SET DEFAULT ON UPDATE SET DEFAULT DEFERRABLE INITIALLY DEFERRED)
INSERT INTO parents VALUES (1), (2)
INSERT INTO children VALUES (2)
BEGIN
{statement} WHERE id = 2
{statement} WHERE id = 1
-- expected: ERROR 23503
""")
