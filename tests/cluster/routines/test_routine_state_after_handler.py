"""After a handler, a routine has the same variables, cursors and rows as in PostgreSQL."""
import pytest

from support import fetch_value

BODIES = {
    "rejected_domain_value": """
        DECLARE credit {table}.credit%TYPE := 5; BEGIN
          BEGIN SELECT -4 INTO credit; EXCEPTION WHEN check_violation THEN NULL; END;
          RETURN NEXT credit; END""",
    "rejected_null": """
        DECLARE credit integer NOT NULL := 5; BEGIN
          BEGIN SELECT NULL INTO credit; EXCEPTION WHEN null_value_not_allowed THEN NULL; END;
          RETURN NEXT credit; END""",
    "rejected_loop_value": """
        DECLARE credit {table}.credit%TYPE; BEGIN
          BEGIN FOR credit IN VALUES (3), (-4) LOOP RETURN NEXT credit; END LOOP;
          EXCEPTION WHEN check_violation THEN NULL; END;
          RETURN NEXT credit;
          FOR credit IN SELECT 1 WHERE false LOOP END LOOP;
          RETURN NEXT credit; END""",
    "rejected_fetched_value": """
        DECLARE credit {table}.credit%TYPE; rows CURSOR FOR VALUES (3), (-4); BEGIN
          OPEN rows; FETCH rows INTO credit;
          BEGIN FETCH rows INTO credit; EXCEPTION WHEN check_violation THEN NULL; END;
          RETURN NEXT credit; END""",
    "targets_beside_rejected_null": """
        DECLARE count integer := 4; id integer NOT NULL := 5; price integer := 6; BEGIN
          BEGIN SELECT 7, NULL::integer, 9 INTO count, id, price;
          EXCEPTION WHEN null_value_not_allowed THEN NULL; END;
          RETURN NEXT count; RETURN NEXT id; RETURN NEXT price;
          SELECT 1, 2 INTO id, price; RETURN NEXT id; RETURN NEXT price; END""",
    "target_after_rejected_loop_value": """
        DECLARE credit {table}.credit%TYPE; price integer; BEGIN
          BEGIN FOR credit, price IN VALUES (3, 1), (-4, 2) LOOP RETURN NEXT price; END LOOP;
          EXCEPTION WHEN check_violation THEN NULL; END;
          RETURN NEXT price;
          FOR credit, price IN SELECT 1, 2 WHERE false LOOP END LOOP;
          RETURN NEXT price; END""",
    "target_after_rejected_fetched_value": """
        DECLARE credit {table}.credit%TYPE; price integer;
          rows CURSOR FOR VALUES (3, 1), (-4, 2); BEGIN
          OPEN rows; FETCH rows INTO credit, price;
          BEGIN FETCH rows INTO credit, price; EXCEPTION WHEN check_violation THEN NULL; END;
          RETURN NEXT price;
          FETCH rows INTO credit, price; RETURN NEXT price; END""",
    "rejected_assignment": """
        DECLARE credit {table}.credit%TYPE := 5; BEGIN
          BEGIN credit := -4; EXCEPTION WHEN OTHERS THEN NULL; END;
          RETURN NEXT credit; END""",
    "cursor_of_rolled_back_block": """
        DECLARE rows refcursor; value integer; BEGIN
          BEGIN INSERT INTO {table} VALUES (9); OPEN rows FOR SELECT credit FROM {table};
            RAISE 'undo'; EXCEPTION WHEN raise_exception THEN NULL; END;
          FETCH rows INTO value; RETURN NEXT value;
        EXCEPTION WHEN invalid_cursor_name THEN RETURN NEXT -1; END""",
    "cursor_in_retry_loop": """
        DECLARE rows CURSOR FOR SELECT 1; BEGIN FOR attempt IN 1..2 LOOP
          BEGIN OPEN rows; RETURN NEXT attempt; RAISE 'retry';
          EXCEPTION WHEN OTHERS THEN NULL; END; END LOOP; END""",
    "closed_cursor": """
        DECLARE rows CURSOR FOR SELECT 1; BEGIN FOR attempt IN 1..2 LOOP
          BEGIN OPEN rows; CLOSE rows; RETURN NEXT attempt; RAISE 'retry';
          EXCEPTION WHEN OTHERS THEN NULL; END; END LOOP; END""",
    "rows_before_query_error": """
        BEGIN RETURN QUERY SELECT 6 / (3 - n) FROM generate_series(1, 5) n;
        EXCEPTION WHEN division_by_zero THEN NULL; END""",
    "loop_ends_before_failing_row": """
        DECLARE value integer; BEGIN
          FOR value IN SELECT 600 / (30 - n) FROM generate_series(1, 50) n LOOP
            RETURN NEXT value; EXIT; END LOOP;
        EXCEPTION WHEN division_by_zero THEN RETURN NEXT -1; END""",
}
OPEN_CASES = ("rows_before_query_error", "loop_ends_before_failing_row")
OPEN_MARK = pytest.mark.xfail(strict=True, reason="CLI-14: the query is computed whole")


@pytest.mark.parametrize("case", [
    pytest.param(case, marks=[OPEN_MARK] if case in OPEN_CASES else []) for case in BODIES])
def test_function_result_equals_postgresql(connections, table_name, case):
    results = []
    for connection in connections:
        connection.execute(f"""
            CREATE DOMAIN {table_name}_credit AS integer CHECK (VALUE >= 0);
            CREATE TABLE {table_name} (credit {table_name}_credit);
            CREATE FUNCTION {table_name}() RETURNS SETOF integer LANGUAGE plpgsql
              AS $${BODIES[case].format(table=table_name)}$$""")
        results.append(fetch_value(connection, f"SELECT ARRAY(SELECT {table_name}())"))
    assert results[0] == results[1]
