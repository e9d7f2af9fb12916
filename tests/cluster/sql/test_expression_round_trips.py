"""An expression has one value, whether it is bound directly, deparsed or printed."""

import itertools

import psycopg
import pytest

from support import format_result

COLUMNS = """id integer, flag boolean, number integer, amount numeric(6, 2), label varchar(9),
  code char(4), moment timestamptz, numbers integer[], document jsonb"""
ROWS = """(1, true, 2, 1.5, ' a%', 'ab', '2030-05-06 23:30+00', '{1,2,3}', '{"a": 1}'),
  (2, false, -1, -2.25, 'b', 'b', '2030-01-01 00:10+00', '{-1}', '{"b": "a"}'),
  (3, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL)"""

# By result type. A field names the type of an operand, and the first form of a type has none.
FORMS = {
    "boolean": [
        "flag", "'t'::boolean", "NOT {boolean}", "{boolean} AND {boolean}", "{boolean} OR false",
        "{boolean} IS NOT TRUE", "{boolean} IS UNKNOWN", "{boolean} IS NULL",
        "{integer} IS NOT NULL",
        "{boolean} = {boolean}", "{boolean} IS DISTINCT FROM {boolean}",
        "{integer} IS NOT DISTINCT FROM {integer}", "{boolean} BETWEEN {boolean} AND {boolean}",
        "{integer} NOT BETWEEN SYMMETRIC 3 AND {integer}", "{boolean} IN ({boolean}, NULL)",
        "{text} NOT IN ('b', {text})", "{array} IN (ARRAY[-1], {array})",
        "{boolean} = ANY (ARRAY[{boolean}])", "{integer} <> ALL ({array})", "{integer} < amount",
        "{text} LIKE {text}", "{text} NOT ILIKE {text} ESCAPE '!'", "{text} SIMILAR TO {text}",
        "{text} NOT SIMILAR TO 'b' ESCAPE ('' || '!')", "{text} ~ ' $'", "{array} @> {array}",
        "({integer}, {text}) > (0, 'a')", "({integer}, {boolean}) IS NULL",
        "nullif({boolean}, false)", "{moment} > '2030-02-01'", "document ? {text}"],
    "integer": [
        "number", "-1", "-{integer}", "{integer} - {integer}", "{integer} * {integer}",
        "{integer} & 6", "({integer} ^ 2)::integer", "{boolean}::integer", "(-2.5)::integer",
        "{array}[{integer}]", "position({text} IN {text})", "octet_length({text})",
        "extract(hour FROM {moment})::integer", "CASE WHEN {boolean} THEN {integer} ELSE 0 END",
        "CASE {boolean} WHEN {boolean} THEN 1 END", "coalesce({integer}, 7)",
        "greatest({integer}, 0, 1)"],
    "text": [
        "label", "code", "E'\\\\'''", "'a '::char(3)", "'abc'::bpchar", "'abc'::\"char\"",
        "N'abc'", "pg_catalog.overlay({text}, 'x', 1, 1)",
        "{text} || {text}", "{integer}::text", "{boolean}::text", "{text}::varchar(1)",
        '{text} COLLATE "C"', "trim({text})", "trim(LEADING {text} FROM {text})",
        "trim(TRAILING FROM {text})", "btrim({text}, 'a')",
        "substring({text} FROM {integer} FOR 2)",
        "substring({text} FOR 1)", "substring({text} SIMILAR '%' ESCAPE '#')",
        "overlay({text} PLACING {text} FROM 1 FOR 1)", "overlay({text} PLACING 'x' FROM 1)",
        "concat({text}, {boolean}, {integer})", "rpad({text}, 6, '.')", "document ->> {text}",
        "document[{text}]::text", "row_to_json(ROW({integer}, {text}))::text",
        "to_jsonb(samples) ->> 'id'", "({moment} AT TIME ZONE 'Asia/Tokyo')::date::text",
        "({moment} AT TIME ZONE ('Asia/' || 'Tokyo'))::text", "{moment}::time(0)::text"],
    "array": [
        "numbers", "'{{4,5}}'::integer[]", "ARRAY[{integer}, 3]", "{array} || {integer}",
        "{array}[{integer}:]", "{array}[:1]", "coalesce({array}, ARRAY[0])",
        "'{{t}}'::boolean[]::integer[]"],
    "moment": [
        "moment", "timestamptz '2030-03-01 10:00'", "{moment} + interval '1' day",
        "{moment} - make_interval(hours => {integer})", "{moment}::timestamp(0) with time zone",
        "{moment} AT TIME ZONE 'UTC' AT TIME ZONE 'Asia/Tokyo'"],
}


def list_expressions(result_type):
    """Yields each form of `result_type`, with each form of an operand's type as that operand."""
    leaves = {name: forms[0] for name, forms in FORMS.items()}
    for form in FORMS[result_type]:
        yield form.format(**leaves)
        for name, operands in FORMS.items():
            field = f"{{{name}}}"
            parts = form.split(field)
            for index, operand in itertools.product(range(1, len(parts)), operands):
                yield (f"{field.join(parts[:index])}({operand}){field.join(parts[index:])}"
                       .format(**leaves))


@pytest.mark.parametrize("result_type", FORMS)
def test_stored_expression_has_value_of_query(start_cluster, result_type):
    connection = start_cluster().connect()
    connection.execute(f"CREATE TABLE samples ({COLUMNS}, result text); "
                       f"INSERT INTO samples VALUES {ROWS}")

    def run_script(sql):
        return format_result(connection.pgconn.exec_(sql.encode()))

    def select_values(expression):
        return run_script(f"SELECT {expression} FROM samples ORDER BY id")

    expressions = list(list_expressions(result_type))
    valid = [f"({text})::text" for text in expressions if "ERROR" not in select_values(text)]
    assert len(valid) > 0.9 * len(expressions)
    for start in range(0, len(valid), 20):
        array = f"ARRAY[{', '.join(valid[start:start + 20])}]::text"
        expected = select_values(array)
        with connection.transaction():
            connection.execute(f"ALTER TABLE samples ALTER result TYPE text USING {array}")
            assert select_values("result") == expected, array
            connection.execute(f"ALTER TABLE samples ADD CONSTRAINT same CHECK (result = {array})")
            for is_pretty in (False, True):
                printed = run_script(f"SELECT pg_get_expr(conbin, conrelid, {is_pretty}) "
                                     "FROM pg_constraint WHERE conname = 'same'")
                assert select_values(printed) == "t / t / t", printed
            raise psycopg.Rollback
