"""A value that already has a domain keeps it, and is not checked again."""

import pytest

from support import BY_SITE, SUCCESS, fetch_value, try_statement


def collect_outcomes(connection, setup, statements):
    """Returns the SQLSTATE of each of `statements` after `setup`, and leaves no object."""
    outcomes = {}
    connection.execute(f"CREATE SCHEMA domain_copies; SET search_path = domain_copies; {setup}")
    try:
        for statement in statements:
            outcomes[statement] = try_statement(connection, statement)
    finally:
        connection.execute("DROP SCHEMA domain_copies CASCADE")
    return outcomes


@pytest.fixture
def compare_outcomes(start_cluster, postgresql):
    def compare(setup, statements):
        with start_cluster().connect() as actual, postgresql.connect() as expected:
            assert (collect_outcomes(actual, setup, statements)
                    == collect_outcomes(expected, setup, statements))
    return compare


def test_copy_keeps_domain_beside_cast(compare_outcomes):
    queries = ["p::int AS a, p AS b FROM source GROUP BY 1, 2",
               "p AS a, p::int AS b FROM source GROUP BY 1, 2",
               "p::int AS a, p AS b FROM source GROUP BY ROLLUP (1, 2)",
               "p::int AS a, p AS b FROM source GROUP BY p",
               "coalesce(p::int, p) AS a, coalesce(p, p) AS b FROM source GROUP BY 1, 2",
               "DISTINCT p::int AS a, p AS b FROM source",
               "DISTINCT ON (p::int, p) p::int AS a, p AS b FROM source",
               "lag(p::int) OVER () AS a, lag(p) OVER () AS b FROM source",
               "DISTINCT lag(p) OVER () AS a, lag(p::int) OVER () AS b FROM source "
               "ORDER BY lag(p::int) OVER ()"]
    compare_outcomes(
        "CREATE DOMAIN positive AS int CHECK (VALUE > 0); CREATE TABLE source (p positive)",
        [statement for index, query in enumerate(queries) for statement in (
            f"CREATE TABLE copy{index} AS SELECT {query}",
            f"INSERT INTO copy{index} (a) VALUES (0)", f"INSERT INTO copy{index} (b) VALUES (0)")])


def test_null_of_outer_join_can_be_copied(compare_outcomes):
    compare_outcomes("""
        CREATE DOMAIN amount AS int NOT NULL;
        CREATE TABLE source (id int, amount amount); INSERT INTO source VALUES (1, 1)""", [
        "CREATE TABLE copy AS SELECT a.id, b.amount FROM source a LEFT JOIN source b ON false",
        "CREATE UNIQUE INDEX ON copy (id)",
        "UPDATE copy SET amount = CASE WHEN id = 5 THEN amount ELSE amount END",
        "UPDATE copy SET amount = CASE WHEN id = 5 THEN 1 ELSE amount END",
        "UPDATE copy SET amount = coalesce(amount, amount)",
        "UPDATE copy SET amount = amount::int",
        "UPDATE copy SET amount = x.amount FROM (SELECT amount FROM copy) x",
        "UPDATE copy SET amount = x.amount FROM (SELECT amount::int FROM copy) x",
        "UPDATE copy SET amount = (SELECT amount FROM source WHERE id = copy.id + 1)",
        "UPDATE copy SET (id, amount) = (SELECT id, amount FROM copy)",
        "UPDATE copy SET (id, amount) = (SELECT id, amount::int FROM copy)",
        "INSERT INTO copy VALUES (2, (SELECT amount FROM copy WHERE id = 1))",
        "INSERT INTO copy VALUES (3, (SELECT amount FROM copy WHERE id = 1)), (4, NULL)",
        "INSERT INTO copy VALUES (1, 1) ON CONFLICT (id) DO UPDATE SET amount = copy.amount",
        "INSERT INTO copy TABLE copy ON CONFLICT (id) DO UPDATE SET amount = excluded.amount",
        "INSERT INTO copy VALUES (1, 1) ON CONFLICT (id) DO UPDATE SET amount = NULL",
        "DO $$DECLARE r record; BEGIN FOR r IN SELECT * FROM copy LOOP "
        "INSERT INTO copy VALUES (r.id + 10, r.amount); END LOOP; END$$"])


def test_trigger_assigns_null_of_same_domain(compare_outcomes):
    values = ["OLD.n", "OLD.n::int", "NULL", "OLD.n + 1", "coalesce(OLD.n, OLD.n)",
              "(SELECT n FROM documents WHERE id < 0)", "(SELECT id FROM documents WHERE id < 0)",
              "n FROM documents WHERE id < 0"]
    branches = " ".join(f"WHEN {index} THEN NEW.n := {value};"
                        for index, value in enumerate(values))
    compare_outcomes(f"""
        CREATE DOMAIN version AS int NOT NULL;
        CREATE TABLE documents (id int PRIMARY KEY, n version);
        CREATE FUNCTION set_version() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN
          CASE NEW.id {branches} END CASE; NEW.n := coalesce(NEW.n, 0) + 1; RETURN NEW; END';
        CREATE TRIGGER set_version BEFORE INSERT ON documents
          FOR EACH ROW EXECUTE FUNCTION set_version()""",
                     [f"INSERT INTO documents VALUES ({index}, 0)" for index in range(len(values))])


