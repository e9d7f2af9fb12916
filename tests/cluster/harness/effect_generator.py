"""Generates the statements of DO blocks, each with an effect that a later query can count."""
import random

TABLES = ("stock", "gates", "batches", "archive")
ROWS = "INSERT INTO stock SELECT 1 + n % 3, n, 10 FROM generate_series(0, 5) n"
SCHEMA = """
    CREATE TABLE stock (site integer, id integer, amount integer, PRIMARY KEY (site, id))
      /*PLACEMENT*/;
    CREATE TABLE gates (site integer PRIMARY KEY) /*PLACEMENT*/;
    CREATE TABLE batches (id integer);
    CREATE OR REPLACE FUNCTION take_one() RETURNS SETOF integer LANGUAGE sql
      AS 'UPDATE stock SET amount = amount - 1 WHERE id < 3 RETURNING amount'"""
EARLY_STEPS = ("write", "notification", "caught_error", "undone_write")
LATE_STEPS = (*EARLY_STEPS, "temporary_table", "schema_change")


def catch_error(statement, failure="RAISE 'refused'"):
    return (f"BEGIN {statement}; {failure}; "
            "EXCEPTION WHEN raise_exception OR unique_violation THEN NULL; END")


def format_block(statements):
    return "\n".join(["DO $$ DECLARE is_permitted boolean; BEGIN",
                      *(f"{statement};" for statement in statements), "END $$"])


class EffectGenerator:
    """Each draw_STEP() returns a list of statements. The session's home is site 1."""

    def __init__(self, seed, is_late):
        self.random = random.Random(seed)
        self.is_late = is_late
        self.name_count = 0

    def draw_name(self, prefix):
        self.name_count += 1
        return f"{prefix}_{self.name_count}"

    def draw_rows(self):
        return self.random.choice([*["site IN (2, 3) AND id IN (1, 2)"] * 4, "site = 1 AND id = 0",
                                   "site = 2 AND id = 4", "id > 2"])

    def draw_write(self, rows=None):
        change = self.random.choice([*["UPDATE stock SET amount = amount * 2 + 1"] * 3,
                                     "DELETE FROM stock"])
        write = f"{change} WHERE {rows or self.draw_rows()}"
        return [f"EXECUTE '{write}'" if self.is_late and self.random.random() < 0.3 else write]

    def draw_notification(self):
        """Any change of the catalog outdates the first statement."""
        return ["is_permitted := has_table_privilege('stock', 'SELECT')",
                f"PERFORM pg_notify('events', '{self.draw_name('event')}')"]

    def draw_caught_error(self):
        effect = self.random.choice([self.draw_write, self.draw_notification])()[-1]
        return [catch_error(effect, f"INSERT INTO gates VALUES ({self.random.randint(2, 3)})")]

    def draw_undone_write(self):
        """The gateway can answer a write of locked rows, and then has yet to send it."""
        rows = self.draw_rows()
        return [f"PERFORM FROM stock WHERE {rows} FOR UPDATE", catch_error(*self.draw_write(rows))]

    def draw_temporary_table(self):
        return ["DROP TABLE IF EXISTS pg_temp.taken",
                "CREATE TEMP TABLE taken AS SELECT * FROM take_one()"]

    def draw_schema_change(self):
        def add_column():
            return f"ALTER TABLE batches ADD COLUMN {self.draw_name('column')} integer"

        return self.random.choice([
            ["CREATE TABLE IF NOT EXISTS archive AS SELECT sum(amount) FROM stock"],
            [add_column()], [add_column(), catch_error(add_column())]])

    def draw_block(self, *steps):
        return ["EXECUTE 'SELECT 1'" if self.is_late else "NULL",
                *(statement for step in steps for statement in getattr(self, f"draw_{step}")())]
