"""Statements whose depth is built from flat lists, or spans several definitions.

Each must succeed or get an error of class 54, and leave the node running.
"""

import pytest

from support import SUCCESS, try_statement

PADDING = " " * 20_000  # A statement of this size is prepared on a fiber.


def join_items(template, count, separator=", "):
    return separator.join(template.format(n=index + 1, previous=index) for index in range(count))


def nest_views(query):
    return [*(f"CREATE VIEW v{level + 1} AS {query.format(f'v{level}')}" for level in range(31)),
            *(f"SELECT * FROM {padding} v{level} WHERE n > 0"
              for level in (2, 5, 10, 20, 31) for padding in ("", PADDING))]


def nest_routines(body, language="plpgsql"):
    return ["CREATE FUNCTION f0(n integer) RETURNS integer RETURN n",
            *(f"CREATE FUNCTION f{level + 1}(n integer) RETURNS integer LANGUAGE {language} "
              f"AS $$ {body.format(f'f{level}(n)')} $$" for level in range(30)),
            *(f"SELECT {padding} f{level}(n) FROM v0"
              for level in (2, 5, 10, 20, 30) for padding in ("", PADDING))]


SCRIPTS = {
    "views_of_sums": nest_views("SELECT (SELECT n FROM {})" + " + 1" * 280 + " AS n"),
    "views_of_subqueries": nest_views(
        "SELECT DISTINCT n FROM (" * 28 + "SELECT n FROM {}" + " ORDER BY n LIMIT 9) q" * 28),
    "routines_of_blocks": nest_routines("BEGIN " * 95 + "RETURN {};" + " END;" * 95),
    "routines_of_handlers": nest_routines(
        "BEGIN " * 95 + "RETURN {};" + " EXCEPTION WHEN division_by_zero THEN NULL; END;" * 95),
    "routines_of_calls": nest_routines("SELECT " + "abs(" * 180 + "{}" + ")" * 180, "sql"),
    "chained_windows": [f"SELECT count(*) OVER w{count} FROM v0 WINDOW w0 AS (), "
                        + join_items("w{n} AS (w{previous})", count) for count in (1600, 20_000)],
    "chained_common_tables": [
        "WITH " + join_items("v{n} AS (SELECT DISTINCT n + 1 AS n FROM v{previous} WHERE n > 0 "
                             "GROUP BY n HAVING count(*) > 0 ORDER BY 1 LIMIT 9)", 490)
        + " SELECT * FROM v490"],
    "element_assignments": ["UPDATE v0 SET " + join_items("items[{n}] = 1", 20_000)],
    "nested_json": ["""DO $$ DECLARE document jsonb := '1'; BEGIN
        FOR i IN 1..20000 LOOP document := jsonb_build_array(document); END LOOP;
        PERFORM jsonb_strip_nulls(document), document @> document, document < document; END $$"""],
}


@pytest.mark.parametrize("name", SCRIPTS)
def test_deep_statement_leaves_node_running(start_cluster, name):
    cluster = start_cluster()
    connection = cluster.connect()
    connection.execute("CREATE TABLE v0 (n integer, items integer[]); INSERT INTO v0 VALUES (1)")
    has_refused_definition = False
    for statement in SCRIPTS[name]:
        sqlstate = try_statement(connection, statement)
        is_refused = sqlstate.startswith("54")
        has_refused_definition |= is_refused and statement.startswith("CREATE")
        assert (sqlstate == SUCCESS or is_refused
                or (has_refused_definition and sqlstate in ("42P01", "42883"))), statement[:60]
    assert cluster.get_stopped_nodes() == []
