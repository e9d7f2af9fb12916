"""Compares range types and OVERLAPS with PostgreSQL."""
import pytest
from psycopg import pq

from expression_comparison import assert_same_results, expand, run_query

BRACKETS = ("[)", "[]", "(]", "()")
BOUNDS = {
    "int4range": ("-1", "3", "4", "2147483647"),
    "int8range": ("-9223372036854775808", "3", "4", "9223372036854775807"),
    "numrange": ("-Infinity", "1.0", "1.00", "2.5", "NaN"),
    "daterange": ("-infinity", "2027-01-01", "2027-01-02", "infinity"),
    "tsrange": ("0100-01-01 BC", "2027-01-01 10:00", "2027-01-01 10:00:00.5", "infinity"),
    "tstzrange": ("-infinity", "2027-01-01 10:00+02", "2027-01-01 08:00+00", "2027-07-01"),
}
OPERATORS = ("=", "<", "&&", "@>", "<@", "<<", ">>", "&<", "&>", "-|-", "+", "*", "-")


def list_literals(bounds):
    return ["empty", *(f"{brackets[0]}{lower},{upper}{brackets[1]}" for brackets in BRACKETS
                       for lower in ("", *bounds) for upper in ("", *bounds))]


@pytest.mark.parametrize("type_name", BOUNDS)
def test_values_and_functions(connections, type_name):
    for connection in connections:
        connection.execute("SET TimeZone = 'Europe/Berlin'")
    assert_same_results(connections, expand(
        "SELECT r, r::text, ARRAY[r, NULL], to_jsonb(r), lower(r), upper(r), isempty(r), "
        "lower_inc(r), upper_inc(r), lower_inf(r), upper_inf(r), r @> lower(r), upper(r) <@ r, "
        f"{type_name}(lower(r), upper(r), '(]') FROM (SELECT '{{}}'::{type_name}) t (r)",
        list_literals(BOUNDS[type_name])))


@pytest.mark.parametrize("type_name, bounds", [
    ("int4range", ("1", "2", "4")), ("numrange", ("1", "1.0", "2.5")),
    ("daterange", ("2027-01-01", "2027-01-02", "infinity"))])
def test_operators_and_order(connections, table_name, type_name, bounds):
    literals = [literal for literal in list_literals(bounds) if not isinstance(
        run_query(connections[1], f"SELECT '{literal}'::{type_name}"), str)]
    rows = ", ".join(f"({index}, '{literal}')" for index, literal in enumerate(literals))
    for connection in connections:
        connection.execute(f"CREATE TABLE {table_name} (id integer PRIMARY KEY, r {type_name}); "
                           f"CREATE INDEX ON {table_name} (r DESC); "
                           f"INSERT INTO {table_name} VALUES {rows}")
    pairs = f"FROM {table_name} a, {table_name} b"
    assert_same_results(connections, [
        *expand(f"SELECT a.r {{}} b.r {pairs} ORDER BY a.id, b.id", OPERATORS),
        f"SELECT range_merge(a.r, b.r) {pairs} ORDER BY a.id, b.id",
        f"SELECT a.r + b.r {pairs} WHERE a.r && b.r OR a.r -|- b.r ORDER BY a.id, b.id",
        f"SELECT a.r - b.r {pairs} WHERE a.r &< b.r OR a.r &> b.r ORDER BY a.id, b.id",
        f"SELECT array_agg(r ORDER BY r, id), count(DISTINCT r) FROM {table_name}",
        f"SELECT unnest(ARRAY[[r], [r]]) FROM {table_name} ORDER BY id",
        f"SELECT min(id), count(*) FROM {table_name} GROUP BY r ORDER BY 1",
        f"SELECT max(r) FROM {table_name}",
        *expand(f"SELECT id, r FROM {table_name} WHERE r {{}} '{{}}' ORDER BY id",
                ("=", ">", "&&"), literals[::5]),
        f"SELECT id FROM {table_name} WHERE r = ANY ('{{empty,\"(,)\"}}') ORDER BY id"])


def test_syntax_and_resolution(connections):
    assert_same_results(connections, [
        *expand("SELECT '{}'::int4range", (
            "", " EMPTY ", "emptyx", " [ 1 , 2 ) ", "[1,2) x", "1,2", "[1", "[1,2", "[1,2,3)",
            '["1","2")', '["",2)', "[ ,2)", '[1\\0,"2""")', '["1,2)', "[1\\", "[a,b)", "[1]2,3)")),
        *expand("SELECT int4range({})", (
            "1, 2", "NULL, NULL", "2, 1", "1, 2, NULL", "1, 2, '['", "1, 2, 'x]'", "'1', '2', '()'",
            "1::bigint, 2", "1.5, 2", "1::smallint, 3, '[]'", "'[1,2]'")),
        "SELECT tstzrange('2027-01-01', '2027-01-03') && tstzrange('2027-01-02', '2027-01-04')",
        "SELECT tstzrange(date '2027-01-01', timestamp '2027-01-02'), numrange(1, 2.50, '(]')",
        "SELECT int4range(1, 5) @> '3'", "SELECT int4range(1, 5) @> '[2,3)', 3 <@ int4range(1, 5)",
        "SELECT int4range(1, 5) && int8range(1, 5)", "SELECT int4range(1, 5)::int8range",
        "SELECT int4range(1, 5) || 'x', lower('X'), pg_typeof(daterange(NULL, NULL))",
        "SELECT '{\"[1,2]\",empty,NULL}'::int4range[], '[1,2]'::text::numrange",
        "SELECT greatest(int4range(1, 2), 'empty'), nullif(numrange(1, 2), '[1.0,2)')",
        "SELECT (int4range(1, 2))[1]", "SELECT cardinality(int4range(1, 2))",
        "SELECT typname, typtype, typcategory, typarray, rngsubtype FROM pg_range "
        "JOIN pg_type ON oid = rngtypid ORDER BY 1"])


@pytest.mark.parametrize("value", [
    "01", "18", "1e", "0a0000000400000005", "06000000040000000100000004000000" "03",
    "02000000040000000300000004000000" "01"])
def test_binary_parameter(connections, value):
    actual, expected = (
        run_query(connection, "SELECT $1", parameters=[bytes.fromhex(value)], param_types=[3904],
                  param_formats=[pq.Format.BINARY]) for connection in connections)
    assert actual == expected


@pytest.mark.parametrize("value", ["", "00", "0100", "08000000", "0800000009", "08ffffffff00"])
def test_malformed_binary_parameter(connections, value):
    assert run_query(connections[0], "SELECT $1", parameters=[bytes.fromhex(value)],
                     param_types=[3904], param_formats=[pq.Format.BINARY]) == "22P03"


@pytest.mark.parametrize("type_name, values, unit", [
    ("timestamptz", ("2027-03-27", "2027-03-28", "2027-03-29"), "day"),
    ("timestamp", ("2027-03-27", "2027-03-28", "infinity"), "day"),
    ("date", ("2027-03-27", "2027-03-28", "2027-03-29"), "day"),
    ("time", ("00:00", "01:00", "23:00"), "hour")])
def test_overlaps(connections, type_name, values, unit):
    times = f"unnest('{{NULL,{','.join(values)}}}'::{type_name}[])"
    lengths = f"unnest('{{NULL,-1 {unit},0,1 {unit},2 {unit}}}'::interval[])"
    assert_same_results(connections, expand(
        "SELECT (a, b) OVERLAPS (c, d) FROM {} a, {} b, {} c, {} d ORDER BY a, b, c, d",
        [times], [times, lengths], [times], [times, lengths]))
