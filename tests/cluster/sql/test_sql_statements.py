"""Runs the same statements on Interlock and PostgreSQL, and compares what the client receives."""
import pytest

from comparison import SCRIPT_DIRECTORY, describe_result, read_statements


@pytest.mark.parametrize("is_cache_warm", [False, True], ids=["cold", "warm"])
@pytest.mark.parametrize("is_simple", [True, False], ids=["simple", "extended"])
@pytest.mark.parametrize("name", ["select", "join", "write", "ddl", "routine", "routine_binding",
                                  "array", "literal", "query", "evaluation", "plpgsql",
                                  "plpgsql_state", "plpgsql_layouts", "plpgsql_loop_cursor",
                                  "plpgsql_values", "volatility"])
def test_script_has_the_results_of_postgresql(comparison, name, is_simple, is_cache_warm):
    comparison.run_script(f"{name}.sql", is_simple, is_cache_warm)
    comparison.assert_no_differences()


@pytest.mark.parametrize("is_simple", [True, False], ids=["simple", "extended"])
@pytest.mark.parametrize("name", ["repeated_source", "scalar_edge",
                                  "savepoint", "cursor", "sequence", "foreign_key", "global_key",
                                  "schema_object", "stored_names", "trigger", "null_record",
                                  "row_count", "polymorphic_type", "write_completion",
                                  "row_by_row", "inlined_trigger", "statement_end", "unreached",
                                  "row_type", "generated_name", "unfetched", "exclusion",
                                  "extension", "temporary", "temporary_literals", "citext",
                                  "dynamic_sql", "statement_trigger", "overload", "table_copy"])
def test_session_script_has_the_results_of_postgresql(comparison, name, is_simple):
    comparison.run_script(f"{name}.sql", is_simple)
    comparison.assert_no_differences()


@pytest.mark.parametrize("is_simple", [True, False], ids=["simple", "extended"])
@pytest.mark.parametrize("name", ["routine_schema_change", "object_literal", "upsert_order"])
def test_database_script_has_the_results_of_postgresql(database_comparison, name, is_simple):
    database_comparison.run_script(f"{name}.sql", is_simple)
    database_comparison.assert_no_differences()


@pytest.mark.parametrize("name", ["plpgsql", "plpgsql_state", "plpgsql_layouts", "plpgsql_values",
                                  "null_record", "row_count", "row_type", "statement_end"])
def test_late_routines_have_the_results_of_postgresql(comparison, name):
    comparison.binds_late = True
    comparison.run_script(f"{name}.sql")
    comparison.assert_no_differences()


@pytest.mark.parametrize("statement", [
    "SELECT * FROM slots WHERE site = $1 AND id IN ($2, $3) AND route LIKE $4 LIMIT $5 OFFSET $6",
    "SELECT * FROM slots WHERE id = ANY($1) AND route <> ALL($2) AND $3 = ANY($4::bigint[])",
    "SELECT * FROM slots WHERE $1::integer[] IS NULL OR site = ANY($1)",
    "SELECT $1, $2::numeric(5,2), $3 + 1, $4 || 'a', coalesce($5, 1.5), NOT $6",
    "SELECT * FROM slots WHERE departs_at BETWEEN $1 AND $1 + interval '1 day' AND price > $2",
    "SELECT * FROM slots WHERE (site, id) > ($1, $2) AND CASE WHEN $3 THEN route ELSE $4 END = $5",
    "INSERT INTO slots VALUES ($1, $2, $3, $4, $5, $6) RETURNING id, price",
    "INSERT INTO slots (site, id, route) SELECT $1, n, $2 FROM generate_series(1, $3) n",
    "UPDATE slots SET available = available - $1, route = $2 WHERE site = $3 AND available >= $1",
    "DELETE FROM slots WHERE id IN (SELECT slot_id FROM bookings WHERE customer_id = $1) OR $2",
    "SELECT route, count(*) FROM slots GROUP BY 1 HAVING sum(available) > $1",
])
def test_parameter_types_are_inferred_as_in_postgresql(comparison, statement):
    descriptions = []
    for connection in (comparison.actual, comparison.expected):
        assert connection.prepare(b"", statement.encode()).error_message == b""
        result = connection.describe_prepared(b"")
        descriptions.append(([result.param_type(index) for index in range(result.nparams)],
                             [(result.fname(index), result.ftype(index), result.fmod(index))
                              for index in range(result.nfields)]))
    assert descriptions[0] == descriptions[1]


def test_defaults_of_many_rows_are_each_evaluated(comparison):
    rows = ", ".join(f"({index % 3 + 1}, {index})" for index in range(1200))
    for statement in (
            "CREATE SEQUENCE tickets",
            "CREATE TABLE orders (site integer, id integer, ticket bigint DEFAULT 10 * "
            "nextval('tickets'), owner name DEFAULT current_user, "
            "PRIMARY KEY (site, id)) /*PLACEMENT*/",
            f"INSERT INTO orders VALUES {rows} RETURNING ticket, owner = current_user AS is_own",
            "SELECT count(DISTINCT ticket) FROM orders",
            "DROP TABLE orders; DROP SEQUENCE tickets"):
        assert len(comparison.run(statement)) == 3
    comparison.assert_no_differences()


def test_upsert_by_expression_after_writing_with_query_finds_its_row(comparison):
    results = [comparison.actual.exec_(statement.encode()) for statement in (
        "CREATE TABLE labels (id integer PRIMARY KEY, name text)",
        "CREATE UNIQUE INDEX ON labels (lower(name))",
        "WITH added AS (INSERT INTO labels VALUES (1, 'a') RETURNING id) INSERT INTO labels "
        "SELECT id + 1, 'A' FROM added ON CONFLICT (lower(name)) DO UPDATE SET id = 3",
        "DROP TABLE labels")]
    assert [bool(result.error_message) for result in results] == [False, False, True, False]
    assert describe_result(results[2], False)[0] == b"21000"


def test_unsupported_constructs_are_refused_by_name(comparison):
    for line in read_statements(SCRIPT_DIRECTORY / "unsupported.sql"):
        statement, construct = line.split(" => ")
        result = comparison.actual.exec_(statement.encode())
        assert describe_result(result, False)[0] == b"0A000", (statement, result.error_message)
        assert construct in result.error_message.decode(), statement
