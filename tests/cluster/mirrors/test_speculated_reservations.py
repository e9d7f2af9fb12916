"""A speculated update has one result, whether its site reserves the counter or assigns it."""

import pytest

from local_cluster import wait_until
from support import assert_script_results, fetch_value


@pytest.mark.parametrize("constraint", ["", "UNIQUE", "REFERENCES codes"],
                         ids=["control", "global_key", "foreign_key"])
def test_counter_beside_generated_key_commits(start_cluster, constraint):
    connection = start_cluster(2).connect()
    assert_script_results(connection, f"""
CREATE TABLE codes (code integer PRIMARY KEY)
CREATE TABLE slots (site integer, id integer, amount integer NOT NULL,
  code integer GENERATED ALWAYS AS (id + 1) STORED {constraint}, PRIMARY KEY (site, id))
  WITH (site_column = 'site', mirrored = true)
INSERT INTO codes VALUES (2)
INSERT INTO slots VALUES (2, 1, 0)
""")
    wait_until(
        lambda: fetch_value(connection, "SELECT bool_and(is_ready) FROM interlock_mirrors"), 30)
    assert_script_results(connection, 10 * """
BEGIN
SELECT id FROM slots WHERE site = 2 AND id = 1 FOR UPDATE
UPDATE slots SET amount = amount + 1 WHERE site = 2 AND id = 1
COMMIT
""")
    assert fetch_value(connection, "SELECT amount FROM slots") == 10
