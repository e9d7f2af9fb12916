"""Compares types, casts, operators and functions with PostgreSQL: type, bytes and SQLSTATE."""
import random

import pytest
from psycopg import pq

from expression_comparison import assert_same_results, expand, run_query

TIME_ZONES = ["UTC", "Europe/Berlin", "America/St_Johns"]

INTEGER_LITERALS = ["0", " 42 ", "+7", "-32768", "32768", "2147483648", "-9223372036854775808",
                    "9223372036854775808", "", "1.0", "1e3", "4 2", "--1", "+-1"]
NUMBER_LITERALS = ["0", "-0", "0.00", ".5", "5.", "-1.50", "1e3", "1.5E-7", "1e15", "0.0001",
                   "123456789012345678901234567890.123456789", "999.995", "999.994", "1e400",
                   "", ".", "e5", "1.2.3", "1e"]
DATETIME_LITERALS = [
    "2027-01-08", "20270108", "2027-1-8", "1/8/2027", "1/8/27", "Jan 8 2027", "8 January 2027",
    "January 8, 2027 4:05 PM", "2027-01-08 04:05:06.789", "2027-01-08T04:05:06Z",
    "2027-01-08 04:05+05:30", "2027-01-08 04:05:06 -0800", "2027-01-08 +00",
    "2027-07-01 12:00 CET", "2027-07-01 12:00 America/New_York", "2027-01-08 24:00:00",
    "2027-01-08 23:59:60", "2027-01-08 04:05:06.9999996", "2027-03-28 02:30", "2027-10-31 02:30",
    "1850-01-01 00:00", "0044-03-15 12:00 BC", "12345-06-07", "epoch", "infinity", "-infinity",
    "2028-02-29", "2027-02-29", "2027-13-01", "0000-01-01", "2027-01-08 25:00", "2027-01-08 1:60",
    "2027-01-08 04:05+16", "2027-01-08 04:05 Mars/Base", "2027-01-08 nonsense", "300000-01-01",
    "2005-07-01 12:00 MSK", "2012-06-01 12:00 MSK", "2020-06-01 12:00 msk", "1900-01-01 0:00 MSK",
    "2027-01-08 12:00 ACST", "2027-01-08 12:00 MESZ", "2027-01-08 12:00 NST",
    "", "2027", "soon"]
LITERALS = {
    "boolean": ["t", "TRUE", " yes ", "on", "1", "f", "of", "no", "0", "o", "2", ""],
    "smallint": INTEGER_LITERALS,
    "integer": INTEGER_LITERALS,
    "bigint": INTEGER_LITERALS,
    "numeric": NUMBER_LITERALS + ["NaN", "-Infinity", "+inf", "-nan"],
    "numeric(5,2)": NUMBER_LITERALS + ["NaN", "Infinity"],
    "numeric(2,-2)": ["1250", "49", "9950"],
    "real": NUMBER_LITERALS + ["NaN", "-inf", "1e39", "1e-46", "16777217", "999999", "1e6"],
    "bpchar": ["", "a  "],
    "double precision": NUMBER_LITERALS + ["NaN", "-Infinity", "inf", "1e-400", "5e-324"],
    "text": ["", "Zürich 🚂 "],
    "name": ["", "a ", "ü" * 40],
    "xid": ["0", "7", "4294967295", "4294967303", "-1"],
    "varchar(3)": ["äöü", "abcd", "ab   "],
    "char(3)": ["", "ä", "abcd"],
    "date": DATETIME_LITERALS,
    "timestamp": DATETIME_LITERALS,
    "timestamp(1)": ["2027-01-08 04:05:06.75", "1999-01-08 04:05:06.75"],
    "timestamptz": DATETIME_LITERALS,
    "interval": ["0", "90", "1 day", "-1 days +02:03", "1 year 2 mons 3 days 04:05:06.7",
                 "1.5 years", "1.75 months", "1.5 weeks", "2.5d", "3h 4m 5s", "100:00",
                 "-1:30:15.5", "1-2", "3 4:05:06", "@ 2 hours ago", "1 day, 0:00:05",
                 "P1Y2M3DT4H5M6.5S", "P2W", "PT-1H",
                 "250 ms", "1 century", "-1 mon 1 day", "1 day 1 day", "3000000000 days", "1:60",
                 "1 fortnight", "2027-01-31", "day", ""],
    "uuid": ["a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11", "{A0EEBC999C0B4EF8BB6D6BB9BD380A11}",
             "a0ee-bc99-9c0b-4ef8-bb6d-6bb9-bd38-0a11", "a0eebc99", "", "g" * 32],
}

