"""The modifier and the domain of a record's field. PostgreSQL is the control."""

import uuid

import pytest

from support import assert_script_results

SCHEMA = """
CREATE DOMAIN positive AS integer NOT NULL CHECK (VALUE > 0)
CREATE DOMAIN amount AS numeric(5, 1)
CREATE TABLE items (id integer PRIMARY KEY, price numeric(5, 1), code varchar(3), tag char(4),
  weight positive, prices numeric(5, 1)[])
INSERT INTO items VALUES (1, 1, 'a', 'a', 1, '{1}')
CREATE VIEW weights AS SELECT weight, weight::integer AS base FROM items
CREATE FUNCTION find_item(key integer) RETURNS items LANGUAGE plpgsql
  AS 'DECLARE i items; BEGIN SELECT * INTO i FROM items WHERE id = key; RETURN i; END'
CREATE FUNCTION select_item(key integer) RETURNS items LANGUAGE sql
  AS 'SELECT * FROM items WHERE id = key'
CREATE FUNCTION get_base() RETURNS integer LANGUAGE sql AS 'SELECT weight FROM items'
CREATE FUNCTION get_weight() RETURNS positive LANGUAGE sql AS 'SELECT weight FROM items'
CREATE FUNCTION get_amount() RETURNS amount LANGUAGE sql AS 'SELECT price FROM items'
"""

OUTER_JOIN = "SELECT items.* FROM (SELECT) s LEFT JOIN items ON false"


def make_case(body, expected):
    return ("CREATE OR REPLACE FUNCTION run_case() RETURNS text LANGUAGE plpgsql AS $$ DECLARE"
            f" r record; s record; i items; j items; c refcursor; BEGIN {body}; END $$\n"
            f"SELECT run_case() /* {body} */\n-- expected: {expected}\n")


def make_assignment_cases(value, expected, *queries):
    """Assigns `value` to the first field of a record that each of `queries` defines."""
    return "".join(make_case(f"SELECT * INTO i FROM items; FOR r IN {query} LOOP r.x := {value}; "
                             "END LOOP; RETURN r.x", expected) for query in queries)


def list_queries(*expressions):
    return [f"SELECT {expression} AS x FROM items" for expression in expressions]


def make_many_records_case():
    """Each of 7 records has 3 layouts that differ only in a modifier."""
    names = [f"r{number}" for number in range(7)]
    assignments = " ".join(
        f"IF k = 1 THEN SELECT 1::numeric(5, 1) AS x INTO {name}; "
        f"ELSIF k = 2 THEN SELECT 1::numeric(5, 2) AS x INTO {name}; "
        f"ELSE SELECT 1::numeric(5, 3) AS x INTO {name}; END IF;" for name in names)
    # PostgreSQL caches an assignment's modifier, so each call needs a new function.
    return "".join(f"""
CREATE OR REPLACE FUNCTION add_fields(k integer) RETURNS text LANGUAGE plpgsql AS $$
  DECLARE copy record; {" ".join(f"{name} record;" for name in names)}
  BEGIN {assignments} copy := r0; copy.x := 0.11111; r1.x := 0.11111; r2.x := r2.x;
  RETURN copy.x + {" + ".join(f"{name}.x" for name in names)}; END $$
SELECT add_fields({scale})
-- expected: 6.{"2" * scale}
""" for scale in (1, 2, 3))


