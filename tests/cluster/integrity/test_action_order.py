"""The order of several keys' actions on one table. Each script also runs on PostgreSQL 15."""

import pytest

from support import BY_SITE, assert_script_results

YARDS = """
CREATE TABLE yards (site integer, id integer, code integer UNIQUE, PRIMARY KEY (site, id)) {by_site}
INSERT INTO yards VALUES (1, 0, 0), (1, 1, 1), (2, 2, 2), (2, 3, NULL), (2, 4, 4)
CREATE TABLE trains (site integer DEFAULT 1, id integer, yard integer DEFAULT 0, code integer,
  PRIMARY KEY (site, id)) {by_site}"""
DEFAULT_KEY = """
ALTER TABLE trains ADD FOREIGN KEY (site, yard) REFERENCES yards
  ON DELETE SET DEFAULT ON UPDATE SET DEFAULT"""
CASCADE_KEY = """
ALTER TABLE trains ADD FOREIGN KEY (code) REFERENCES yards (code) ON DELETE CASCADE"""

SCRIPTS = {
    "default_is_checked_before_cascade": f"""{YARDS}{DEFAULT_KEY}{CASCADE_KEY}
INSERT INTO trains VALUES (1, 7, 0, 0)
DELETE FROM yards WHERE id = 0
-- expected: ERROR 23503""",
    "cascade_precedes_default": f"""{YARDS}{CASCADE_KEY}{DEFAULT_KEY}
INSERT INTO trains VALUES (1, 7, 0, 0)
DELETE FROM yards WHERE id = 0
SELECT count(*) FROM trains
-- expected: 0""",
    "deleted_child_may_pass_through_deleted_default": f"""{YARDS}{DEFAULT_KEY}{CASCADE_KEY}
INSERT INTO trains VALUES (2, 7, 2, 2)
DELETE FROM yards WHERE id IN (0, 2)
SELECT count(*) FROM trains
-- expected: 0""",
    "updated_default_is_checked_before_cascade": f"""{YARDS}{DEFAULT_KEY}
ALTER TABLE trains ADD FOREIGN KEY (yard) REFERENCES yards (code) ON UPDATE CASCADE
INSERT INTO trains VALUES (1, 7, 0, 0)
UPDATE yards SET id = 9, code = 9 WHERE id = 0
-- expected: ERROR 23503""",
    "each_row_runs_both_actions": f"""{YARDS}{DEFAULT_KEY}{CASCADE_KEY}
CREATE UNIQUE INDEX ON trains (site, yard)
INSERT INTO trains VALUES (1, 7, 1, 1), (2, 8, 2, 2), (2, 9, 4, 4)
DELETE FROM yards WHERE id > 0
SELECT count(*) FROM trains
-- expected: 0""",
    "null_key_keeps_order_of_actions": f"""{YARDS}{CASCADE_KEY}
ALTER TABLE trains ADD FOREIGN KEY (site, yard) REFERENCES yards ON DELETE SET NULL
INSERT INTO trains VALUES (2, 7, 4, 4)
DELETE FROM yards WHERE id > 2
SELECT count(*) FROM trains
-- expected: 0""",
}


@pytest.mark.parametrize("name", SCRIPTS)
def test_actions_have_the_order_of_postgresql(connections, name):
    for connection, by_site in zip(connections, (BY_SITE, "")):
        connection.execute(f"CREATE SCHEMA {name}; SET search_path = {name}")
        assert_script_results(connection, SCRIPTS[name].format(by_site=by_site))