NUMBERS = ["0", "3", "(-7)", "2147483647", "(-32768)::smallint", "2::smallint", "(-1)::bigint",
           "'-9223372036854775808'::bigint", "2.50", "(-0.003)", "12345678901234567890.12",
           "2.5::float8", "1e308::float8", "NULL::integer", "0.7::real", "3e38::real",
           "'NaN'::numeric", "'-inf'::numeric"]
TIMES = ["date '2027-01-31'", "timestamp '2027-03-27 02:30:15.25'",
         "timestamptz '2027-10-30 02:30'", "timestamptz '1999-12-31 23:59:59.5+00'",
         "timestamp '0101-01-01 12:00 BC'", "interval '1 year 1 month 1 day 01:00:01.5'",
         "interval '-17 months 45 days -30:10'"]
STRINGS = ["''::text", "'Zürich Hbf'::text", "'a '::varchar(4)", "'a'::char(3)", "'12'::text"]
OTHERS = ["true", "NULL::boolean", "'a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11'::uuid"]
TIME_FIELDS = ["microseconds", "milliseconds", "second", "minute", "hour", "day", "week", "month",
               "quarter", "year", "decade", "century", "millennium", "dow", "isodow", "doy",
               "isoyear", "epoch", "timezone", "timezone_hour", "timezone_minute", "julian",
               "fortnight"]


def draw_decimals(count):
    generator = random.Random(1)
    return [f"({generator.randint(-10 ** digits, 10 ** digits)}e{generator.randint(-20, 5)})"
            for digits in generator.choices(range(1, 30), k=count)]


POWER_OPERANDS = ["0.0", "1.0", "1.05", "2.5", "(-8.0)", "9.0", "(-3.00)", "0.5", "0.000123",
                  "1.00000000000000000004", "123456.789", "(-0.3)", "'NaN'::numeric",
                  "'inf'::numeric", "'-inf'::numeric"]
CHARS = ["'a'::char(3)", "'a  '::bpchar", "coalesce('a'::char(4), '')",
         "CASE WHEN true THEN 'a'::char(2) ELSE 'b'::char(5) END", "greatest('a'::char(3), ' ')"]
REGEXES = ["2027", "c.e", "^o", "R", "(\\d+) (\\w+)", "a|ab|abc", "b*", "[[:alpha:]]+?", "\\s\\S",
           "x(y)?", "(z)|b", "[]a-c]{2}", "[^a-z ]{1,3}", "\\W\\w+", "f$", "(?i)ORDER", "ü.", "(",
           "[a", "*", "a{", "\\q", "\\x41", "\\.", ""]
SAMPLES = ["3", "4::bigint", "2.50", "2.5::float8", "'3'", "NULL", *STRINGS[1:], *TIMES[:3],
           TIMES[-1], *OTHERS, "0.1::real", "0.1"]
# The two servers have other users and databases, so no result may depend on their names.
NAME_CALLS = ["current_user", "session_user", "current_role", "user", "current_database()",
              "current_catalog", "current_schema"]
LONG_STRINGS = expand("repeat('a', 70)::{}", ["text", "varchar", "char(70)", "name"])
LIST_STRINGS = LONG_STRINGS + [f"'{'a' * 70}'", "repeat('a', 63)", "'b '::text", "'b'::char(2)"]
VOID_CALLS = ["pg_sleep(0)", "pg_advisory_xact_lock(1)", "pg_advisory_xact_lock_shared(1, 2)",
              "pg_advisory_unlock_all()", "pg_stat_clear_snapshot()", "NULL::void", "'a'::void"]
