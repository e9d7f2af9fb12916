"""RENAME VALUE must not leave an earlier label in an index or a generated column."""

import pytest

from support import assert_script_results

SCHEMA = """
CREATE TYPE state AS ENUM ('open', 'done')
CREATE TABLE jobs (id integer PRIMARY KEY, state state, states state[], label text)
INSERT INTO jobs VALUES (1, 'done', '{done}', 'done')
"""


@pytest.mark.parametrize("statement", [
    "CREATE INDEX ON jobs ((state::text))",
    "CREATE INDEX ON jobs ((state || 'a'))",
    "CREATE INDEX ON jobs (concat(state))",
    "CREATE INDEX ON jobs ((states::text))",
    "CREATE INDEX ON jobs ((label::state))",
    "CREATE INDEX ON jobs (id) WHERE state::text = 'done'",
    "ALTER TABLE jobs ADD code text GENERATED ALWAYS AS (state::text) STORED",
])
def test_label_is_not_immutable(start_cluster, statement):
    assert_script_results(start_cluster().connect(), SCHEMA + statement + """
-- expected: ERROR 42P17
""")


def test_comparison_with_a_label_follows_a_rename(start_cluster):
    assert_script_results(start_cluster().connect(), SCHEMA + """
CREATE INDEX ON jobs (id) WHERE state = 'done' OR state IN ('open', 'done'::state)
ALTER TYPE state RENAME VALUE 'done' TO 'closed'
SELECT id FROM jobs WHERE state = 'closed'
-- expected: 1
""")


def test_existing_index_on_a_label_prevents_its_rename(start_cluster):
    """Release 0.3.0 could also create such an index directly."""
    assert_script_results(start_cluster().connect(), SCHEMA + """
CREATE TYPE color AS ENUM ('red')
ALTER TABLE jobs ADD code integer
CREATE INDEX jobs_label ON jobs ((code::text))
ALTER TABLE jobs ALTER code TYPE state USING state
ALTER TYPE state RENAME VALUE 'done' TO 'closed'
-- expected: ERROR 0A000
ALTER TYPE color RENAME VALUE 'red' TO 'blue'
DROP INDEX jobs_label
ALTER TYPE state RENAME VALUE 'done' TO 'closed'
""")


def test_generated_label_prevents_its_rename(start_cluster):
    assert_script_results(start_cluster().connect(), SCHEMA + """
CREATE TABLE copies (state state, label text GENERATED ALWAYS AS (state) STORED)
ALTER TYPE state RENAME VALUE 'done' TO 'closed'
-- expected: ERROR 0A000
""")
