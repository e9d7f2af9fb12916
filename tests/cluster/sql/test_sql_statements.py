"""Runs the same statements on Interlock and PostgreSQL, and compares what the client receives."""
import os
import random
import re

import pytest

import query_generator
import routine_generator
import schema_generator
import trigger_generator
from comparison import SCRIPT_DIRECTORY, Comparison, describe_result, read_statements
from local_cluster import wait_until
from servers import run_postgresql


@pytest.fixture
def comparison(start_cluster, table_name):
    """Two new servers with the tables of schema.sql. Shared ones would serialize this long file."""
    cluster = start_cluster(3, rtt_ms="1:2", uses_driver_defaults=True)
    with (run_postgresql() as postgresql,
          postgresql.connect(options=f"-c search_path={table_name}") as expected):
        postgresql.execute(f"CREATE SCHEMA {table_name}")
        result = Comparison(cluster.connect(), expected)
        result.run_script("schema.sql")
        yield result


@pytest.mark.parametrize("is_cache_warm", [False, True], ids=["cold", "warm"])
@pytest.mark.parametrize("is_simple", [True, False], ids=["simple", "extended"])
@pytest.mark.parametrize("name", ["select", "join", "write", "ddl", "routine", "routine_binding",
                                  "array", "literal", "query", "evaluation", "plpgsql",
                                  "plpgsql_state", "plpgsql_layouts", "plpgsql_values",
                                  "volatility"])
def test_script_has_the_results_of_postgresql(comparison, name, is_simple, is_cache_warm):
    comparison.run_script(f"{name}.sql", is_simple, is_cache_warm)
    comparison.assert_no_differences()


@pytest.mark.parametrize("is_simple", [True, False], ids=["simple", "extended"])
@pytest.mark.parametrize("name", ["repeated_source", "scalar_edge",
                                  "savepoint", "cursor", "sequence", "foreign_key", "global_key",
                                  "schema_object", "stored_names", "trigger", "null_record",
                                  "row_count", "polymorphic_type", "write_completion",
                                  "row_by_row", "inlined_trigger", "statement_end", "unreached",
                                  "row_type", "generated_name", "unfetched"])
def test_session_script_has_the_results_of_postgresql(comparison, name, is_simple):
    comparison.run_script(f"{name}.sql", is_simple)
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


def draw_condition(generator, prefixes, depth=0):
    """Returns a condition on the columns of the table `keys`, biased to those that choose keys."""
    def draw_column():
        return generator.choice(prefixes) + generator.choice(["site", *"aabbcd"])

    def draw_value():
        return generator.choice(["NULL", "-1", "2.0", "2.5", *map(str, [0, 1, 2, 3, 4, 5] * 4)])

    def draw_pair():
        return f"({draw_value()}, {draw_value()})"

    kind = generator.randrange(11 if depth < 2 else 7)
    operator = generator.choice(["=", "=", "=", "<", "<=", ">", ">=", "<>"])
    if kind >= 7:
        operands = [draw_condition(generator, prefixes, depth + 1)
                    for _ in range(generator.randint(2, 3))]
        return "(" + (" OR " if kind == 7 else " AND ").join(operands) + ")"
    return [
        f"{draw_column()} {operator} {draw_value()}",
        f"{draw_value()} {operator} {draw_column()}",
        f"{draw_column()} {generator.choice(['IN', 'IN', 'NOT IN'])} {draw_pair()}",
        f"{draw_column()} BETWEEN {draw_value()} AND {draw_value()}",
        f"({draw_column()}, {draw_column()}) {operator} {draw_pair()}",
        f"({draw_column()}, {draw_column()}) IN ({draw_pair()}, {draw_pair()})",
        generator.choice([f"{draw_column()} IS NULL", f"{draw_column()} = {draw_column()}"]),
    ][kind]


def draw_statement(generator):
    condition = draw_condition(generator, [""])
    direction = generator.choice(["", " DESC", " DESC NULLS LAST", " NULLS FIRST"])
    order = generator.choice([["site", "a", "b"], ["a", "b"], ["b"], ["c"], ["c", "d"], ["d"]])
    join_keys = " AND ".join(f"x.{generator.choice('abcd')} = y.{column}"
                             for column in generator.sample(["site", "a", "b", "c", "d"], 2))
    return generator.choice([
        f"SELECT * FROM keys WHERE {condition}",
        f"SELECT {', '.join(order)} FROM keys WHERE {condition} "
        f"ORDER BY {', '.join(column + direction for column in order)} LIMIT 4 OFFSET 1",
        f"SELECT c, count(d), sum(b), max(a) FROM keys WHERE {condition} GROUP BY c",
        f"SELECT x.a, x.c, y.b FROM keys x {generator.choice(['JOIN', 'LEFT JOIN'])} keys y "
        f"ON {join_keys} AND {draw_condition(generator, ['x.', 'y.'], 2)} "
        f"WHERE {draw_condition(generator, ['x.', 'y.'], 1)}",
        f"SELECT * FROM keys WHERE a {generator.choice(['IN', 'NOT IN'])} "
        f"(SELECT c FROM keys WHERE {condition})",
        f"SELECT * FROM keys x WHERE {condition} AND {generator.choice(['', 'NOT'])} EXISTS "
        f"(SELECT FROM keys y WHERE {join_keys} AND {draw_condition(generator, ['x.', 'y.'], 2)})",
        f"UPDATE keys SET c = (c + a) % 6, d = (d + 1) % 6 WHERE {condition} RETURNING *",
    ])


