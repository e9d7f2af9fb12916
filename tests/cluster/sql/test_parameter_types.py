"""An untyped parameter that is used twice gets PostgreSQL's type, or its error."""
import itertools

import pytest

from expression_comparison import describe_result

COLUMN_TYPES = {"day": "date", "moment": "timestamptz", "whole": "bigint", "amount": "numeric",
                "note": "text", "code": "varchar(40)", "login": "name"}
VALUES = {("day", "moment"): "2027-04-12 10:30+02", ("whole", "note"): "0042",
          ("whole", "amount"): "42", ("amount", "note"): "1.50", ("code", "note"): "a",
          ("login", "note"): "a" * 70, ("day", "note"): "2027-4-12"}
# {a} and {b} are two columns of the table {t}, and {x} and {y} are their types.
STATEMENTS = {
    "insert": [
        "INSERT INTO {t} ({a}, {b}) VALUES ($1, $1)",
        "INSERT INTO {t} ({a}, {b}) VALUES (($1), (($1)))",
        "INSERT INTO {t} ({a}, {b}) VALUES ($1::{x}, $1)",
        "INSERT INTO {t} ({a}, {b}) VALUES ($1, $1::{y})",
        "INSERT INTO {t} ({a}, {b}) VALUES ($1, coalesce($1, NULL::{y}))",
        "INSERT INTO {t} ({a}, {b}) VALUES ($1, (SELECT $1))",
        "INSERT INTO {t} ({a}, {b}) VALUES ($1, NULL), (NULL, $1)",
        "INSERT INTO {t} ({a}, {b}) VALUES (DEFAULT, DEFAULT), ($1, $1)",
        "INSERT INTO {t} ({a}, {b}) VALUES ($1, $1) LIMIT 1",
        "INSERT INTO {t} ({a}, {b}) SELECT $1, $1",
        "INSERT INTO {t} ({a}, {b}) SELECT $1, {b} FROM {t} WHERE {b} = $1",
        "INSERT INTO {t} ({a}, {b}) SELECT $1, $1 UNION ALL SELECT {a}, {b} FROM {t}",
        "INSERT INTO {t} ({a}) SELECT $1 WHERE NOT EXISTS (SELECT FROM {t} WHERE {b} = $1)",
        "WITH w AS (INSERT INTO {t} ({a}) VALUES ($1)) INSERT INTO {t} ({b}) VALUES ($1)",
    ],
    "upsert": [
        "INSERT INTO {t} (id, {a}) VALUES (1, $1) ON CONFLICT (id) DO UPDATE SET {b} = $1",
        "INSERT INTO {t} (id) VALUES (1) ON CONFLICT (id) DO UPDATE SET {a} = $1, {b} = $1",
        "INSERT INTO {t} (id) VALUES (1) ON CONFLICT (id) DO UPDATE SET ({a}, {b}) = ($1, $1)",
        "INSERT INTO {t} (id) VALUES (1) ON CONFLICT (id) DO UPDATE SET {a} = $1 "
        "WHERE {t}.{b} IS DISTINCT FROM $1",
    ],
    "update": [
        "UPDATE {t} SET {a} = $1, {b} = $1",
        "UPDATE {t} SET ({a}, {b}) = ($1, $1)",
        "UPDATE {t} SET ({a}, {b}) = (SELECT $1, $1)",
        "UPDATE {t} SET {a} = $1, {b} = coalesce({b}, $1)",
        "UPDATE {t} SET {a} = coalesce({a}, $1), {b} = $1",
        "UPDATE {t} SET {a} = $1 WHERE {b} IS DISTINCT FROM $1",
        "UPDATE {t} SET {a} = $1, {b} = CASE WHEN id = 1 THEN $1 ELSE {b} END",
        "UPDATE {t} SET {a} = $1 FROM (SELECT $1::{y}) s (v) WHERE v IS NOT NULL",
        "UPDATE {t} SET {a}_list[1] = $1, {b} = $1",
        "UPDATE {t} SET {a}_list[1] = $1, {b}_list[1] = $1",
        "DELETE FROM {t} WHERE {a} = $1 OR {b} = $1",
    ],
    "query": [
        "SELECT $1::{x}, $1::{y}", "SELECT $1, $1::{y}", "SELECT $1::{x}, $1",
        "SELECT $1 FROM {t} WHERE {a} = $1", "SELECT $1 FROM {t} ORDER BY {a} = $1",
        "SELECT {t}_{a}_{b}($1, $1)", "SELECT {t}_{a}_{b}(b => $1, a => $1)",
        "SELECT {t}_{a}_{b}($1, $1::{y})", "SELECT * FROM {t}_{a}_{b}($1, $1)",
        "SELECT CASE WHEN {a} = $1 THEN {b} ELSE $1 END FROM {t}",
        "SELECT CASE WHEN id = 1 THEN $1 WHEN {a} = $1 THEN {b} END FROM {t}",
        "SELECT CASE {a} WHEN $1 THEN NULL ELSE $1 END FROM {t}",
        "SELECT CASE $1 WHEN {a} THEN 1 WHEN {b} THEN 2 END FROM {t}",
        "SELECT coalesce($1, {a}), coalesce($1, {b}) FROM {t}",
        "SELECT coalesce($1, $1::{x}, {b}) FROM {t}", "SELECT greatest($1, {a}, {b}) FROM {t}",
        "SELECT ARRAY[$1, {a}], ARRAY[$1, {b}] FROM {t}",
        "SELECT ({a}, {b}) = ($1, $1) FROM {t}", "SELECT ({a}, {b}) < ($1, $1) FROM {t}",
        "SELECT ({a}, {b}) IS DISTINCT FROM ($1, $1) FROM {t}",
        "SELECT ({a}, {b}) IN (($1, $1), (NULL, NULL)) FROM {t}",
        "SELECT ($1, $1) IN (SELECT {a}, {b} FROM {t})",
        "SELECT ($1, $1) = (SELECT {a}, {b} FROM {t})",
        "SELECT $1 BETWEEN {a} AND {b} FROM {t}", "SELECT $1 IN ({a}, {b}) FROM {t}",
        "SELECT {a} BETWEEN $1 AND $1::{y} FROM {t}",
        "SELECT {a} IN ($1), {b} IN ($1) FROM {t}",
        "SELECT {a} = ANY (ARRAY[$1, NULL::{x}]), {b} = $1 FROM {t}",
        "SELECT $1, $1 UNION ALL SELECT {a}, {b} FROM {t}",
        "SELECT {a}, {b} FROM {t} EXCEPT SELECT $1, $1",
        "SELECT $1, {b} FROM {t} UNION ALL SELECT {a}, $1 FROM {t}",
        "SELECT {a}, {b} FROM {t} UNION ALL SELECT $1, NULL UNION ALL SELECT NULL, $1",
        "VALUES ($1, $1), (NULL::{x}, NULL::{y})", "VALUES ($1, NULL::{y}), (NULL::{x}, $1)",
        "SELECT v FROM (SELECT $1) s (v), {t} WHERE {a} = $1",
        "SELECT 1 FROM {t} l JOIN {t} r ON l.{a} = $1 WHERE r.{b} = $1",
        "SELECT count({a} = $1) FROM {t} HAVING max({b}) = $1",
        "SELECT lag({a}, 1, $1) OVER (), {b} = $1 FROM {t}",
    ],
}


