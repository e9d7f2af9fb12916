"""Compares bit and bit varying with PostgreSQL."""
from psycopg import pq

from expression_comparison import assert_same_results, expand, run_query

DIGITS = ("", "0", "1", "101", "00000000", "100110011", "1" * 32, "1" + "0" * 63, "1" * 65)
TYPES = ("bit", "bit(3)", "bit(40)", "varbit", "bit varying(3)")


def test_literals_and_casts(connections):
    assert_same_results(connections, [
        *expand("SELECT a, a::text, ARRAY[a], to_json(a), pg_typeof(a) "
                "FROM (SELECT '{}'::{}) t (a)", DIGITS + ("b10", "X1f", "xg", "2", " 1"), TYPES),
        *expand("SELECT B'{}'::{}", DIGITS, TYPES + ("integer", "bigint", "smallint", "boolean")),
        *expand("SELECT ({})::{}", ("5", "-5", "2147483647", "-9223372036854775807", "1.5"),
                ("bit", "bit(3)", "bit(40)", "bit(70)", "varbit")),
        "SELECT X'1F', b'', bit '101', bit(2) '10', '1'::bit(0)", "SELECT X'1F', b'', B'1' || '0'"])


def test_operators_and_functions(connections):
    assert_same_results(connections, [
        *expand("SELECT B'{}' {} B'{}'", DIGITS[:5], ("&", "|", "#", "||", "=", "<"), DIGITS[:5]),
        *expand("SELECT a << {1}, a >> {1}, substring(a, {1}), substring(a, {1}, 2) "
                "FROM (SELECT B'{0}') t (a)", DIGITS[:6], (-2, 0, 1, 70)),
        *expand("SELECT get_bit(B'{0}', {1}), set_bit(B'{0}', {1}, 1)", DIGITS[:6], (-1, 0, 2)),
        *expand("SELECT ~a, length(a), bit_length(a), octet_length(a), bit_count(a), a = '101' "
                "FROM (SELECT '{}'::varbit) t (a)", DIGITS)])


def test_binary_parameters(connections):
    for value in ("00000000", "00000003a0", "00000003ff", "00000009ff80", "00000009ff", "0000"):
        for type_oid in (1560, 1562):
            actual, expected = (
                run_query(connection, "SELECT $1", parameters=[bytes.fromhex(value)],
                          param_types=[type_oid], param_formats=[pq.Format.BINARY])
                for connection in connections)
            assert actual == expected or value in ("00000009ff", "0000") and "22P03" in str(actual)
