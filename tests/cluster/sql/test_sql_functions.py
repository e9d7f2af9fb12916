"""Compares JSON, arrays, binary strings, templates and aggregates with PostgreSQL."""
import json
import random

import pytest

from expression_comparison import assert_same_results, expand, run_query

JSON_TEXTS = ['{"b": 1, "a": [1, 2.50, {"c": null}], "b": "x\\n\\u00fc", "aa": true}',
              ' [1, "a", [2], {"a": 1}] ', '"a"', "1e2", "null", "{}", "[]"]
INVALID_JSON = ["", "{", '{"a"}', "[1,]", "01", "1.", "tru", '"\\x"', '"\\ud800"', '"\\u0000"',
                '"\\ud83d\\ude82"', "[1] 2", "-0.0", "{a: 1}"]
JSONS = [f"'{text}'::{name}" for text in JSON_TEXTS for name in ("json", "jsonb")]
JSONBS = JSONS[1::2]
PATHS = ["'{a}'", "'{a,2,c}'", "'{a,-1}'", "'{0}'", "'{9}'", "'{-9}'", "'{x,y}'", "'{}'"]
ARRAY_TEXTS = ["{}", "{1,NULL, 3}", "{{1,2},{3,4}}", "[0:1]={1,2}", '{"a b","",NULL,"NULL",\\"}',
               "{1,{2}}", "{{1},{2,3}}", "{1", "[1:3]={1}", "1", "{,}"]
ARRAYS = ["ARRAY[3, NULL, 1]", "'{{1,2},{3,4}}'::integer[]", "'[0:1]={1,3}'::integer[]",
          "'{}'::integer[]", "NULL::integer[]", "ARRAY[[5, 6]]"]
VALUES = ["1", "2.50", "'NaN'::float8", "true", "'a\"b'::text", "NULL::integer", "'a'::char(3)",
          "date '2027-01-08'", "timestamp '2027-01-08 04:05:06.7'", "time '04:05'",
          "timestamptz '2027-01-08 04:05+00'", "interval '1 day'", "ARRAY[[1], [2]]",
          "'[1,  2]'::json", "'\\x00ff'::bytea"]
TIMESTAMPS = ["timestamp '2027-01-03 00:05:06.789012'", "timestamptz '1999-12-31 13:59:59+00'",
              "date '0044-03-15 BC'", "timestamp 'infinity'"]
DATE_TEMPLATES = ["YYYY-MM-DD HH24:MI:SS.MS US", "FMDay, FMDDth FMMonth YYYY BC",
                  "Dy DY dy Mon MON",
                  "Day|month|HH12 HH am P.M.", "IYYY-IW-ID IDDD DDD WW W D Q CC J SSSS",
                  'YY "Year" Y,YYY FF3 RM rm', "TZ OF TZH:TZM", "", "ü\\\"x"]
NUMBER_TEMPLATES = ["999", "0999", "9999.99", "FM9999.99", "FM9990.00", "FM0.0999", "9,999.9",
                    "9G999D99", "S9999", "9999S", "MI9999", "9999MI", "SG9999", "9999PR", "9999th",
                    "FM9,999,999.00", "FMRN", "RN", ".99", '"x" 99999', "FM9999"]