CASES = {
    "without_modifier": make_assignment_cases("12.3456", "12.3456", *list_queries(
        "lag(price, 0) OVER ()", "first_value(price) OVER ()", "max(price)", "unnest(prices)",
        "mode() WITHIN GROUP (ORDER BY price)", "(array_agg(price))[1]", "price::numeric",
        "coalesce(first_value(price) OVER (), price)", "(SELECT lead(price) OVER () FROM items)"),
        "SELECT x FROM items, unnest(prices) x",
        "WITH w AS MATERIALIZED (SELECT lag(price) OVER () AS x FROM items) TABLE w",
        "SELECT price AS x FROM items UNION SELECT lag(price) OVER () FROM items")
    + make_assignment_cases("'abcdef'", "abcdef", *list_queries(
        "max(tag)", "first_value(code) OVER ()"))
    + make_assignment_cases("'{abcdef}'", "{abcdef}", *list_queries(
        "array_agg(code)", "array_append(ARRAY[code], code)")),
    "with_modifier": make_assignment_cases("12.3456", "12.3", *list_queries(
        "price", "coalesce(price, price)", "greatest(price, price)", "nullif(price, 0)", "i.price",
        "prices[1]", "(lag(price) OVER ())::numeric(5, 1)", "(SELECT items.price)", "get_amount()",
        "CASE WHEN id = 1 THEN price ELSE price END"),
        "SELECT price AS x FROM find_item(1)", "SELECT price AS x FROM items GROUP BY price",
        "WITH w AS MATERIALIZED (TABLE items) SELECT price AS x FROM w",
        "SELECT price AS x FROM items UNION SELECT price FROM items",
        "UPDATE items SET price = 1 RETURNING price AS x")
    + make_case("SELECT * INTO r FROM items; s := r; SELECT 1.25 INTO s.price; s.prices[1] := 1.25;"
                " s.tag := 'b'; RETURN concat(s.price, s.prices, r.tag, s.tag, '.')",
                "1.3{1.3}a   b   .")
    + make_assignment_cases("'{abcdef}'", "ERROR 22001", *list_queries(
        "ARRAY[code]", "ARRAY(SELECT code FROM items)"))
    + make_case("OPEN c FOR TABLE items; FETCH c INTO r; r.code := 'abcd'", "ERROR 22001"),
    "without_domain": make_assignment_cases("-1", "-1", *list_queries(
        "weight::integer", "+weight", "int4(weight)", "max(weight)", "get_base()",
        "i.weight::integer", "get_weight()::integer", "(SELECT weight::integer)",
        "lag(weight::integer) OVER ()", "coalesce(weight::integer, weight)"),
        "SELECT base AS x FROM weights", "SELECT x FROM get_base() x",
        "SELECT DISTINCT weight::integer AS x FROM items ORDER BY weight::integer",
        "SELECT x FROM items, LATERAL (SELECT weight::integer AS x) l",
        "WITH w AS MATERIALIZED (SELECT weight::integer AS x FROM items) TABLE w",
        "UPDATE items SET price = 1 RETURNING weight::integer AS x"),
    "with_domain": make_assignment_cases("-1", "ERROR 23514", *list_queries(
        "weight", "i.weight", "get_weight()", "(SELECT weight)"),
        "SELECT weight AS x FROM weights", "SELECT weight AS x FROM find_item(1)",
        "WITH w AS MATERIALIZED (TABLE items) SELECT DISTINCT weight AS x FROM w"),
    "domain_of_choices": make_assignment_cases("-1", "ERROR 23514", *list_queries(
        "coalesce(weight, i.weight)", "CASE WHEN id = 1 THEN weight ELSE get_weight() END",
        "greatest(weight, weight)", "lag(weight) OVER ()", "(SELECT coalesce(weight, weight))"),
        "SELECT * FROM (VALUES (i.weight), (i.weight)) v(x)",
        "SELECT weight AS x FROM items GROUP BY ROLLUP (weight)",
        "SELECT weight AS x FROM items FULL JOIN weights USING (weight)")
    + make_assignment_cases("-1", "-1", *list_queries(
        "coalesce(weight, 1)", "CASE WHEN id = 1 THEN weight END", "lag(weight, 1, 1) OVER ()",
        "CASE WHEN id = 1 THEN int4(weight) ELSE weight END", "greatest(weight, i.weight::integer)",
        "(SELECT coalesce(weight, weight::integer))", "(SELECT coalesce(weight::integer, weight))"),
        "SELECT * FROM (VALUES (i.weight), (i.weight::integer)) v(x)",
        "SELECT coalesce(weight::integer, weight) AS x FROM items GROUP BY weight",
        "SELECT coalesce(base, weight) AS x FROM weights",
        "UPDATE items SET price = 1 RETURNING coalesce(weight::integer, weight) AS x"),
    "view_row": """
CREATE VIEW nested AS SELECT coalesce(weight, weight) AS weight, base, get_weight() FROM weights
""" + "".join(make_case(f"DECLARE v {declaration}; BEGIN {body}; RETURN 'assigned'; END", expected)
              for declaration, body, expected in [
                  ("nested", "v.weight := 0", "ERROR 23514"),
                  ("nested%ROWTYPE", "v.get_weight := NULL", "ERROR 23502"),
                  ("nested", "v.base := 0", "assigned"),
                  ("nested", "SELECT 0, 0, 1 INTO v", "ERROR 23514"),
                  ("nested", "v := ROW(0, 0, 1)", "ERROR 23514"),
                  ("nested.get_weight%TYPE := 1", "v := 0", "ERROR 23514")]),
    "view_of_own_row_type": """
CREATE FUNCTION list_weights() RETURNS SETOF weights LANGUAGE sql AS 'SELECT weight, 1 FROM items'
CREATE OR REPLACE VIEW weights AS SELECT * FROM list_weights()
""" + make_case("DECLARE v weights; BEGIN SELECT * INTO v FROM weights; RETURN v.weight; END", "1"),
    "result_of_view_type": """
CREATE FUNCTION list_weights() RETURNS SETOF weights LANGUAGE sql AS 'TABLE weights'
""" + make_assignment_cases("-1", "ERROR 23514", "SELECT weight AS x FROM list_weights()")
    + make_assignment_cases("-1", "-1", "SELECT base AS x FROM list_weights()"),
    "trigger_row": """
CREATE FUNCTION change_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END'
CREATE TRIGGER change_row BEFORE UPDATE ON items FOR EACH ROW EXECUTE FUNCTION change_row()
""" + "".join(f"""
CREATE OR REPLACE FUNCTION change_row() RETURNS trigger LANGUAGE plpgsql
  AS $$DECLARE r record; BEGIN {body}; NEW.weight := 2; RETURN NEW; END$$
UPDATE items SET price = 2 RETURNING weight /* {body} */
-- expected: {expected}
""" for body, expected in [
        ("NEW.weight := 0", "ERROR 23514"), ("NEW.weight := NULL", "ERROR 23502"),
        ("OLD.weight := NEW.price - 2", "ERROR 23514"), ("NEW.weight := NEW.price", "2"),
        ("SELECT 0 INTO NEW.weight", "ERROR 23514"), ("r := NEW; r.weight := 0", "ERROR 23514"),
        ("IF NEW.price = 3 THEN NEW.weight := 0; END IF", "2"),
        ("BEGIN NEW.weight := 0; RETURN NULL; EXCEPTION WHEN check_violation THEN END", "2")]),
    "upsert_with_trigger": """
CREATE FUNCTION change_row() RETURNS trigger LANGUAGE plpgsql
  AS 'BEGIN NEW.weight := NEW.price; RETURN NEW; END'
CREATE TRIGGER change_row BEFORE INSERT OR UPDATE ON items
  FOR EACH ROW EXECUTE FUNCTION change_row()
INSERT INTO items VALUES (1, 3, '', '', 1) ON CONFLICT (id) DO UPDATE SET price = 4 RETURNING weight
-- expected: 4
""" + make_case("DECLARE name text; BEGIN UPDATE items SET price = 0; EXCEPTION WHEN others THEN "
                "GET STACKED DIAGNOSTICS name = CONSTRAINT_NAME; RETURN name; END",
                "positive_check"),
    "upsert_with_long_check": """
CREATE DOMAIN address AS text CHECK (VALUE ~ '^[a-z]+@[a-z]+$' AND length(VALUE) > 3
  AND VALUE NOT LIKE '%x%' AND VALUE = lower(VALUE) AND length(VALUE) < 99)
CREATE TABLE people (id integer PRIMARY KEY, email address)
CREATE FUNCTION clean_row() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN
  NEW.email := lower(trim(coalesce(NEW.email, 'a@b' || NEW.id::text)));
  NEW.email := replace(replace(replace(NEW.email, ' ', ''), '.', ''), '-', ''); RETURN NEW; END$$
CREATE TRIGGER clean_row BEFORE INSERT OR UPDATE ON people
  FOR EACH ROW EXECUTE FUNCTION clean_row()
INSERT INTO people VALUES (1, 'aa@b')
INSERT INTO people VALUES (1, 'cc@d') ON CONFLICT (id) DO UPDATE SET email = excluded.email
  RETURNING email
-- expected: cc@d
INSERT INTO people VALUES (1, 'cc@d') ON CONFLICT (id) DO UPDATE SET email = NULL
-- expected: ERROR 23514
""",
    "null_of_domain": "".join(make_case(f"{body}; RETURN i.weight IS NULL", "true") for body in (
        "SELECT * INTO i FROM find_item(9)", "SELECT * INTO i FROM select_item(9)",
        f"WITH w AS MATERIALIZED ({OUTER_JOIN}) SELECT * INTO i FROM w",
        f"FOR i IN {OUTER_JOIN} UNION {OUTER_JOIN} LOOP END LOOP",
        "OPEN c FOR SELECT * FROM find_item(9); FETCH c INTO i", "SELECT j.* INTO i",
        "SELECT * INTO r FROM find_item(9); SELECT 1, 1, '', '', r.weight, NULL INTO i",
        "SELECT id, price, code, tag, lag(weight) OVER (), prices INTO i FROM items",
        "SELECT 1, 1, '', '', (SELECT weight FROM items WHERE false), NULL INTO i",
        "i := ROW(1, 1, '', '', j.weight, NULL)"))
    + make_case("SELECT 1, 1, '', '', weight::integer, NULL INTO i FROM find_item(9)",
                "ERROR 23502"),
    "cast_beside_routine": """
CREATE TABLE copies AS SELECT get_base(), id::amount AS total FROM items
SELECT domain_name FROM information_schema.columns
  WHERE (table_schema, table_name, column_name) = (current_schema(), 'copies', 'total')
-- expected: amount
""",
    "many_records": make_many_records_case(),
}


def assert_case_results(server, name):
    schema = f"fields_{uuid.uuid4().hex}"
    with server.connect() as connection:
        connection.execute(f"CREATE SCHEMA {schema}")
        try:
            connection.execute(f"SET search_path = {schema}")
            assert_script_results(connection, SCHEMA + CASES[name])
        finally:
            connection.execute(f"DROP SCHEMA {schema} CASCADE")


@pytest.mark.parametrize("name", CASES)
def test_interlock_has_expected_results(start_cluster, name):
    assert_case_results(start_cluster(), name)


@pytest.mark.parametrize("name", CASES)
def test_postgresql_has_expected_results(postgresql, name):
    assert_case_results(postgresql, name)
