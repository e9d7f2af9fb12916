"""Generates row triggers, and writes that fire them.

The order in which an UPDATE or DELETE visits its rows depends on the plan. So a BEFORE trigger
of those statements reads only its own row, and all errors are of class 23."""
import random

SCHEMA = [
    """CREATE TABLE parts (site integer, id integer, amount integer CHECK (amount < 40),
       tag integer DEFAULT 1, label text, revision integer DEFAULT 0, PRIMARY KEY (site, id))
       /*PLACEMENT*/""",
    "CREATE INDEX ON parts (tag)",
    "CREATE TABLE part_log (entry text)",
    """CREATE TABLE part_totals (site integer PRIMARY KEY, total integer) /*PLACEMENT*/""",
    "INSERT INTO part_totals VALUES (1, 0), (2, 0), (3, 0)",
]
RESET = [
    "DELETE FROM parts",
    "DELETE FROM part_log",
    "INSERT INTO parts SELECT 1 + n % 3, n, n, nullif(n % 4, 0), 'p' FROM generate_series(0, 6) n",
]
EVENTS = ("INSERT", "UPDATE", "DELETE")
# One match for a row: PostgreSQL fires a trigger that skips the row again for each further match.
JOIN_CONDITION = "slots.site = parts.site AND slots.id = parts.amount"