XIDS = ["'7'::xid", "'4294967295'::xid", "NULL::xid", "'4294967303'::xid8::xid"]

EXPRESSIONS = {
    "names": expand("{} WHERE false", NAME_CALLS)
    + expand("{}({}, {})", ["coalesce", "greatest", "nullif"], LONG_STRINGS, NAME_CALLS[-1:])
    + expand("coalesce({}, {})", LONG_STRINGS, NAME_CALLS)
    + expand("CASE WHEN true THEN {} ELSE {} END", LONG_STRINGS, NAME_CALLS)
    + expand("{1} WHERE false UNION ALL SELECT {0}", LONG_STRINGS, NAME_CALLS)
    + expand("(ARRAY[{}, current_user])[1]", LONG_STRINGS)
    + expand("{} {} {}", LONG_STRINGS, ["=", "<", ">"], LONG_STRINGS)
    + expand("{} {} ({}{})", LIST_STRINGS, ["IN", "NOT IN"], LIST_STRINGS,
             ["", ", 'b'", ", 'b'::text", ", 'b'::name"]),
    "void": VOID_CALLS + expand("* FROM {}", VOID_CALLS[:5])
    + expand("{}({})", ["length", "concat", "coalesce", "count", "max", "array_agg", "to_json"],
             VOID_CALLS[:2])
    + expand("{} {}", VOID_CALLS[:2], ["IS NULL", "= ''", "|| 'a'", "::text", "::integer",
                                       "UNION ALL SELECT pg_sleep(0)", "UNION ALL SELECT 1"])
    + ["CASE WHEN true THEN pg_sleep(0) END", "(SELECT pg_sleep(0))"],
    "xids": XIDS + expand("{} {} {}", XIDS, ["=", "<>", "<"], XIDS + ["7", "'7'", "'7'::text"])
    + expand("{}({})", ["ARRAY", "max", "count", "to_json", "concat", "coalesce"],
             ["(SELECT '7'::xid)"])
    + expand("{}::{}", XIDS, ["text", "integer", "bigint", "oid"]) + ["'{1,NULL}'::xid[]"],
    "literals": [f"'{text}'::{name}" for name, texts in LITERALS.items() for text in texts],
    "casts": expand("({})::{}", NUMBERS + TIMES + STRINGS + OTHERS,
                    [name for name in LITERALS if name != "xid"])
    + expand("{}::{}", ["true", "false"], ["name", "bpchar", "varchar(1)"])
    + ["ARRAY[true, false]::name[]"],
    "arithmetic": expand("{} {} {}", NUMBERS, "+-*/%", NUMBERS),
    "decimals": expand("{} {} {}", draw_decimals(14), "+-*/%<", draw_decimals(14)),
    "bits": expand("{} {} {}", NUMBERS[:8], ["&", "|", "#", "<<", ">>"], ["3", "33"]),
    "math": expand("{}({})", ["-", "+", "abs", "sign", "round", "trunc", "floor", "ceil"], NUMBERS)
    + expand("{}({}, {})", ["round", "trunc"], ["1234.5678", "-15", "2.5::float8"], [2, 0, -1, 6])
    + expand("{}({})", ["sqrt", "ln", "log", "exp"], ["0", "2", "-1", "1000::float8"])
    + expand("{} ^ {}", ["0", "2", "(-8)"], ["3", "(-1)", "0.5::float8", "2000"]),
    "powers": expand("{} ^ {}", POWER_OPERANDS, POWER_OPERANDS[:10] + POWER_OPERANDS[11:])
    + expand("log({}, {})", POWER_OPERANDS, POWER_OPERANDS)
    + expand("{}({})", ["sqrt", "ln", "log"], POWER_OPERANDS + draw_decimals(30))
    + ["sqrt(1.000000000000000000001)"]
    + expand("exp({})", POWER_OPERANDS + ["100.5", "(-100.5)"])
    + ["(2.5 ^ 1)::integer", "round(1000 * 1.05 ^ 2, 2)", "12345678901234567.89 * 10.0 ^ 2",
       "10.0 ^ 1e9", "power(2, 0.5)"],
    "char_padding": expand("{}({})", ["", "octet_length", "length", "concat", "upper"], CHARS)
    + expand("{} {}", CHARS, ["LIKE 'a'", "LIKE 'a %'", "~ 'a$'", "|| 'x'", "= 'a'", "= 'a '::text",
                              "SIMILAR TO 'a'"])
    + expand("({})::{}", CHARS, ["text", "varchar", "varchar(2)", "bpchar", "char(2)"]),
    "regexes": expand("'order 2027 abcdef\nZürich A.x' {} '{}'", ["~", "!~*"], REGEXES)
    + expand("substring('order 2027 abcdef\nZürich A.x' FROM '{}')", REGEXES)
    + expand("regexp_replace('order 2027 abc\nü', '{}', '<\\1\\&\\\\>', '{}')", REGEXES,
             ["", "g", "gin"])
    + expand("regexp_count('abcabc 2027', '{}')", REGEXES)
    + expand("'a.c%' SIMILAR TO '{}'", ["a%", "a", "%(b|.)_\\%", "[a-c]._+", "abc%", "a.c#%"])
    + ["'a%' SIMILAR TO 'a#%' ESCAPE '#'", "regexp_like('A', 'a', 'z')"],
    "comparisons": expand("{} {} {}", SAMPLES, ["=", "<", "IS DISTINCT FROM"], SAMPLES)
    + expand("{} {} {}", STRINGS + ["'a  '"], ["=", ">="], STRINGS + ["'a  '"]),
    "common_types": expand("{}({}, {})", ["coalesce", "greatest", "least"], SAMPLES, SAMPLES)
    + expand("CASE WHEN false THEN {} ELSE {} END", SAMPLES, SAMPLES)
    + expand("nullif({}, {})", SAMPLES, SAMPLES),
    "logic": expand("{} {} {}", ["true", "false", "NULL"], ["AND", "OR"], ["true", "false", "NULL"])
    + expand("{} IS {}", ["true", "false", "NULL::boolean"],
             ["TRUE", "NOT FALSE", "UNKNOWN", "NULL"])
    + expand("{} {} ({})", ["1", "NULL::integer"], ["IN", "NOT IN"], ["1, 2", "2, NULL", "1.0, 3"])
    + expand("2 {} BETWEEN {} AND {}", ["", "NOT"], ["1", "3", "NULL"], ["1", "2.5", "NULL"])
    + ["NOT 1", "CASE 2 WHEN 1 THEN 'a' WHEN 2 THEN 'b' END", "CASE WHEN true THEN 1 END"],
    "concatenation": expand("{} || {}", SAMPLES + STRINGS, ["'x'", "1", "NULL"])
    + expand("concat({}, 'x')", SAMPLES + STRINGS),
    "like": expand("{} {} '{}'", STRINGS + ["'50%_a'"], ["LIKE", "NOT ILIKE"],
                   ["", "%", "a", "a%", "_", "Z_r%", "z%h%F", "%h", "%_%_", r"50\%\_a", "1\\"])
    + expand("'5%\\' LIKE '{}' ESCAPE '{}'", ["5!%\\", "5%", "5!!%"], ["!", "", "!!"]),
    "strings": expand("{}({})", ["length", "btrim", "ltrim", "rtrim", "reverse"], STRINGS)
    + expand("{}('Hbf 1')", ["lower", "upper", "octet_length"])
    + expand("{}('Zürich', {})", ["left", "right", "substr", "lpad", "rpad", "repeat"],
             [-9, -2, 0, 2, 9])
    + expand("substring('Zürich' FROM {} FOR {})", [-1, 2, 9], [-1, 0, 3, 2147483647])
    + expand("{}('üaübü', '{}')", ["strpos", "btrim", "ltrim", "rtrim", "starts_with"],
             ["", "ü", "bü"])
    + expand("split_part('a,b,,c', '{}', {})", [",", ""], [-5, -1, 0, 1, 3, 5])
    + expand("replace('aaa', '{}', '{}')", ["", "a", "aa"], ["", "ü"])
    + ["lpad('a', 6, 'xü')", "position('r' IN 'Zürich')", "trim(BOTH 'x' FROM 'xax')", "length(1)"],
    "time_arithmetic": expand("{} {} {}", TIMES, "+-", TIMES + ["30", "'1 day'"])
    + expand("{} {} {}", TIMES[-2:], "*/", ["3", "0", "0.3", "(-7.5)", "1e12"])
    + expand("{} AT TIME ZONE '{}'", TIMES[1:4], ["UTC", "Asia/Kolkata", "PST", "UTC+3", "Mars"])
    + ["interval '2027-01-31'", "date '2027-01-31' + 2147483647",
       "timestamp 'infinity' + interval '1 day'",
       "to_timestamp(1800000000.5)", "make_date(2027, 2, 28)", "make_date(2027, 2, 29)",
       "interval '1 month' = interval '30 days'", "now() = current_timestamp",
       "current_date = now()::date", "'today'::date = current_date"],
    "interval_fields": expand("interval '{}' {}", ["2", "-1.5", "14 mons 3 days 04:05:06.7"],
                              ["year", "month", "day", "hour", "minute", "second"]),
    # A simple query's literals become parameters, which must not change their meaning.
    "literal_contexts": expand("'{}'::interval {}", ["2", "3 days"], ["day", "minute"])
    + expand("CAST(('{}') AS interval {})", ["2", "3 days"], ["day", "minute"])
    + expand("{} {} BETWEEN {}", ["'2027-01-08 12:00'", "('2027-01-08 12:00')"], ["", "NOT"],
             ["date '2027-01-08' AND timestamp '2027-01-08 06:00'"])
    + ["'010' BETWEEN 1 AND '1'::text", "('010', 1) IN ((11, 1), ('010'::text, 1))",
       "('2027-01-08 12:00', 1) IN ((date '2027-01-09', 1), (timestamp '2027-01-08 12:00', 1))",
       "CASE '1' WHEN '01' THEN 1 ELSE 2 END", "-2147483648", "- 9223372036854775808", "-5 % 3",
       "-2 ^ 2", "-0.0::float8", "-32768::smallint", "'abcd'::varchar(2)", "varchar(2) 'abcd'",
       "'1.005'::dec(5,2)", "'ab'::bpchar(1)", "'a'\n'b'", "timestamp(0) '2027-01-08 04:05:06.7'",
       "extract('year' FROM date '2027-01-08')", "'a' IS NULL", "1 WHERE 'yes' LIMIT '1'"],
    "time_fields": expand("extract({} FROM {})", TIME_FIELDS, TIMES)
    + expand("extract({} FROM {} '-infinity')", TIME_FIELDS, ["date", "timestamp", "timestamptz"])
    + expand("date_part('{}', {})", ["second", "hour", "epoch"], TIMES)
    + expand("date_trunc('{}', {})", TIME_FIELDS[:13] + ["fortnight"], TIMES),
}
TIME_ZONE_GROUPS = ["literals", "casts", "time_arithmetic", "time_fields"]