def describe_execution(connection, statement, value):
    """Returns the parameter's type and the result, or the SQLSTATE of an error."""
    session = connection.pgconn
    if isinstance(error := describe_result(session.prepare(b"", statement.encode())), str):
        return error
    parameter_type = session.describe_prepared(b"").param_type(0)
    session.exec_(b"BEGIN")
    result = describe_result(session.exec_params(statement.encode(), [value.encode()]))
    session.exec_(b"ROLLBACK")
    return parameter_type, result


@pytest.mark.parametrize("group", STATEMENTS)
def test_reused_parameter(connections, table_name, group):
    columns = ", ".join(f"{name} {type_name}, {name}_list {type_name}[]"
                        for name, type_name in COLUMN_TYPES.items())
    for connection in connections:
        connection.execute(f"""SET TIME ZONE 'UTC';
            CREATE TABLE {table_name} (id integer UNIQUE, {columns});
            INSERT INTO {table_name} (id) VALUES (1)""")
    differences = []
    for pair, value in VALUES.items():
        for a, b in itertools.permutations(pair):
            names = {"t": table_name, "a": a, "b": b, "x": COLUMN_TYPES[a], "y": COLUMN_TYPES[b]}
            for connection in connections:
                connection.execute("CREATE FUNCTION {t}_{a}_{b}(a {x}, b {y}) RETURNS text "
                                   "RETURN concat(a, '/', b)".format(**names))
            for template in STATEMENTS[group]:
                statement = template.format(**names)
                if group != "query":
                    statement += f" RETURNING {a}, {b}, {a}_list, {b}_list"
                actual, expected = (describe_execution(connection, statement, value)
                                    for connection in connections)
                if actual != expected:
                    differences.append(f"{statement}: {actual}, expected {expected}")
    assert not differences, "\n".join(differences)