QUERIES = {
    "json_input": expand("'{}'::{}", JSON_TEXTS + INVALID_JSON, ["json", "jsonb"])
    + expand("{}::{}", JSONS + ["'2.5'::jsonb", "'true'::jsonb"],
             ["json", "jsonb", "text", "integer", "boolean"]),
    "json_queries": expand("{} {} {}", JSONS, ["->", "->>"], ["'b'", "'a'", "0", "-1", "9"])
    + expand("{} {} {}", JSONS, ["#>", "#>>"], PATHS)
    + expand("{} {} {}", JSONBS, ["@>", "=", "<", "||"],
             JSONBS[:-1] + ["'{\"a\": [2.5]}'", "'[[2], 1]'", "'100'"])
    + expand("{} {}", JSONBS, ["? 'a'", "?| '{x,b}'", "?& '{a,b}'"])
    + expand("({})['a'][2]", JSONBS) + ["'1'::json = '1'::json"]
    + [f"{value[value.rindex(':') + 1:]}_{name}({value})" for value in JSONS
       for name in ("typeof", "array_length", "strip_nulls")]
    + [f"* FROM {value[value.rindex(':') + 1:]}_{name}({value})" for value in JSONS
       for name in ("each", "each_text", "array_elements", "array_elements_text", "object_keys")],
    "json_changes": expand("{} - {}", JSONBS, ["'a'", "0", "-9", "'{a,b}'::text[]"])
    + expand("{} #- {}", JSONBS, PATHS)
    + expand("jsonb_{}({}, {}, '[7]'{})", ["set", "insert"], JSONBS, PATHS, ["", ", false",
                                                                             ", true"])
    + expand("jsonb_pretty({})", JSONBS)
    + expand("{}({})", ["to_json", "to_jsonb", "json_build_array", "jsonb_build_array"], VALUES)
    + expand("{}_build_object('a', {}, 2, 'b')", ["json", "jsonb"], VALUES)
    + ["json_build_object()", "jsonb_build_object('a')", "row_to_json(ROW(1, 'a'))",
       "to_jsonb(t), row_to_json(t) FROM (VALUES (1, 'a')) AS t (id, name)"],
    "arrays": expand("'{}'::{}[]", ARRAY_TEXTS, ["integer", "text", "char(2)", "numeric(3,1)"])
    + expand("{} {} {}", ARRAYS, ["||", "=", "<", "@>", "&&"], ARRAYS)
    + expand("({}){}", ARRAYS, ["[1]", "[0]", "[2][1]", "[1:2]", "[2:]", "[:1][2]", "[NULL]",
                                " || 7", "::text", "::text[]"])
    + expand("{}({}, 1)", ["array_length", "array_lower", "array_upper", "array_position",
                           "array_positions", "array_remove", "array_append",
                           "generate_subscripts"], ARRAYS)
    + expand("{}({})", ["array_dims", "array_ndims", "cardinality", "unnest", "to_json"], ARRAYS)
    + expand("array_to_string({}, ','{})", ARRAYS, ["", ", '*'"])
    + expand("{} {} {} ({})", ["1", "NULL::integer"], ["=", "<>", "<"], ["ANY", "ALL"], ARRAYS)
    + ["ARRAY[]", "ARRAY[]::date[]", "ARRAY[1, 2.5]", "ARRAY['a']", "ARRAY[[1], [2, 3]]",
       "ARRAY['1', '2']::integer[]", "0 || ARRAY[1]", "array_replace(ARRAY[1, NULL], NULL, 2)",
       "array_fill(7, ARRAY[2, 1])", "'abc' LIKE ANY (ARRAY['x%', 'a%'])",
       "ARRAY(SELECT n FROM generate_series(1, 4) AS n ORDER BY n DESC)", "ARRAY(SELECT 1 LIMIT 0)",
       "* FROM unnest(ARRAY[1, 2], ARRAY['a']) WITH ORDINALITY"],
    "binary_strings": expand("'{}'::bytea", ["", "\\x00 Ff", "a\\\\\\001ü", "\\x0", "\\xzz", "\\9"])
    + expand("encode({}, '{}')", ["'\\x005cff41'", "repeat('a', 120)::bytea"],
             ["hex", "base64", "escape", "other"])
    + expand("decode('{}', '{}')", ["00ff", "QUI=", "!"], ["hex", "base64", "escape"])
    + expand("{}('\\x00fc41'::bytea)", ["md5", "sha256", "length"])
    + ["md5('ü')", "'a'::bytea || 'b'", "substr('abc'::bytea, 0, 3)", "get_byte('a', 1)",
       "convert_from('\\xc3bc', 'UTF8')", "convert_from('\\xc3', 'UTF8')", "to_hex(-1)"],
    "strings": expand("{}('{}')", ["upper", "lower", "initcap", "ascii", "quote_ident",
                                   "quote_literal"], ["café CRÈME-1a", "", "user", "name",
                                                      "a\\''b"])
    + expand("format('{}', 'ü b', NULL, 3)",
             ["%s|%s|%s", "%I %L %L", "%3$s %1$s %s", "%5s|%-5s|", "%*3$s|", "%%", "%", "%d",
              "%2$I",
              "%4$s", "%0$s"])
    + expand("{}({})", ["quote_nullable", "pg_typeof(1)::text || concat_ws"], ["'a'"])
    + expand("concat_ws(',', {}, 'x')", VALUES)
    + expand("string_to_array('{}', {})", ["a,,b", ""], ["','", "''", "NULL", "',', ''"])
    + expand("{}('a1b22c', '{}')", ["regexp_match", "regexp_matches", "regexp_split_to_array",
                                    "regexp_split_to_table"], ["\\d+", "([a-z])(2)?", "", "x"])
    + ["'É' ILIKE 'é'", "translate('äbc', 'äb', 'x')", "overlay('abcd' PLACING 'ü' FROM 2 FOR 2)",
       "chr(252)", "chr(0)", "regexp_matches('a1b2', '\\d', 'g')", "repeat('ü', 40)::name",
       "'ab'::\"char\"", "(-1)::oid", "'a'::name = 'a'::text", "1::oid = 1", "'b' COLLATE \"C\""],
    "times": expand("'{}'::time", ["04:05", "4:05:06.7 PM", "24:00", "24:01", "2027-01-08 04:05",
                                   "04:05+02", "allballs", "noon", ""])
    + expand("time '23:30:15.56' {}", ["+ interval '1 day 1 hour'", "- interval '24:00:01'",
                                       "- time '01:00'", "+ date '2027-01-08'", "::time(1)",
                                       "::interval", "< '23:31'", "::date"])
    + expand("extract({} FROM time '04:05:06.7')", ["hour", "second", "epoch", "day"])
    + expand("({})::time", TIMESTAMPS + ["interval '-25:30'"])
    + expand("age(timestamp '{}', timestamp '{}')", ["2027-03-01", "2026-01-31 12:00"],
             ["2027-01-31 01:00", "2024-02-29"])
    + expand("justify_{}(interval '{}')", ["days", "hours", "interval"],
             ["1 mon -1 hour", "35 days 49:00", "-1 mon 65 days", "-1 day 01:00"])
    + expand("date_bin('{}', timestamp '2027-01-08 04:05', '{}')", ["15 min", "1 month", "0"],
             ["2001-01-01 00:02", "2030-01-01"])
    + ["make_time(4, 5, 6.5)", "make_time(25, 0, 0)", "make_timestamp(2027, 1, 8, 4, 5, 6)",
       "make_timestamptz(2027, 1, 8, 4, 5, 6, 'Asia/Tokyo')", "make_interval(1, 2, days => 3)",
       "make_timestamptz(2027, 1, 8, 4, 5, 6, '+2')", "'2011-03-27 01:00 MSK'::timestamptz",
       "timestamptz '2011-03-26 23:30+00' AT TIME ZONE 'MSK'", "float8(1), text(1), date(now())",
       r"'\101'::" + '"char"', r"'\377'::" + '"char"', "to_char(100, 'FM999.')",
       "to_timestamp('2000 20', 'YYYY TZM')",
       "round(var_pop(x)::numeric, 14) FROM unnest('{0.1, 0.3}'::real[]) AS x",
       "make_interval(secs => 1.5)", "current_timestamp(0) = now()::timestamptz(0)"],
    "templates": expand("to_char({}, '{}')", TIMESTAMPS, DATE_TEMPLATES)
    + expand("to_char(interval '{}', '{}')", ["14 mons 3 days 27:05:06"],
             ["YYYY MM DD HH24:MI:SS HH", "Day"])
    + expand("to_char({}, '{}')", ["0", "12", "-485", "1234.567", "-0.5", "0.001", "123456"],
             NUMBER_TEMPLATES)
    + [f"{name}('{text}', '{template}')" for name in ("to_date", "to_timestamp")
       for text, template in [
           ("08.01.2027", "DD.MM.YYYY"), ("20270108 0405", "YYYYMMDD HH24MI"), ("1/8/27",
                                                                                "MM/DD/YY"),
           ("8 jan 2027 4:05 pm", "DD Mon YYYY HH:MI AM"), ("2027-02-30", "YYYY-MM-DD"),
           ("2027", "YYYY-MM-DD"), ("x", "YYYY"), ("2027 366", "YYYY DDD"), ("44 BC", "YYYY BC"),
           ("2027-01-08T04:05:06.7 -05:30", 'YYYY-MM-DD"T"HH24:MI:SS.MS TZH:TZM'),
           ("Friday, January 8 2027", "Day, Month DD YYYY"), ("2027 13:00", "YYYY HH:MI")]],
    "math": expand("{}({}, {})", ["gcd", "lcm", "div"], ["12", "0", "-2147483648"], ["-18", "0"])
    + expand("{}({})", ["scale", "min_scale", "trim_scale"], ["1.500", "100.00", "0.0"])
    + expand("{}({})", ["sin", "acos", "atan", "degrees", "radians", "cbrt"], ["0.5", "27", "-1"])
    + expand("width_bucket({}, {}, 5)", ["-1", "0", "5.35", "10"], ["0, 10", "10, 0", "1, 1"])
    + ["factorial(25)", "div(9.9, 0.4)", "num_nulls(1, NULL)"],
}