COLUMN_VALUES = {
    "smallint": ["-32768", "-1", "0", "200", "32767"],
    "bigint": ["-9223372036854775808", "-257", "119", "120", "9223372036854775807", "256"],
    "numeric": ["-100", "-99.5", "-0.001", "0.00", "1.50", "15", "1e30", "NaN", "inf", "-inf"],
    "real": ["-1e30", "0", "0.1", "NaN"],
    "numeric(6,2)": ["-9999.99", "0.005", "10"],
    "double precision": ["-1e100", "-0.5", "0", "1e-5", "Infinity", "NaN"],
    "text": ["", "a", "a b", "ab", "B", "ü", "x" * 100],
    "char(3)": ["a", "ab", "b  "],
    "boolean": ["t", "f"],
    "date": ["-infinity", "0044-03-15 BC", "1999-12-31", "2000-01-01", "infinity"],
    "timestamptz": ["1999-12-31 23:59:59.999999+00", "2027-01-08 04:05+05", "infinity"],
    "interval": ["-1 day", "23:00", "1 mon", "31 days", "1 year -01:00"],
    "uuid": ["00000000-0000-0000-0000-000000000001", "00010000-0000-0000-0000-000000000000",
             "ff" * 16],
}


@pytest.mark.parametrize(
    "group, time_zone", [(group, zone) for group in EXPRESSIONS for zone in TIME_ZONES
                         if zone == "UTC" or group in TIME_ZONE_GROUPS])
