"""Generates PL/pgSQL functions whose results, errors and writes do not depend on a plan."""
import random
import re

SCHEMA = [
    """CREATE TABLE stock (site integer, id integer, amount integer CHECK (amount BETWEEN 0 AND 30),
       tag integer, code integer, PRIMARY KEY (site, id), UNIQUE (site, code)) /*PLACEMENT*/""",
    "INSERT INTO stock SELECT 1 + n % 3, n, 10, n % 4 FROM generate_series(0, 8) n",
    """CREATE FUNCTION take(item integer) RETURNS integer LANGUAGE plpgsql AS $$ BEGIN
       UPDATE stock SET amount = amount - 1 WHERE site = 1 + item % 3 AND id = item;
       IF NOT FOUND THEN RAISE 'no item %', item; END IF; RETURN item; END $$""",
    """CREATE FUNCTION peek(item integer) RETURNS integer LANGUAGE plpgsql AS $$
       DECLARE result integer; BEGIN
       SELECT amount INTO STRICT result FROM stock WHERE site = 1 + item % 3 AND id = item;
       RETURN result; END $$""",
]
VARIABLES = ["a", "b", "c", "r.tag", "items"]
CLEANUP = ["DROP FUNCTION generated, take, peek", "DROP VIEW IF EXISTS marker"]