UPSERT = "INSERT INTO sessions VALUES (1, 'abcd') ON CONFLICT (id) DO UPDATE SET token = "


def create_sessions(connection, body):
    connection.execute(f"""
        CREATE DOMAIN token AS text CHECK (length(VALUE) > 3);
        CREATE TABLE sessions (id int PRIMARY KEY, token token DEFAULT gen_random_uuid());
        INSERT INTO sessions VALUES (1, 'abcd');
        CREATE FUNCTION set_token() RETURNS trigger LANGUAGE plpgsql
          AS $$BEGIN {body}; RETURN NEW; END$$;
        CREATE TRIGGER set_token BEFORE UPDATE ON sessions
          FOR EACH ROW EXECUTE FUNCTION set_token()""")


@pytest.mark.parametrize("body", [
    "NEW.token := upper(NEW.token)",
    "NEW.token := lower(NEW.token); NEW.token := upper(NEW.token)"])
def test_upsert_assigns_volatile_value_beside_trigger(start_cluster, body):
    connection = start_cluster().connect()
    create_sessions(connection, body)
    for value in ("gen_random_uuid()", "DEFAULT"):
        assert fetch_value(connection, f"{UPSERT}{value} RETURNING token ~ '^[-0-9A-F]{{36}}$'")
    assert try_statement(connection, UPSERT + "left(gen_random_uuid()::text, 1)") == "23514"


def test_update_with_volatile_value_inlines_trigger(start_cluster):
    connection = start_cluster().connect()
    create_sessions(connection, "NEW.token := upper(NEW.token)")
    plan = connection.execute("EXPLAIN ANALYZE UPDATE sessions SET token = DEFAULT").fetchall()
    assert sum(line.startswith("Round") for line, in plan) == 1, plan


@pytest.mark.parametrize("statement", ["UPDATE sessions SET token = ", UPSERT],
                         ids=["update", "upsert"])
def test_trigger_checks_replaced_volatile_value(start_cluster, statement):
    connection = start_cluster().connect()
    create_sessions(connection, "NEW.token := upper(NEW.token); NEW.token := 'abcd'")
    assert try_statement(connection, statement + "left(gen_random_uuid()::text, 1)") == "23514"
    assert try_statement(connection, statement + "gen_random_uuid()") == SUCCESS


def test_upsert_checks_the_volatile_value_that_it_stores(start_cluster):
    connection = start_cluster(2, 1).connect(1)
    connection.execute(f"""
        CREATE DOMAIN digit AS int CHECK (VALUE < 5) CHECK (VALUE < 2 OR VALUE >= 2);
        CREATE TABLE draws (site int PRIMARY KEY, a digit, b digit) {BY_SITE};
        INSERT INTO draws VALUES (2, 0, 0);
        CREATE FUNCTION negate() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN
          NEW.a := abs(NEW.a); NEW.a := -NEW.a; NEW.b := abs(NEW.b); NEW.b := -NEW.b;
          RETURN NEW; END$$;
        CREATE TRIGGER first BEFORE UPDATE ON draws FOR EACH ROW EXECUTE FUNCTION negate();
        CREATE TRIGGER second BEFORE UPDATE ON draws FOR EACH ROW EXECUTE FUNCTION negate()""")
    upsert = """INSERT INTO draws VALUES (2, 0, 0) ON CONFLICT (site)
        DO UPDATE SET a = -floor(random() * {0}), b = -floor(random() * {0})"""
    connection.execute("EXPLAIN ANALYZE " + upsert.format(5))
    for _ in range(50):
        assert try_statement(connection, upsert.format(5)) == SUCCESS
        assert try_statement(connection, upsert.format(8)) in (SUCCESS, "23514")
        assert fetch_value(connection, "SELECT least(a, b) FROM draws") > -5


@pytest.mark.parametrize("statement, expected", [
    ("UPDATE draws", "23514"),
    ("INSERT INTO draws VALUES (1, 0, 0) ON CONFLICT (id) DO UPDATE", "0A000")],
    ids=["update", "upsert"])
def test_trigger_checks_replaced_sum_of_volatile_values(start_cluster, statement, expected):
    connection = start_cluster().connect()
    connection.execute("""
        CREATE DOMAIN digit AS int CHECK (VALUE < 5);
        CREATE TABLE draws (id int PRIMARY KEY, a digit, b digit);
        INSERT INTO draws VALUES (1, 0, 0);
        CREATE FUNCTION add_draws() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN
          NEW.a := NEW.a + NEW.b; NEW.a := 0; NEW.b := 0; RETURN NEW; END$$;
        CREATE TRIGGER add_draws BEFORE UPDATE ON draws
          FOR EACH ROW EXECUTE FUNCTION add_draws()""")
    assignments = "SET a = 3 + floor(random() * 2), b = 3 + floor(random() * 2)"
    assert try_statement(connection, f"{statement} {assignments}") == expected