@pytest.mark.parametrize("placement", ["/*PLACEMENT*/", ""], ids=["partitioned", "one_site"])
def test_random_statements_have_the_results_of_postgresql(comparison, placement):
    comparison.run("CREATE TABLE keys (site integer, a smallint, b bigint, c integer, d integer, "
                   f"PRIMARY KEY (site, a, b)) {placement}")
    comparison.run("CREATE INDEX ON keys (c, d); CREATE INDEX ON keys (d, site); "
                   "CREATE UNIQUE INDEX ON keys (b, site, a)")
    comparison.run("INSERT INTO keys SELECT n % 3 + 1, n / 3 % 5, n / 15, nullif(n % 7, 6), "
                   "nullif(n % 4, 0) FROM generate_series(0, 89) n WHERE n % 11 <> 0")
    generator = random.Random(1)
    results = []
    for _ in range(1500):
        statement = draw_statement(generator)
        results.append(comparison.run(statement, is_simple=True))
        comparison.run(statement, is_simple=False)
    comparison.assert_no_differences()
    assert sum(len(result) == 3 and bool(result[2]) for result in results) > 600


def test_generated_statements_have_the_results_of_postgresql(comparison):
    """For a long run, set INTERLOCK_GENERATOR_COUNT and INTERLOCK_GENERATOR_SEED."""
    count = int(os.environ.get("INTERLOCK_GENERATOR_COUNT", 1000))
    generator = query_generator.QueryGenerator(int(os.environ.get("INTERLOCK_GENERATOR_SEED", 1)))
    # PostgreSQL would compile the plans that it overestimates, which takes seconds.
    comparison.expected.exec_(b"SET jit = off")
    for statement in query_generator.SCHEMA:
        comparison.run(statement)
    results = [comparison.run(statement, is_simple=index % 2 == 0)
               for index in range(count) for statement in generator.draw_statements()]
    for statement in query_generator.CLEANUP:
        comparison.run(statement)
    comparison.assert_no_differences()
    assert sum(len(result) == 3 and bool(result[2]) for result in results) > count / 2


def mirror_table(comparison, name):
    comparison.actual.exec_(f"ALTER TABLE {name} SET (mirrored = true)".encode())
    query = b"SELECT bool_and(is_ready) FROM interlock_mirrors"
    wait_until(lambda: comparison.actual.exec_(query).get_value(0, 0) == b"t")


@pytest.mark.parametrize("is_mirrored", [False, True], ids=["locks", "mirrors"])
def test_generated_routines_have_the_results_of_postgresql(comparison, is_mirrored):
    """For a long run, set INTERLOCK_GENERATOR_COUNT and INTERLOCK_GENERATOR_SEED."""
    count = int(os.environ.get("INTERLOCK_GENERATOR_COUNT", 100))
    generator = routine_generator.RoutineGenerator(
        int(os.environ.get("INTERLOCK_GENERATOR_SEED", 1)) + is_mirrored)
    for statement in routine_generator.SCHEMA:
        comparison.run(statement)
    if is_mirrored:
        mirror_table(comparison, "stock")
    success_count = 0
    for _ in range(count):
        statements = generator.draw_function_and_calls()
        for statement in statements:
            is_success = len(comparison.run(statement)) == 3
            success_count += is_success and statement.startswith("SELECT generated")
        if comparison.differences:
            comparison.differences.append(";\n".join(statements))
            break
    for statement in routine_generator.CLEANUP:
        comparison.run(statement)
    comparison.assert_no_differences()
    assert success_count > count


@pytest.mark.parametrize("is_mirrored", [False, True], ids=["locks", "mirrors"])
def test_generated_triggers_have_the_results_of_postgresql(comparison, is_mirrored):
    """For a long run, set INTERLOCK_GENERATOR_COUNT and INTERLOCK_GENERATOR_SEED."""
    count = int(os.environ.get("INTERLOCK_GENERATOR_COUNT", 40))
    generator = trigger_generator.TriggerGenerator(
        int(os.environ.get("INTERLOCK_GENERATOR_SEED", 1)) + is_mirrored)
    for statement in trigger_generator.SCHEMA:
        comparison.run(statement)
    if is_mirrored:
        mirror_table(comparison, "parts")
    comparison.unordered_error_class = b"23"
    write_count = 0
    for index in range(count):
        statements = generator.draw_triggers_and_writes()
        for statement in statements:
            result = comparison.run(statement, is_simple=index % 2 == 0)
            write_count += len(result) == 3 and bool(re.fullmatch(rb"[IUD].* [1-9]", result[0]))
        if comparison.differences:
            comparison.differences.append(";\n".join(statements))
            break
    comparison.assert_no_differences()
    assert write_count > 3 * count


def test_generated_schemas_have_the_results_of_postgresql(comparison):
    """For a long run, set INTERLOCK_GENERATOR_COUNT and INTERLOCK_GENERATOR_SEED."""
    count = int(os.environ.get("INTERLOCK_GENERATOR_COUNT", 12))
    generator = schema_generator.SchemaGenerator(int(os.environ.get("INTERLOCK_GENERATOR_SEED", 1)))
    comparison.unordered_error_class = b"23"
    comparison.tolerated_errors = (b"0A000 ON CONFLICT DO UPDATE with an AFTER trigger",)
    write_count = 0
    for index in range(count):
        statements = generator.draw_schema()
        for _ in range(50):
            statements += generator.draw_transaction()
            statements += [f"SELECT * FROM {table}" for table in schema_generator.TABLES]
        for statement in statements + schema_generator.CLEANUP:
            result = comparison.run(statement, is_simple=index % 2 == 0)
            write_count += len(result) == 3 and bool(re.fullmatch(rb"[IUD].* [1-9]", result[0]))
        comparison.assert_no_differences()
    assert write_count > 5 * count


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
