"""The last `definitions` entry of a view in the change feed has SQL that creates that view."""

import pytest

from feed_cursors import fetch_cursor, read_feed_lines


@pytest.mark.parametrize("statement", [
    pytest.param("ALTER TABLE slots ADD note text", id="control"),
    pytest.param("ALTER TABLE slots RENAME TO old_slots; CREATE TABLE slots (price int)",
                 id="table_rename"),
    pytest.param("ALTER TABLE slots RENAME price TO old_price; ALTER TABLE slots ADD price int",
                 id="column_rename"),
    pytest.param("ALTER VIEW prices RENAME TO tariffs", id="view_rename")])
def test_view_definition_follows_renames(start_cluster, statement):
    cluster = start_cluster()
    connection = cluster.connect()
    connection.execute("CREATE TABLE slots (price int); INSERT INTO slots VALUES (7)")
    connection.execute("CREATE VIEW prices AS SELECT price FROM slots")
    connection.execute(statement)
    with read_feed_lines(cluster, "--initial-scan") as lines:
        definition, = next(lines)["definitions"]
    query = f"SELECT * FROM {definition['name']}"
    assert connection.execute(query).fetchall() == [(7,)]
    connection.execute(f"DROP VIEW {definition['name']}")
    connection.execute(definition["sql"])
    assert connection.execute(query).fetchall() == [(7,)]


def test_resumed_feed_prints_definitions_of_objects_that_were_dropped_later(start_cluster):
    cluster = start_cluster()
    connection = cluster.connect()
    schema = """
        CREATE SCHEMA yard; CREATE TYPE yard.state AS ENUM ('free');
        CREATE TABLE yard.slots (price int, state yard.state);
        CREATE VIEW yard.offers AS SELECT * FROM yard.slots"""
    connection.execute(schema)
    with read_feed_lines(cluster) as lines:
        cursor = next(lines)["cursor"]
        connection.execute("""
            CREATE VIEW yard.prices AS SELECT price FROM yard.offers;
            CREATE FUNCTION yard.count_slots(s yard.state) RETURNS bigint
              RETURN (SELECT count(*) FROM yard.slots WHERE state = s)""")
    connection.execute("DROP SCHEMA yard CASCADE")
    with read_feed_lines(cluster, "--cursor", cursor) as lines:
        definitions = next(line["definitions"] for line in lines if "definitions" in line)
    connection.execute(schema)
    for definition in definitions:
        connection.execute(definition["sql"])
    connection.execute("INSERT INTO yard.slots VALUES (7, 'free')")
    rows = connection.execute("SELECT price, yard.count_slots('free') FROM yard.prices")
    assert rows.fetchall() == [(7, 1)]


def test_resumed_feed_follows_rename_in_schema_that_was_dropped_later(start_cluster):
    cluster = start_cluster()
    connection = cluster.connect()
    connection.execute("CREATE SCHEMA yard; CREATE VIEW yard.prices AS SELECT 1")
    cursor = fetch_cursor(cluster)
    connection.execute("ALTER VIEW yard.prices RENAME TO tariffs")
    connection.execute("DROP SCHEMA yard CASCADE")
    with read_feed_lines(cluster, "--cursor", cursor) as lines:
        definitions = next(line["definitions"] for line in lines if "definitions" in line)
    assert any("tariffs" in definition.get("sql", "") for definition in definitions)


def test_resumed_feed_prints_what_an_uninterrupted_one_prints(start_cluster):
    cluster = start_cluster()
    connection = cluster.connect()
    connection.execute("""
        CREATE SCHEMA yard; CREATE TYPE yard.state AS ENUM ('free'); CREATE SEQUENCE yard.numbers;
        CREATE TABLE yard.slots (price int, state yard.state);
        CREATE VIEW yard.offers AS SELECT * FROM yard.slots;
        CREATE FUNCTION yard.add_tax(price int) RETURNS int RETURN price + 1;
        CREATE VIEW yard.prices AS SELECT yard.add_tax(price), nextval('yard.numbers')
          FROM yard.offers WHERE state = 'free';
        CREATE FUNCTION yard.count_slots(s yard.state) RETURNS bigint
          RETURN (SELECT count(price) FROM yard.slots WHERE state = s)""")

    def collect_definitions(lines):
        definitions = []
        for line in lines:
            definitions += line.get("definitions", [])
            if definitions and definitions[-1].get("name") == "last":
                return definitions
        pytest.fail("the feed ended before the last definition")

    with read_feed_lines(cluster) as lines:
        cursor = next(lines)["cursor"]
        for statement in ["ALTER TABLE yard.slots RENAME price TO cost",
                          "ALTER TABLE yard.slots RENAME TO berths",
                          "ALTER VIEW yard.prices RENAME TO tariffs",
                          "ALTER VIEW yard.offers RENAME TO bids", "DROP SCHEMA yard CASCADE",
                          "CREATE VIEW last AS SELECT 1"]:
            connection.execute(statement)
        expected = collect_definitions(lines)
    with read_feed_lines(cluster, "--cursor", cursor) as lines:
        assert collect_definitions(lines) == expected
