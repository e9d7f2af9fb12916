"""An error that a routine raises with SQLSTATE 40003 must fail the block like any other."""

import pytest

from support import assert_script_results


@pytest.mark.parametrize("sqlstate", ["40003", "40002"])
def test_raised_error_fails_the_block(start_cluster, sqlstate):
    assert_script_results(start_cluster().connect(), f"""
CREATE TABLE entries (id integer PRIMARY KEY)
BEGIN
INSERT INTO entries VALUES (1)
DO $$ BEGIN RAISE SQLSTATE '{sqlstate}'; END $$
-- expected: ERROR {sqlstate}
INSERT INTO entries VALUES (2)
-- expected: ERROR 25P02
ROLLBACK
SELECT id FROM entries
-- expected: no rows
""")
