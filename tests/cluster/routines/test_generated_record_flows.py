"""Compares seeded routines that reuse records on every kind of control path with PostgreSQL."""

import random

import pytest

from comparison import force_late_binding
from support import format_result

QUERIES = ["SELECT n AS id", "SELECT n * 1.5 AS id", "SELECT 'x' AS label, n AS id",
           "SELECT 6 / (n % 3) AS ratio", "SELECT true AS flag WHERE n % 2 = 0"]


def generate_statements(generator, depth):
    return " ".join("n := n + 1; " + generate_statement(generator, depth)
                    for _ in range(generator.randint(1, 3)))


def generate_statement(generator, depth):
    record, other = generator.sample("ab", 2)
    query = generator.choice(QUERIES)
    condition = f"n % {generator.randint(2, 4)} = 0"
    if depth == 0 or generator.random() < 0.4:
        return generator.choice([
            f"{query.replace('SELECT', f'SELECT INTO {record}')};", f"{record} := {other};",
            f"RETURN NEXT to_jsonb({record});", f"RETURN NEXT to_jsonb({other});",
            f"EXIT level{generator.randint(depth, 3)} WHEN {condition};"])
    first, second = (f"<<level{depth - 1}>> BEGIN {generate_statements(generator, depth - 1)} END;"
                     for _ in range(2))
    return generator.choice([
        f"IF {condition} THEN {first} ELSE {second} END IF;",
        f"IF {record} IS NULL THEN {first} ELSIF to_jsonb({other}) ? 'id' THEN {second} END IF;",
        f"FOR k IN 1..3 LOOP {first} CONTINUE WHEN {condition}; {second} END LOOP;",
        f"FOR {record} IN {query} LOOP {first} END LOOP;",
        f"BEGIN {first} EXCEPTION WHEN division_by_zero THEN {second} END;"])


@pytest.mark.parametrize("binds_late", [False, True])
def test_generated_flows_have_the_results_of_postgresql(start_cluster, postgresql, binds_late):
    connections = [start_cluster().connect(), postgresql.connect()]
    for seed in range(300):
        script = f"""BEGIN; CREATE FUNCTION list_flow() RETURNS SETOF jsonb LANGUAGE plpgsql AS $$
            DECLARE a record; b record; n integer := 0; BEGIN
              <<level3>> BEGIN {generate_statements(random.Random(seed), 3)}
              EXCEPTION WHEN division_by_zero THEN NULL; END;
              RETURN NEXT jsonb_build_array(to_jsonb(a), to_jsonb(b)); END $$;
            SELECT list_flow()"""
        script = force_late_binding(script) if binds_late else script
        results = []
        for server in connections:
            results.append(format_result(server.pgconn.exec_(script.encode())))
            server.execute("ROLLBACK")
        assert results[0] == results[1] and not results[1].startswith("ERROR"), script


def test_paths_that_leave_add_no_variants(start_cluster):
    def assign_records(column):
        return " ".join(f"SELECT 1 AS id, 0 AS {column} INTO {name};" for name in "abc")

    body = "".join(f"""
        BEGIN {assign_records(f"first{index}")} EXCEPTION WHEN OTHERS THEN RETURN -1; END;
        IF total < 0 THEN {assign_records(f"second{index}")} RAISE 'negative'; END IF;
        SELECT total + a.id + b.id + c.id INTO total;""" for index in range(20))
    connection = start_cluster().connect()
    connection.execute(f"""CREATE FUNCTION add_ids() RETURNS integer LANGUAGE plpgsql AS $$
        DECLARE a record; b record; c record; total int := 0; BEGIN {body} RETURN total; END $$""")
    assert connection.execute("SELECT add_ids()").fetchone() == (60,)
