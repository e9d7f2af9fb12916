"""The domains and the source columns of a query's outputs. PostgreSQL is the control."""

import psycopg
import pytest

from support import assert_script_results

SCHEMA = """
BEGIN;
CREATE SCHEMA origins;
SET LOCAL search_path = origins;
CREATE DOMAIN amount AS integer NOT NULL DEFAULT 1 CHECK (VALUE > 0);
CREATE DOMAIN label AS varchar(5) DEFAULT 'none';
CREATE TABLE source (id integer PRIMARY KEY, dropped text, quantity amount, name label);
ALTER TABLE source DROP dropped;
INSERT INTO source VALUES (1, 5, 'a');
CREATE VIEW quantities AS SELECT quantity, quantity::integer AS plain, id FROM source;
CREATE FUNCTION list_rows() RETURNS SETOF source LANGUAGE sql AS 'TABLE source';
CREATE FUNCTION get_amount(n integer) RETURNS amount RETURN n
"""
QUERIES = [
    "TABLE source",
    "TABLE quantities",
    "SELECT * FROM list_rows()",
    "SELECT get_amount(1) AS a, b FROM get_amount(2) b",
    "WITH RECURSIVE r AS (SELECT name FROM source UNION TABLE r) TABLE r",
    "SELECT quantity + 1 AS a, quantity::integer::bigint AS b, 'x'::label AS c FROM source",
    "SELECT DISTINCT name, quantity FROM source ORDER BY 1 LIMIT 1",
    "SELECT quantity, max(quantity) FROM source GROUP BY 1",
    "WITH rows AS (SELECT quantity, id FROM source) SELECT * FROM (TABLE rows) inner_rows",
    "SELECT quantity, id FROM source UNION SELECT quantity, quantity FROM source",
    "SELECT coalesce(quantity, quantity) AS a, coalesce(quantity, 0) AS b, "
    "greatest(quantity, quantity) AS c,"
    " CASE WHEN id = 1 THEN name ELSE name END AS d, CASE WHEN id = 1 THEN name END AS e"
    " FROM source",
    "SELECT (SELECT quantity FROM source WHERE id = 2), lag(quantity) OVER () FROM source",
    "SELECT other.quantity, source.name FROM source LEFT JOIN source other ON other.id = 2",
    "SELECT quantity FROM source JOIN quantities USING (quantity)",
]


@pytest.fixture
def connections(start_cluster, postgresql):
    with start_cluster().connect() as actual, postgresql.connect() as expected:
        for connection in (actual, expected):
            connection.execute(SCHEMA)
        yield actual, expected
        expected.execute("ROLLBACK")


def list_created_types(connection, query):
    connection.execute(f"CREATE TABLE target AS {query}")
    types = connection.execute("SELECT format_type(atttypid, NULL) FROM pg_attribute WHERE "
                               "attrelid = 'target'::regclass AND attnum > 0 ORDER BY attnum")
    connection.execute("DROP TABLE target")
    return types.fetchall()


def list_origins(connection, query):
    result = connection.execute(query).pgresult
    return [connection.execute("SELECT %s::oid::regclass::text, %s::integer",
                               [result.ftable(index), result.ftablecol(index)]).fetchone()
            for index in range(result.nfields)]


def test_create_table_as_keeps_domains(connections):
    actual, expected = connections
    for query in QUERIES:
        assert list_created_types(actual, query) == list_created_types(expected, query), query


def test_created_table_enforces_domains(connections):
    for connection in connections:
        assert_script_results(connection, """
CREATE TABLE target AS TABLE source
INSERT INTO target (id) VALUES (2) RETURNING quantity, name
-- expected: 1 | none
SAVEPOINT start
INSERT INTO target VALUES (3, -1)
-- expected: ERROR 23514
ROLLBACK TO start
INSERT INTO target VALUES (3, NULL)
-- expected: ERROR 23502
""")


def test_row_description_has_origins(connections):
    actual, expected = connections
    for query in [*QUERIES, "UPDATE source SET id = 2 RETURNING name, id + 1",
                  "INSERT INTO source VALUES (3) RETURNING *"]:
        assert list_origins(actual, query) == list_origins(expected, query), query


def test_create_table_as_keeps_domains_of_grouping_sets_and_results(connections):
    for connection in connections:
        connection.execute("""
            CREATE DOMAIN note AS text DEFAULT 'none';
            CREATE FUNCTION get_note(n note) RETURNS note RETURN n;
            CREATE FUNCTION list_quantities() RETURNS SETOF quantities
              LANGUAGE sql AS 'TABLE quantities'""")
    actual, expected = connections
    for query in [
            "SELECT name, quantity, id FROM source GROUP BY ROLLUP (name, quantity), CUBE (id)",
            "SELECT quantity::integer, name::text FROM source GROUP BY ROLLUP (quantity, name)",
            "SELECT get_note('a') AS a, 'b'::note AS b, get_note('c')::text AS c",
            "SELECT * FROM list_quantities()",
            "SELECT int4(quantity), id::text::note, (SELECT quantity::integer) FROM source"]:
        assert list_created_types(actual, query) == list_created_types(expected, query), query


def test_column_with_missing_values_refuses_new_nulls(connections):
    statements = {
        "INSERT INTO report VALUES (3, NULL)": "ERROR 23502",
        "INSERT INTO report VALUES (3, 1), (4, nullif(1, 1))": "ERROR 23502",
        "INSERT INTO report SELECT id, quantity::integer FROM report": "ERROR 23502",
        "UPDATE report SET quantity = NULL": "ERROR 23502",
        "UPDATE report SET quantity = quantity + 1": "ERROR 23502",
        "INSERT INTO report VALUES (3, 0)": "ERROR 23514",
        "INSERT INTO report VALUES (3, 1), (4, DEFAULT)": "INSERT 0 2",
        "INSERT INTO report TABLE report": "INSERT 0 2",
        "UPDATE report SET id = id + 1, quantity = quantity": "UPDATE 2",
        "UPDATE report SET quantity = 7": "UPDATE 2",
        "UPDATE report SET quantity = quantity + 1 WHERE id = 1": "UPDATE 1",
    }
    for connection in connections:
        connection.execute("CREATE TABLE report AS SELECT id, quantity FROM generate_series(1, 2) "
                           "id LEFT JOIN source USING (id); SAVEPOINT start")
        assert_script_results(connection, "".join(
            f"{statement}\n-- expected: {expected}\nROLLBACK TO start\n"
            for statement, expected in statements.items()))
        with (pytest.raises(psycopg.errors.NotNullViolation),
              connection.cursor().copy("COPY report FROM STDIN") as copy):
            copy.write_row((3, None))


def test_created_table_accepts_values_that_are_outside_the_domain(connections):
    for connection in connections:
        assert_script_results(connection, """
CREATE TABLE report AS SELECT quantity FROM generate_series(1, 2) id LEFT JOIN source USING (id)
CREATE TABLE report_copy AS TABLE report
CREATE TABLE earlier AS SELECT lag(quantity, 1, -5) OVER () AS quantity FROM source
SELECT count(*), (TABLE earlier) FROM report_copy
-- expected: 2 | -5
""")