AGGREGATES = [
    "array_agg(n ORDER BY id)", "array_agg(DISTINCT n ORDER BY n DESC NULLS LAST)",
    "array_agg(DISTINCT name)", "array_agg(ARRAY[id, n] ORDER BY id)",
    "array_agg(DISTINCT n ORDER BY id)", "string_agg(name, ',' ORDER BY n DESC, id)",
    "string_agg(DISTINCT name, '')", "string_agg(name, id::text ORDER BY id) FILTER (WHERE n > 2)",
    "json_agg(n ORDER BY id)", "json_agg(t ORDER BY id)",
    "jsonb_agg(document ORDER BY document, id)",
    "json_object_agg(id, name ORDER BY id)", "jsonb_object_agg(id, tags)", "bit_or(n)",
    "bit_and(n)",
    "max(tags)", "count(DISTINCT document)", "mode() WITHIN GROUP (ORDER BY name)",
    "percentile_cont(0.3) WITHIN GROUP (ORDER BY n)",
    "percentile_cont(2) WITHIN GROUP (ORDER BY n)",
    "percentile_disc(ARRAY[0, 0.5, 1]) WITHIN GROUP (ORDER BY name DESC)", "percentile_cont(0.5)",
    "stddev(n)", "var_pop(n * 1.5)", "variance(DISTINCT n)",
    "round(stddev_pop(n::float8)::numeric, 9)",
    "round(corr(n, id)::numeric, 9)", "round(regr_intercept(n, id)::numeric, 9)", "stddev(name)",
    "round(covar_samp(n, id)::numeric, 9)"]