def test_expressions(connections, group, time_zone):
    for connection in connections:
        connection.execute(f"SET TIME ZONE '{time_zone}'")
    assert_same_results(connections, [f"SELECT {each}" for each in EXPRESSIONS[group]])


@pytest.mark.parametrize("type_name", LITERALS)
def test_binary_parameters(connections, type_name):
    """What PostgreSQL sends in binary format reads back as the same value."""
    connection, reference = connections
    compared_count = 0
    for text in LITERALS[type_name]:
        query = f"SELECT '{text}'::{type_name}"
        binary_result = run_query(reference, query, pq.Format.BINARY)
        if isinstance(binary_result, str):
            continue
        actual = run_query(connection, f"SELECT $1::{type_name}", parameters=binary_result[1][0],
                           param_formats=[pq.Format.BINARY])
        assert actual == run_query(reference, query), text
        compared_count += 1
    assert compared_count > 0


@pytest.mark.parametrize("type_name", COLUMN_VALUES)
def test_stored_values(connections, table_name, type_name):
    """Each type as a primary key, as a stored column, and as the input of aggregates."""
    values = COLUMN_VALUES[type_name]
    for connection in connections:
        connection.execute(f"CREATE TABLE {table_name} (k {type_name} PRIMARY KEY, v {type_name})")
    statements = [f"INSERT INTO {table_name} VALUES ('{value}', '{value}')"
                  for value in reversed(values + values[:1])]
    statements += expand("SELECT * FROM {0} WHERE {1} {2} '{3}' ORDER BY {1} DESC",
                         [table_name], "kv", ["=", "<", ">="], values)
    statements.append(f"UPDATE {table_name} SET v = NULL WHERE k = '{values[0]}' RETURNING *")
    aggregates = ["count", "sum", "avg"] + ([] if type_name == "uuid" else ["min", "max"])
    statements += expand(f"SELECT {{}}(v) FROM {table_name}", aggregates)
    assert_same_results(connections, statements)
    connections[0].execute(f"DROP TABLE {table_name}")


@pytest.mark.parametrize("pattern", ["(?b)a+", "(?e)a", "[[.space.]]"])
def test_regex_that_would_match_differently_is_refused(connections, pattern):
    assert run_query(connections[0], f"SELECT substring('aab' FROM '{pattern}')") == "0A000"


def test_nested_calls_with_many_arguments(connections):
    """Each call expands to a tree, whose depth must not overflow the stack."""
    queries = ["SELECT " + f"{name}(" * 30 + "1" + (", 2" * 99 + ")") * 30
               for name in ("concat", "greatest")]
    assert_same_results(connections, queries + ["SELECT concat(1" + ", 2" * 100 + ")"])


def test_random_values_differ_between_rows_and_sessions(cluster, table_name):
    cluster.execute(f"CREATE TABLE {table_name} (id uuid PRIMARY KEY DEFAULT gen_random_uuid(), "
                    "n integer)")
    for site in (1, 2):
        cluster.execute(f"INSERT INTO {table_name} (n) SELECT generate_series FROM "
                        "generate_series(1, 1500)", site=site)
    ids = [row[0] for row in cluster.execute(f"SELECT id FROM {table_name}")]
    assert len(set(ids)) == 3000
    assert {each.version for each in ids} == {4}
