"""Compares generated statements, routines, triggers and schemas with PostgreSQL."""
import os
import random
import re

import pytest

import query_generator
import routine_generator
import schema_generator
import trigger_generator
from local_cluster import wait_until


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
@pytest.mark.parametrize("uses_execute", [False, True], ids=["static", "dynamic"])
def test_generated_routines_have_the_results_of_postgresql(comparison, is_mirrored, uses_execute):
    """For a long run, set INTERLOCK_GENERATOR_COUNT and INTERLOCK_GENERATOR_SEED."""
    count = int(os.environ.get("INTERLOCK_GENERATOR_COUNT", 100))
    generator = routine_generator.RoutineGenerator(
        int(os.environ.get("INTERLOCK_GENERATOR_SEED", 1)) + is_mirrored, uses_execute)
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


def test_generated_temporary_tables_have_the_results_of_postgresql(comparison):
    """For a long run, set INTERLOCK_GENERATOR_COUNT and INTERLOCK_GENERATOR_SEED."""
    count = int(os.environ.get("INTERLOCK_GENERATOR_COUNT", 6))
    seed = int(os.environ.get("INTERLOCK_GENERATOR_SEED", 1))
    comparison.unordered_error_class = b"23"
    comparison.tolerated_errors = (b"0A000 ON CONFLICT DO UPDATE with a BEFORE UPDATE trigger",)
    write_count = 0
    for index in range(count):
        generator = schema_generator.SchemaGenerator(seed * count + index, index % 3 == 0)
        statements = generator.draw_schema()
        for _ in range(25):
            copy = generator.draw_temporary_copy()
            statements += generator.choose(
                copy, ["BEGIN", *copy, generator.choose("COMMIT", "ROLLBACK"), copy[-1]],
                ["BEGIN", "SAVEPOINT point", *copy, "ROLLBACK TO point", *copy, "COMMIT"],
                ["BEGIN", *(generator.draw_migration() for _ in range(3)), *copy, "COMMIT"])
            statements += generator.draw_transaction()
            statements += [f"SELECT * FROM {table}" for table in schema_generator.TABLES]
        for statement in statements + schema_generator.CLEANUP + ["DISCARD TEMP"]:
            result = comparison.run(statement, is_simple=index % 2 == 0)
            write_count += len(result) == 3 and bool(re.fullmatch(rb"[IUD].* [1-9]", result[0]))
        comparison.assert_no_differences()
    assert write_count > 5 * count


def test_generated_citext_and_bit_columns_have_the_results_of_postgresql(comparison):
    """For a long run, set INTERLOCK_GENERATOR_COUNT and INTERLOCK_GENERATOR_SEED."""
    count = int(os.environ.get("INTERLOCK_GENERATOR_COUNT", 5))
    generator = schema_generator.SchemaGenerator(
        int(os.environ.get("INTERLOCK_GENERATOR_SEED", 1)), note_type="citext")
    comparison.unordered_error_class = b"23"
    comparison.tolerated_errors = (b"0A000 ON CONFLICT DO UPDATE with a BEFORE UPDATE trigger",)
    comparison.run("CREATE EXTENSION citext")
    row_count = 0
    for index in range(count):
        statements = generator.draw_schema() + [
            f"ALTER TABLE {table} ADD flags bit(4) DEFAULT B'0110'"
            for table in schema_generator.TABLES]
        for _ in range(30):
            statements += generator.draw_transaction()
            statements += [generator.draw_typed_statement() for _ in range(3)]
        for statement in statements + schema_generator.CLEANUP:
            result = comparison.run(statement, is_simple=index % 2 == 0)
            row_count += len(result) == 3 and len(result[2])
    comparison.run("DROP EXTENSION citext")
    comparison.assert_no_differences()
    assert row_count > 50 * count


def test_generated_schemas_have_the_results_of_postgresql(comparison):
    """For a long run, set INTERLOCK_GENERATOR_COUNT and INTERLOCK_GENERATOR_SEED."""
    count = int(os.environ.get("INTERLOCK_GENERATOR_COUNT", 12))
    generator = schema_generator.SchemaGenerator(int(os.environ.get("INTERLOCK_GENERATOR_SEED", 1)))
    comparison.unordered_error_class = b"23"
    comparison.tolerated_errors = (b"0A000 ON CONFLICT DO UPDATE with a BEFORE UPDATE trigger",)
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
