"""Compares the statements of write_generator.py, and the tables after them, with PostgreSQL.

For a long run, set INTERLOCK_GENERATOR_COUNT, the number of schemas, and INTERLOCK_GENERATOR_SEED,
the seed of the first. A failure names its schema's seed, which repeats it with a count of 1.
"""
import collections
import os

import psycopg
import pytest

import write_generator
from comparison import Comparison
from exclusion_generator import ExclusionGenerator
from listener import Listener
from local_cluster import wait_until
from notification_generator import NotificationGenerator

TRANSACTIONS_PER_SCHEMA = 20


def copy_rows(connection, statement):
    """Returns a result in the form of describe_result(), with only the class of an error."""
    command, data = statement.split("\n", 1)
    try:
        with connection.cursor() as cursor:
            with cursor.copy(command) as copy:
                copy.write(data)
            return f"COPY {cursor.rowcount}".encode(), [], []
    except psycopg.DatabaseError as error:
        return error.sqlstate[:2].encode(), None


class WriteComparison(Comparison):
    """Also runs COPY, and keeps the statements that lead to the first difference."""

    def __init__(self, actual, expected, is_simple, outcome_counts):
        super().__init__(actual, expected)
        self.connections = actual, expected
        self.is_simple = is_simple
        self.outcome_counts = outcome_counts
        self.script = []
        self.tolerated_errors = (b"0A000 a second write of a table beside its statement trigger",
                                 b"0A000 a BEFORE statement trigger")

    def is_unordered_error(self, result):
        return len(result) == 2 and (result[0] or b"").startswith((b"21", b"23"))

    def run_statements(self, statements):
        for statement in statements:
            if self.differences:
                return
            self.script.append(statement)
            if statement.startswith("COPY"):
                actual, expected = (copy_rows(connection, statement)
                                    for connection in self.connections)
                if actual != expected:
                    self.differences.append(f"{statement}  {actual=}\n  {expected=}")
            else:
                expected = self.run(statement, self.is_simple)
            if not expected[0].endswith(b" 0"):
                self.outcome_counts[expected[0].split()[0].decode()] += 1

    def run_queries(self, queries):
        for query in queries:
            if not self.differences:
                assert len(self.run(query)) == 3, query


def compare_notifications(comparison, listeners):
    actual, expected = (sorted(listener.take_payloads(connection))
                        for listener, connection in zip(listeners, comparison.connections))
    comparison.outcome_counts["notification"] += len(expected)
    if actual != expected:
        comparison.differences.append(f"notifications\n  {actual=}\n  {expected=}")


def compare_schema(comparison, generator, listeners):
    comparison.run_statements(generator.draw_schema())
    query = "SELECT coalesce(bool_and(is_ready), true) FROM interlock_mirrors"
    wait_until(lambda: comparison.connections[0].execute(query).fetchone()[0])
    for index in range(1, TRANSACTIONS_PER_SCHEMA + 1):
        comparison.run_statements(generator.draw_transaction())
        comparison.run_queries(write_generator.list_content_queries())
        if listeners and not comparison.differences:
            compare_notifications(comparison, listeners)
        if index % 10 == 0:
            comparison.run_queries(write_generator.list_lookup_queries())
    comparison.run_statements(generator.list_refill_statements())


@pytest.mark.parametrize("is_mirrored", [False, True], ids=["locks", "mirrors"])
def test_generated_writes_have_the_results_of_postgresql(start_cluster, postgresql, is_mirrored):
    compare_schemas(start_cluster, postgresql, write_generator.WriteGenerator, is_mirrored, 6)


@pytest.mark.parametrize("is_mirrored", [False, True], ids=["locks", "mirrors"])
def test_generated_writes_under_exclusion_constraints(start_cluster, postgresql, is_mirrored):
    outcome_counts = compare_schemas(start_cluster, postgresql, ExclusionGenerator, is_mirrored, 3)
    assert outcome_counts["23P01"] > 0


@pytest.mark.parametrize("is_mirrored", [False, True], ids=["locks", "mirrors"])
def test_generated_notifications(start_cluster, postgresql, is_mirrored):
    outcome_counts = compare_schemas(start_cluster, postgresql, NotificationGenerator, is_mirrored,
                                     2)
    assert outcome_counts["notification"] > 10


def compare_schemas(start_cluster, postgresql, generator_class, is_mirrored, default_count):
    schema_count = int(os.environ.get("INTERLOCK_GENERATOR_COUNT", default_count))
    first_seed = int(os.environ.get("INTERLOCK_GENERATOR_SEED", 1 + 1000 * is_mirrored))
    cluster = start_cluster(3, rtt_ms="1:2", uses_driver_defaults=True)
    outcome_counts = collections.Counter()  # By command tag or SQLSTATE.
    failures = []
    listeners = [Listener(server.connect(), "events") for server in (cluster, postgresql)
                 if generator_class is NotificationGenerator]
    for seed in range(first_seed, first_seed + schema_count):
        with cluster.connect(seed % 3 + 1) as actual, postgresql.connect() as expected:
            expected.execute("SET jit = off")
            comparison = WriteComparison(actual, expected, seed % 2 == 0, outcome_counts)
            compare_schema(comparison, generator_class(seed, is_mirrored), listeners)
            for connection in (actual, expected):
                connection.rollback()
        for server in (cluster, postgresql):
            server.execute(write_generator.CLEANUP)
        if comparison.differences:
            print(f"-- {seed=}", *comparison.script, "", sep=";\n")
            failures.append(f"{seed=}: {comparison.differences[0]}")
    print(outcome_counts)
    if failures:
        pytest.fail("\n".join(failures), pytrace=False)
    assert sum(outcome_counts[event] for event in write_generator.EVENTS) > 6 * schema_count
    return outcome_counts
