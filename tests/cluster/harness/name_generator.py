"""Generates statements that drop, recreate, rename and shadow the names that others use."""
import random

SCHEMAS = ["north", "south", "public"]
SETUP = [
    "CREATE SCHEMA north",
    "CREATE SCHEMA south",
    "CREATE SCHEMA stored",
    "CREATE TABLE stored.results (value text)",
    """CREATE FUNCTION stored.take_number(source regclass) RETURNS bigint LANGUAGE plpgsql
         AS 'BEGIN RETURN nextval(source); END'""",
    """CREATE FUNCTION stored.run(command text) RETURNS void LANGUAGE plpgsql
         AS 'BEGIN EXECUTE command; END'""",
    """CREATE FUNCTION stored.audit() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
         INSERT INTO stored.results VALUES (TG_RELID::regclass::text); RETURN NULL; END $$""",
]
DEFINITION_COUNT = 3  # Of each kind.


def quote_literal(text):
    return "'" + text.replace("'", "''") + "'"


class NameGenerator:
    """Each object has values of its own, so a result shows which one a name has meant."""

    def __init__(self, seed):
        self.random = random.Random(seed)
        self.marker = 0

    def draw_marker(self):
        self.marker += 1000
        return self.marker

    def draw_name(self, *names):
        schema = self.random.choice([f"{schema}." for schema in SCHEMAS] + 4 * [""])
        return schema + self.random.choice(names)

    def create_sequence(self, schema):
        return f"CREATE SEQUENCE {schema}.numbers START {self.draw_marker()}"

    def create_table(self, schema):
        marker = self.draw_marker()
        columns = [f"{marker} + n AS price", "n AS id", "-n AS code", "-2 * n AS note"]
        self.random.shuffle(columns)
        return (f"CREATE TABLE {schema}.fares AS SELECT {', '.join(columns)} "
                "FROM generate_series(1, 3) n")

    def create_function(self, schema):
        return (f"CREATE OR REPLACE FUNCTION {schema}.get_rate() RETURNS bigint LANGUAGE plpgsql "
                f"AS 'BEGIN RETURN {self.draw_marker()}; END'")

    def change_name(self):
        schema = self.random.choice(SCHEMAS)
        cascade = self.random.choice(["", " CASCADE"])
        kind, name = self.random.choice([("SEQUENCE", "numbers"), ("TABLE", "fares")])
        old_name, new_name = self.random.sample([name, f"old_{name}"], 2)
        return self.random.choice([
            self.create_sequence(schema),
            self.create_table(schema),
            self.create_function(schema),
            f"DROP {kind} {schema}.{old_name}{cascade}",
            f"DROP FUNCTION {schema}.get_rate{cascade}",
            f"ALTER {kind} {schema}.{old_name} RENAME TO {new_name}",
            f"SET search_path = {', '.join(self.random.sample(SCHEMAS, 3))}"])

    def draw_expression(self, allows_subquery=True):
        sequence = quote_literal(self.draw_name("numbers"))
        expressions = [f"nextval({sequence})", f"stored.take_number({sequence})",
                       f"stored.take_number(source => {sequence})",
                       f"stored.take_number({sequence}::regclass)",
                       f"{self.draw_name('get_rate')}()"]
        if allows_subquery:
            expressions.append(f"(SELECT max(price)::bigint FROM {self.draw_name('fares')})")
        return self.random.choice(expressions)

    def define_object(self):
        index = self.random.randrange(DEFINITION_COUNT)
        function = f"DROP FUNCTION IF EXISTS stored.f{index}; CREATE FUNCTION stored.f{index}"
        return self.random.choice([
            f"CREATE OR REPLACE VIEW stored.v{index} AS SELECT {self.draw_expression()} AS value",
            f"DROP TABLE IF EXISTS stored.t{index}; CREATE TABLE stored.t{index} "
            f"(value bigint DEFAULT {self.draw_expression(allows_subquery=False)})",
            f"{function}() RETURNS bigint RETURN {self.draw_expression()}",
            f"{function}(source regclass DEFAULT {quote_literal(self.draw_name('numbers'))}) "
            "RETURNS bigint LANGUAGE sql AS 'SELECT nextval(source)'",
            # Without EXECUTE, PostgreSQL would keep the OID of a literal in its cached plan.
            f"{function}() RETURNS bigint LANGUAGE plpgsql AS $$ DECLARE value bigint; BEGIN "
            f"EXECUTE {quote_literal('SELECT ' + self.draw_expression())} INTO value; "
            "RETURN value; END $$"])

    def use_object(self):
        index = self.random.randrange(DEFINITION_COUNT)
        return self.random.choice([
            f"TABLE stored.v{index}",
            f"INSERT INTO stored.t{index} DEFAULT VALUES RETURNING value",
            f"SELECT stored.f{index}()",
            "DELETE FROM stored.results RETURNING value"])

    def draw_routine_statement(self, table):
        column = self.random.choice(["code", "note"])
        return self.random.choice([
            f"ALTER TABLE {table} DROP IF EXISTS {column}",
            f"ALTER TABLE {table} ADD IF NOT EXISTS {column} integer DEFAULT {self.draw_marker()}",
            self.create_function(self.random.choice(SCHEMAS)),
            f"SELECT * INTO fare FROM {table} f ORDER BY f.id; result := fare.price",
            f"FOR fare IN TABLE {table} LOOP result := greatest(result, fare.price); END LOOP",
            f"EXECUTE 'SELECT nextval(''numbers'') FROM {table}' INTO result",
            f"CREATE TEMP TABLE selected AS SELECT price FROM {table} f WHERE f.id = id; "
            "result := (SELECT sum(price) FROM selected); DROP TABLE selected",
            f"EXECUTE 'CREATE TEMP TABLE selected AS SELECT price FROM {table} WHERE id > $1' "
            "USING id; GET DIAGNOSTICS result = ROW_COUNT; DROP TABLE selected",
            f"CREATE TRIGGER audit AFTER UPDATE ON {table} EXECUTE FUNCTION stored.audit(); "
            f"UPDATE {table} SET price = price + 1; DROP TRIGGER audit ON {table}",
            f"result := {self.draw_name('get_rate')}()"])

    def run_routine(self):
        table = self.draw_name("fares")
        body = "".join(f"{self.draw_routine_statement(table)}; "
                       "INSERT INTO stored.results VALUES (result); " for _ in range(4))
        return (f"DO $$\n#variable_conflict use_variable\nDECLARE fare {table}%ROWTYPE; "
                f"id integer := {self.random.randint(1, 3)}; result bigint; BEGIN {body} END $$")

    def run_sql_function(self):
        schema = self.random.choice(SCHEMAS)
        return (f"{self.create_function(schema)}; "
                "CREATE OR REPLACE FUNCTION stored.get_new_rate() RETURNS bigint LANGUAGE sql AS "
                f"$$ SELECT stored.run({quote_literal(self.create_function(schema))}); "
                f"SELECT {schema}.get_rate() $$; SELECT stored.get_new_rate()")

    def generate_statements(self, count):
        yield from SETUP
        for schema in SCHEMAS:
            for create in (self.create_sequence, self.create_table, self.create_function):
                yield create(schema)
        actions = [self.change_name, self.define_object, self.use_object, self.run_routine,
                   self.run_sql_function]
        for action in self.random.choices(actions, weights=[6, 4, 10, 2, 0.5], k=count):
            yield action()