@pytest.mark.parametrize("group", QUERIES)
def test_functions(connections, group):  # noqa: F811
    for connection in connections:
        connection.execute("SET TIME ZONE 'Asia/Kolkata'")
    assert_same_results(connections, [f"SELECT {each}" for each in QUERIES[group]])


def test_stored_documents_and_aggregates(connections, table_name):  # noqa: F811
    columns = ("site integer, id integer, n integer, name text, document jsonb, tags varchar(3)[], "
               "image bytea, opens time, PRIMARY KEY (site, id)")
    connections[0].execute(f"CREATE TABLE {table_name} ({columns}) WITH (site_column = 'site')")
    connections[1].execute(f"CREATE TABLE {table_name} ({columns})")
    statements = [
        "INSERT INTO {0} SELECT i % 3 + 1, i, nullif(i * 7 % 5, 0), nullif(chr(97 + i % 4), 'b'), "
        "jsonb_build_object('k', i % 2 * 1.0 + i % 3), ARRAY['t' || i % 4], sha256('a'), '06:00' "
        "FROM generate_series(1, 14) AS i",
        "CREATE INDEX ON {0} (document, tags)",
        "UPDATE {0} SET tags[3] = 'x', tags[0] = name, document = document || '{{\"a\": 1}}' "
        "WHERE id > 11",
        "UPDATE {0} SET tags = '{{long}}'",
        "SELECT * FROM {0} ORDER BY tags, id",
        "SELECT id FROM {0} WHERE document = '{{\"k\": 1}}' ORDER BY id",
        "SELECT id FROM {0} WHERE 't1' = ANY (tags) AND document @> '{{\"k\": 2}}' ORDER BY id",
        "SELECT tag, count(*) FROM {0}, unnest(tags) AS tag GROUP BY tag ORDER BY tag",
        "SELECT id, string_agg(name, '') OVER w, stddev(n) OVER w FROM {0} "
        "WINDOW w AS (ORDER BY id ROWS 2 PRECEDING) ORDER BY id",
        "SELECT array_agg(id) FROM (SELECT id FROM {0} ORDER BY n, id DESC) AS sorted"]
    queries = [statement.format(table_name) for statement in statements]
    # Each statement runs several times, so the writes must be idempotent.
    for connection in connections:
        for query in queries[:2]:
            connection.execute(query)
    assert_same_results(connections, queries[2:] + expand(
        f"SELECT {{}} FROM {table_name} AS t {{}}", AGGREGATES,
        ["", "WHERE id < 0", "WHERE id = 1", "GROUP BY id % 2 ORDER BY id % 2"]))
    connections[0].execute(f"DROP TABLE {table_name}")


