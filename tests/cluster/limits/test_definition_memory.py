"""A node frees the plans and definitions that no session can use, and shares the others."""
from support import assert_script_results, fetch_value


def create_tables(connection, table_count):
    for first in range(0, table_count, 100):
        connection.execute(";".join(f"CREATE TABLE t{index} (id serial PRIMARY KEY, name text)"
                                    for index in range(first, first + 100)))


def read_node_rss_mib(cluster):
    return cluster.read_rss_mib(cluster.pids[1, 1])


def test_plans_of_past_temporary_tables_are_freed(start_cluster):
    cluster = start_cluster()
    connection = cluster.connect()
    outputs = ", ".join(f"price * {index}" for index in range(400))
    initial_rss_mib = read_node_rss_mib(cluster)
    for _ in range(1500):
        connection.execute("BEGIN; CREATE TEMP TABLE cart (price integer)")
        connection.execute(f"SELECT {outputs} FROM cart", prepare=False)
        connection.execute("ROLLBACK")
    assert read_node_rss_mib(cluster) - initial_rss_mib < 150


def test_sessions_with_temporary_tables_share_the_catalog(start_cluster):
    cluster = start_cluster()
    create_tables(cluster.connect(), 1000)
    initial_rss_mib = read_node_rss_mib(cluster)
    for index in range(300):
        session = cluster.connect()
        session.execute(f"CREATE TEMP TABLE scratch AS SELECT {index} AS id")
        assert fetch_value(session, "SELECT id + (SELECT count(*) FROM t0) FROM scratch") == index
    assert read_node_rss_mib(cluster) - initial_rss_mib < 250


def test_past_enums_are_freed_and_current_ones_stay(start_cluster):
    cluster = start_cluster()
    connection, other = cluster.connect(), cluster.connect()
    use_enum = """
INSERT INTO orders VALUES ('held', 'open') RETURNING state, 'open'::state
-- expected: held | open
DELETE FROM notes WHERE note::state = 'open'
-- expected: DELETE 0
EXECUTE convert('open')
-- expected: open
"""
    assert_script_results(other, """
CREATE TYPE state AS ENUM ('held')
CREATE TABLE orders (state state, note text)
CREATE TABLE notes AS SELECT 'held' AS note
PREPARE convert(state) AS SELECT $1::text
ALTER TYPE state ADD VALUE 'open'
""" + use_enum)
    initial_rss_mib = read_node_rss_mib(cluster)
    for iteration in range(500):
        labels = ", ".join(f"'{iteration:04}_{index:058}'" for index in range(3000))
        connection.execute(f"BEGIN; CREATE TYPE label AS ENUM ({labels}); ROLLBACK")
    assert read_node_rss_mib(cluster) - initial_rss_mib < 120
    assert_script_results(other, use_enum)
