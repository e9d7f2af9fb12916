"""A DO block that changes the schema is atomic, whichever statements it contains."""

import pytest

from support import assert_script_results


@pytest.mark.parametrize("site_count", [1, 2])
def test_block_commits_only_at_its_end(start_cluster, site_count):
    connection = start_cluster(site_count).connect()
    connection.execute("CREATE TABLE notes (id integer); INSERT INTO notes VALUES (1)")
    for statement in ("LOCK notes", "LOCK notes IN ACCESS SHARE MODE", "DELETE FROM notes",
                      "INSERT INTO notes VALUES (2)", "GRANT SELECT ON notes TO PUBLIC"):
        assert_script_results(connection, f"""
DO $$ BEGIN ALTER TABLE notes ADD extra integer; DELETE FROM notes; {statement}; RAISE 'no'; END $$
-- expected: ERROR P0001
TABLE notes
-- expected: 1
DO $$ BEGIN {statement}; ALTER TABLE notes ADD extra integer; RAISE 'no'; END $$
-- expected: ERROR P0001
TABLE notes
-- expected: 1
""")
    assert_script_results(connection, """
DO $$ BEGIN LOCK notes; ALTER TABLE notes ADD extra integer DEFAULT 2; LOCK notes; END $$
TABLE notes
-- expected: 1 | 2
""")
