"""A conjunct of WHERE that is NULL rejects the row before a later one can fail."""

from support import BY_SITE, assert_script_results


def test_null_conjunct_guards_cast(start_cluster):
    assert_script_results(start_cluster(2).connect(), f"""
CREATE TABLE attributes (site integer, id integer, kind text, value text, PRIMARY KEY (site, id))
  {BY_SITE}
INSERT INTO attributes VALUES (1, 1, 'number', '7'), (2, 2, NULL, 'red'), (2, 3, 'color', 'red')
SELECT id FROM attributes WHERE kind = 'number' AND value::integer > 0
-- expected: 1
UPDATE attributes SET value = '8' WHERE kind = 'number' AND value::integer > 0
-- expected: UPDATE 1
DELETE FROM attributes WHERE site = 2 AND id = 2 AND kind = 'number' AND value::integer > 0
-- expected: DELETE 0
SELECT CASE WHEN kind = 'number' AND value::integer > 0 THEN 1 END FROM attributes
-- expected: ERROR 22P02
""")