class RoutineGenerator:
    def __init__(self, seed, uses_execute=False):
        self.random = random.Random(seed)
        self.uses_execute = uses_execute

    def draw_variable(self):
        return self.random.choice(["a", "b", "c", "r.tag"])

    def draw_value(self):
        return self.random.choice([
            *(str(self.random.randrange(10)) for _ in range(4)), self.draw_variable(),
            self.draw_variable(), f"({self.draw_variable()} + {self.draw_variable()}) % 10",
            f"items[{self.random.randint(1, 4)}]"])

    def draw_key(self):
        value = self.draw_value()
        return f"site = 1 + {value} % 3 AND id = {value}"

    def draw_rows(self):
        return self.random.choice([
            self.draw_key(), self.draw_key(), self.draw_key(),
            f"{self.draw_key()} AND amount >= {self.draw_value()} + 5",
            f"tag = {self.draw_value()}", f"site = 2 AND id > {self.draw_value()}",
            "id = ANY (items)"])

    def draw_condition(self):
        return self.random.choice([
            "FOUND", "NOT FOUND", f"{self.draw_value()} < {self.draw_value()}",
            f"EXISTS (SELECT FROM stock WHERE {self.draw_rows()})"])

    def draw_write(self, rows=None):
        value = self.draw_value()
        change = self.random.choice([f"amount = amount + {value}", f"amount = amount - {value}",
                                     f"amount = amount - 1, tag = {value}", f"tag = {value}",
                                     "tag = amount % 10", "amount = 12"])
        conflict = self.random.choice([
            "", "ON CONFLICT DO NOTHING",
            f"ON CONFLICT (site, id) DO UPDATE SET tag = (stock.amount + {value}) % 10"])
        return self.random.choice([
            *[f"UPDATE stock SET {change} WHERE {rows or self.draw_rows()}"] * 12,
            *[f"INSERT INTO stock VALUES (1 + {value} % 3, {value}, 15, 1) {conflict}"] * 4,
            f"UPDATE stock SET code = {value} % 4 WHERE {self.draw_key()}",
            f"DELETE FROM stock WHERE {self.draw_key()}"])

    def draw_simple_statement(self):
        variable, strict = self.draw_variable(), self.random.choice(["", "", "", "STRICT"])
        return self.random.choice([
            *[self.draw_write()] * 5,
            f"{self.draw_write(self.draw_key())} RETURNING (amount + {self.draw_value()}) % 10 "
            f"INTO {strict} {variable}",
            f"UPDATE stock SET amount = 9 WHERE {self.draw_rows()} "
            f"RETURNING tag INTO {strict} {variable}",
            f"{self.draw_write()}; IF NOT FOUND THEN RAISE 'missing %', {variable}; END IF",
            f"SELECT * INTO {strict} r FROM stock WHERE {self.draw_key()}",
            f"SELECT (amount + {self.draw_value()}) % 10 INTO {strict} {variable} FROM stock "
            f"WHERE {self.draw_rows()} ORDER BY id {self.random.choice(['', 'FOR UPDATE'])}",
            f"SELECT sum(amount) % 10, count(*) INTO a, b FROM stock WHERE {self.draw_rows()}",
            f"PERFORM FROM stock WHERE {self.draw_rows()}",
            f"PERFORM {self.random.choice(['take', 'peek'])}({self.draw_value()})",
            f"{variable} := (take({self.draw_value()}) + peek({self.draw_value()})) % 10",
            f"{variable} := {self.draw_value()}",
            f"{variable} := 9 / ({variable} % 7)",
            f"items[{self.random.randint(1, 4)}] := {self.draw_value()}",
            # In PostgreSQL, any expression with a subquery sets ROW_COUNT too.
            f"{self.draw_write()}; GET DIAGNOSTICS {variable} = ROW_COUNT",
            *[f"trace := trace || concat({variable}, ' ')"] * 2,
            "trace := trace || FOUND",
        ])

    def draw_dynamic_statement(self, is_in_loop):
        def quote(text):
            for number, name in enumerate(VARIABLES, 1):
                text = re.sub(rf"\b{name}\b", f"(${number})", text)
            return f"'{text}'"

        using = "USING " + ", ".join(VARIABLES)
        variable, strict = self.draw_variable(), self.random.choice(["", "", "STRICT"])
        query = f"SELECT * FROM stock WHERE {self.draw_rows()} ORDER BY id"
        # PostgreSQL refuses these inside a loop over the table.
        index_changes = [] if is_in_loop else ["EXECUTE 'CREATE INDEX stock_tag ON stock (tag)'",
                                               "DROP INDEX IF EXISTS stock_tag"]
        return self.random.choice([
            f"EXECUTE {quote(self.draw_write())} {using}; GET DIAGNOSTICS {variable} = ROW_COUNT",
            f"EXECUTE {quote(self.draw_write() + '; ' + self.draw_write())} {using}",
            f"EXECUTE {quote(self.draw_write(self.draw_key()) + ' RETURNING tag')} "
            f"{using} INTO {strict} {variable}",
            f"EXECUTE {quote(query)} INTO {strict} r {using}",
            f"FOR r IN EXECUTE {quote(query)} {using} LOOP {self.draw_simple_statement()}; "
            "END LOOP",
            f"EXECUTE format('CREATE OR REPLACE VIEW marker AS SELECT %s AS n', "
            f"coalesce({variable}, 0)); "
            "trace := trace || (SELECT n FROM marker)",
            *index_changes])

    def draw_statement(self, depth, is_in_loop):
        if self.uses_execute and self.random.random() < 0.25:
            return self.draw_dynamic_statement(is_in_loop)

        def draw_body(is_loop=is_in_loop):
            return self.draw_statements(depth + 1, is_loop)

        match self.random.randrange(20) if depth < 3 else None:
            case 0 | 1:
                return f"IF {self.draw_condition()} THEN {draw_body()} ELSE {draw_body()} END IF"
            case 2:
                return f"FOR b IN 1..{self.random.randrange(4)} LOOP {draw_body(True)} END LOOP"
            case 3:
                return (f"FOR r IN SELECT * FROM stock WHERE {self.draw_rows()} ORDER BY id "
                        f"LOOP {draw_body(True)} END LOOP")
            case 4:
                return f"FOREACH c IN ARRAY items LOOP {draw_body(True)} END LOOP"
            case 5 | 6 | 7:
                condition = self.random.choice(["OTHERS", "OTHERS", "OTHERS", "check_violation"])
                return (f"BEGIN {draw_body()} EXCEPTION WHEN {condition} THEN "
                        f"trace := trace || SQLSTATE; {self.draw_simple_statement()}; END")
            case 8 if is_in_loop:
                return f"{self.random.choice(['EXIT', 'CONTINUE'])} WHEN {self.draw_condition()}"
            case 9 if depth > 1:
                return f"RETURN trace || {self.draw_value()}"
            case _:
                return self.draw_simple_statement()

    def draw_statements(self, depth, is_in_loop):
        return "".join(f"{self.draw_statement(depth, is_in_loop)};\n"
                       for _ in range(self.random.randint(1, 3 if depth else 6)))

    def draw_function_and_calls(self):
        definition = f"""
            CREATE OR REPLACE FUNCTION generated(a integer) RETURNS text LANGUAGE plpgsql AS $$
            DECLARE b integer := 1; c integer := 2; items integer[] := ARRAY[a, 5, 7];
              r stock%ROWTYPE; trace text := '';
            BEGIN r.tag := 3;\n{self.draw_statements(0, False)}
            RETURN {self.random.choice(["trace", "concat_ws(',', trace, a, b, c, FOUND)"])};
            END $$"""
        calls = [f"SELECT generated({self.random.randrange(10)})" for _ in range(2)]
        if self.random.random() < 0.3:
            calls = ["BEGIN", *calls, "SELECT * FROM stock", "COMMIT"]
        return [definition, *calls, "SELECT * FROM stock",
                "INSERT INTO stock SELECT 1 + n % 3, n, 10, n % 4 FROM generate_series(0, 8) n "
                "ON CONFLICT (site, id) DO UPDATE SET amount = 10 WHERE stock.amount IS NULL"]