def draw_json_string(generator):
    size = generator.choice([0, 1, 2, 7, 8, 9, 20])
    return "".join(generator.choices('ab"\\{}[],: \nü', k=size))


def draw_json(generator, keys, depth):
    kind = generator.choice([dict, dict, list, str, int] if depth else [str, str, int, bool])
    children = [draw_json(generator, keys, depth - 1)
                for _ in range(generator.randrange(5) if kind in (dict, list) else 0)]
    return {dict: dict(zip(generator.sample(keys, 4), children)), list: children, bool: None,
            str: generator.choice(keys), int: generator.choice([1, 1.0, -2.5, 10])}[kind]


def draw_json_subset(generator, value):
    if isinstance(value, dict):
        return {key: draw_json_subset(generator, child) for key, child in value.items()
                if generator.random() < 0.6}
    if isinstance(value, list):
        return [draw_json_subset(generator, child) for child in reversed(value)
                if generator.random() < 0.6]
    return value if generator.random() < 0.9 else 1


def test_generated_json_documents(connections):  # noqa: F811
    generator = random.Random(1)
    queries = []
    for _ in range(150):
        keys = [draw_json_string(generator) for _ in range(5)]
        value = draw_json(generator, keys, 3)
        text = json.dumps(value, indent=generator.choice([None, 1]))
        subset = json.dumps(draw_json_subset(generator, value))
        first, second = (f"'{key}'" for key in generator.sample(keys, 2))
        queries += [f"SELECT d -> {first}, d ->> {second}, d -> {first} -> {second}, d -> 1, "
                    f"d -> -1 FROM (SELECT '{text}'::{name}) t (d)" for name in ("json", "jsonb")]
        queries.append(f"SELECT d @> p, d <@ p, d = p, d ? {first}, d -> {first} = p -> {first} "
                       f"FROM (SELECT '{text}'::jsonb, '{subset}'::jsonb) t (d, p)")
    assert_same_results(connections, queries)


def test_binary_parameters(connections):  # noqa: F811
    for value in ARRAYS[:4] + JSONS[:2] + ["time '04:05'", "'\\x00'::bytea", "ARRAY['a'::char(2)]"]:
        types, [[encoded]] = run_query(connections[1], f"SELECT {value}", 1)
        actual = run_query(connections[0], "SELECT $1", parameters=[encoded], param_types=types,
                           param_formats=[1])
        assert actual == run_query(connections[1], f"SELECT {value}"), value


@pytest.mark.parametrize("expression", [
    "(repeat('[', 100000) || repeat(']', 100000))::jsonb", "array_fill(1, ARRAY[100000, 100000])",
    "format('%2000000000s', 'a')", "to_char(1, repeat('9', 100000))"])
def test_input_past_a_limit_is_refused(connections, expression):  # noqa: F811
    assert run_query(connections[0], f"SELECT {expression}").startswith("54")