class TriggerGenerator:
    def __init__(self, seed):
        self.random = random.Random(seed)
        self.is_before = False

    def draw_field(self, records=("NEW", "NEW", "OLD", "saved")):
        return f"{self.random.choice(records)}.{self.random.choice(['amount', 'tag', 'id'])}"

    def draw_value(self):
        return self.random.choice([
            str(self.random.randrange(10)), self.draw_field(), self.draw_field(), "number",
            f"({self.draw_field()} + {self.draw_field()}) % 10",
            f"coalesce({self.draw_field()}, TG_ARGV[0]::integer)",
            f"(SELECT max(amount) FROM bookings WHERE id = {self.draw_field()})"])

    def draw_condition(self):
        return self.random.choice([
            f"{self.draw_value()} < {self.draw_value()}", f"{self.draw_value()} = 3",
            f"TG_OP = '{self.random.choice(EVENTS)}'",
            f"{self.random.choice(['NEW', 'OLD', 'saved'])} IS {self.random.choice(['', 'NOT'])} "
            "NULL", "NEW.tag IS DISTINCT FROM OLD.tag"])

    def draw_return(self):
        return "RETURN " + self.random.choice(
            ["NEW", "NEW", "NEW", "OLD", "NULL", "saved", *["coalesce(NEW, OLD)"] * 5])

    def draw_table_access(self):
        if not self.is_before:
            return self.random.choice([
                "SELECT sum(amount) % 10 INTO number FROM parts",
                "SELECT * INTO saved FROM parts WHERE site = NEW.site AND id = NEW.id"])
        return self.random.choice([
            "IF TG_OP = 'INSERT' THEN NEW.tag := (SELECT count(*) FROM parts); END IF",
            "SELECT amount INTO number FROM parts WHERE site = OLD.site AND id = OLD.id"])

    def draw_assignment(self):
        return self.random.choice([
            *[f"NEW.{self.random.choice(['amount', 'tag'])} := {self.draw_value()}"] * 4,
            f"NEW.label := left(concat(TG_NAME, {self.draw_value()}, NEW.label), 12)",
            f"OLD.tag := {self.draw_value()}", f"number := {self.draw_value()}",
            "saved := NEW", "saved := OLD", f"saved.tag := {self.draw_value()}",
            "IF saved.id = NEW.id THEN NEW := saved; END IF",
            "IF TG_OP = 'UPDATE' THEN NEW := OLD; END IF"])

    def draw_statement(self, depth, is_plain):
        match None if is_plain else self.random.randrange(16):
            case 0 | 1 if depth < 2:
                return (f"IF {self.draw_condition()} THEN {self.draw_statements(depth + 1)} "
                        f"ELSE {self.draw_statements(depth + 1)} END IF")
            case 2 if depth < 2:
                return (f"BEGIN {self.draw_statements(depth + 1)} EXCEPTION WHEN check_violation "
                        f"THEN {self.draw_assignment()}; END")
            case 3:
                return f"IF {self.draw_condition()} THEN {self.draw_return()}; END IF"
            case 4:
                return f"IF {self.draw_value()} = 3 THEN RAISE check_violation; END IF"
            case 5 | 6:
                return ("INSERT INTO part_log VALUES (concat_ws(' ', TG_NAME, TG_WHEN, TG_OP, "
                        f"OLD.id, NEW.id, NEW.label, {self.draw_value()}))")
            case 7:
                return (f"UPDATE part_totals SET total = total + coalesce({self.draw_value()}, 1) "
                        "WHERE site = coalesce(NEW.site, OLD.site)")
            case 8 | 9:
                return self.draw_table_access()
            case 10:
                # In PostgreSQL, NEW then no longer has the table's type.
                return (f"IF {self.draw_condition()} THEN SELECT NEW.site, NEW.id, "
                        f"{self.draw_value()}, NEW.tag, 'into'::text, NEW.revision INTO NEW; "
                        "RETURN NEW; END IF")
            case _:
                return self.draw_assignment()

    def draw_statements(self, depth, is_plain=False):
        return "".join(f"{self.draw_statement(depth, is_plain)};\n"
                       for _ in range(self.random.randint(1, 2 if depth else 4)))

    def draw_trigger(self, name):
        self.is_before = self.random.random() < 0.65
        events = self.random.sample(EVENTS, self.random.randint(1, 3))
        records = [record for record, event in (("NEW", "DELETE"), ("OLD", "INSERT"))
                   if event not in events]
        condition = ""
        if records and self.random.random() < 0.3:
            condition = f"WHEN ({self.draw_field(records)} <= {self.draw_field(records)} + 1)"
        event_list = " OR ".join(events).replace(
            "UPDATE", self.random.choice(["UPDATE", "UPDATE", "UPDATE OF tag", "UPDATE OF amount"]))
        return [
            f"""CREATE FUNCTION {name}() RETURNS trigger LANGUAGE plpgsql AS $$
                DECLARE number integer := 2; saved parts; BEGIN
                {self.draw_statements(0, self.random.random() < 0.3)}
                {self.draw_return()}; END $$""",
            f"""CREATE TRIGGER {name} {'BEFORE' if self.is_before else 'AFTER'} {event_list}
                ON parts FOR EACH ROW {condition}
                EXECUTE FUNCTION {name}('{self.random.randrange(9)}')"""]

    def draw_row(self):
        key = self.random.randrange(5, 30)
        return f"({1 + key % 3}, {key}, {self.random.randrange(10)})"

    def draw_write(self):
        key, value = self.random.randrange(7), self.random.randrange(10)
        rows = self.random.choice([f"parts.site = {1 + key % 3} AND parts.id = {key}", "true",
                                   f"parts.tag = {value % 4}", f"parts.id > {key}"])
        change = self.random.choice([
            f"amount = parts.amount + {value}", f"tag = {value}",
            "tag = parts.amount, amount = tag", "label = 'u'"])
        change += self.random.choice(["", ", revision = revision + 1"])
        statement = self.random.choice([
            f"INSERT INTO parts VALUES {self.draw_row()}",
            f"INSERT INTO parts VALUES {self.draw_row()}, {self.draw_row()}, {self.draw_row()}",
            f"INSERT INTO parts VALUES {self.draw_row()}, (1, 3, 1) ON CONFLICT DO NOTHING",
            f"INSERT INTO parts SELECT 2, n, {value} FROM generate_series({key}0, {key}2) n",
            f"INSERT INTO parts SELECT site, id + {value}00, tag FROM parts WHERE {rows} "
            "ORDER BY id, site",
            *[f"UPDATE parts SET {change} WHERE {rows}"] * 3,
            f"UPDATE parts SET {change} FROM slots WHERE {JOIN_CONDITION} AND {rows}",
            f"DELETE FROM parts WHERE {rows}",
            f"DELETE FROM parts USING slots WHERE {JOIN_CONDITION} AND {rows}"])
        return self.random.choice([
            statement, f"{statement} RETURNING parts.*",
            f"WITH written AS ({statement} RETURNING parts.tag) SELECT sum(tag) FROM written"])

    def draw_triggers_and_writes(self):
        names = [f"trigger_{index}" for index in self.random.sample(range(9), 3)]
        names = names[:self.random.randint(1, 3)]
        statements = RESET + [text for name in names for text in self.draw_trigger(name)]
        for _ in range(6):
            statements += [self.draw_write(), "SELECT * FROM parts", "SELECT * FROM part_log"]
        return [*statements, "SELECT * FROM part_totals",
                f"DROP FUNCTION {', '.join(names)} CASCADE"]
