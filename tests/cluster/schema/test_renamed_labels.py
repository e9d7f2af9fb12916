"""RENAME VALUE must not change the meaning of a definition that is stored as text."""

import subprocess

import pytest

from local_cluster import EXECUTABLE
from support import SUCCESS, try_statement

DEFINITIONS = [
    "CREATE VIEW named AS SELECT id FROM jobs WHERE state = ANY ('{open}')",
    "CREATE VIEW named AS SELECT '[0:0][1:2]={{done, \"op\\en\"}}'::state[]",
    "CREATE VIEW named AS SELECT id FROM jobs WHERE state = $$open$$",
    "CREATE VIEW named AS SELECT id FROM jobs WHERE state = E'\\157pen'",
    "CREATE VIEW named AS SELECT id FROM jobs WHERE state = 'op'\n'en'",
    "CREATE FUNCTION named(value state) RETURNS boolean RETURN value = ANY ('{done,open}')",
    "CREATE FUNCTION named(states state[] = '{open}') RETURNS state AS 'SELECT $1[1]' LANGUAGE sql",
]
RENAME = "ALTER TYPE state RENAME VALUE 'open' TO 'pending'"


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster()
    cluster.connect().execute("""
        CREATE TYPE state AS ENUM ('open', 'done');
        CREATE TABLE jobs (id integer PRIMARY KEY, state state DEFAULT 'open',
                           CHECK (id > 0 OR state = ANY ('{open}')))""")
    return cluster


def test_rename_is_refused_while_text_names_the_label(cluster):
    connection = cluster.connect()
    codes = {}
    for definition in DEFINITIONS:
        connection.execute(f"BEGIN; {definition}")
        codes[definition] = try_statement(connection, RENAME)
        connection.execute("ROLLBACK")
    assert codes == dict.fromkeys(DEFINITIONS, "0A000")
    connection.execute("CREATE VIEW other AS SELECT '{done}'::state[], '{open', 'opened' AS word")
    assert try_statement(connection, RENAME) == SUCCESS


def test_feed_shows_the_new_label(cluster):
    cluster.connect().execute(RENAME)
    command = [EXECUTABLE, "changes", "--url", cluster.get_url(), "--initial-scan"]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as feed:
        try:
            line = next(line for line in feed.stdout if b'"checks"' in line)
        finally:
            feed.kill()
    assert b"open" not in line
