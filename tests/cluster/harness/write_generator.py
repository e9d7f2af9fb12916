"""Generates a chain of tables with keys and triggers, and statements that combine several writes.

PostgreSQL defines each result, except for which of several errors of classes 21 and 23 is first:

- An UPDATE maps key columns by an idempotent function. So a duplicate that one order of the rows
  meets is also in the final state.
- Only an INSERT, whose rows are ordered, calls routines that read the rows being written.
- The foreign keys between two tables either all run an action for an event, or all check it.
- The second write of a statement starts after the first has ended, and its table is the same or
  the child. Otherwise a check could precede an action (docs/foreign_keys.md).
"""
import dataclasses
import random

TABLE_NAMES = ("trains", "wagons", "seats")
EVENTS = ("INSERT", "UPDATE", "DELETE")
COLUMNS = ("site", "id", "code", "parent_id", "parent_code", "amount", "label")
COLUMN_LIST = ", ".join(COLUMNS)
INITIAL_ROW_COUNT = 8
MAX_KEY = 39
SITE_OPTION = "site_column = 'site'"
CLEANUP = "DROP SCHEMA IF EXISTS generated CASCADE"
SETUP = [
    "CREATE SCHEMA generated",
    "SET search_path = generated",
    "CREATE TABLE audit_log (entry text)",
    "CREATE SEQUENCE fetched_rows",
    """CREATE FUNCTION parse_integer(input text) RETURNS integer LANGUAGE plpgsql AS $$ BEGIN
       RETURN input::integer; EXCEPTION WHEN invalid_text_representation THEN RETURN 0; END $$""",
]


@dataclasses.dataclass
class Table:
    name: str
    parent: "Table | None"
    placement: str
    has_site_in_key: bool
    amount_type: str
    arbiters: list = dataclasses.field(default_factory=list)  # Targets of ON CONFLICT.
    foreign_keys: dict = dataclasses.field(default_factory=dict)  # Definitions, by name.
    action_events: set = dataclasses.field(default_factory=set)  # Actions cause these.
    allows_do_update: bool = True


def list_content_queries():
    """Returns queries that read each table by a scan, and through each of its keys and indexes."""
    queries = ["SELECT * FROM audit_log"]
    for name in TABLE_NAMES:
        queries.append(f"SELECT * FROM {name}")
        queries.append(" UNION ALL ".join(
            f"SELECT '{column}' AS path, site, id FROM {name} WHERE {column} >= 0"
            for column in ("code", "parent_id", "parent_code", "amount", "derived")))
    return queries


def list_lookup_queries():
    """Returns queries with one equality for each key value, which reads a global key's entry."""
    return [" UNION ALL ".join(
        f"SELECT {key} AS key, site, id FROM {name} WHERE {column} = {key}"
        for key in range(MAX_KEY + 2))
        for name in TABLE_NAMES for column in ("id", "code", "derived")]


class WriteGenerator:
    def __init__(self, seed, is_mirrored):
        self.random = random.Random(seed)
        self.is_mirrored = is_mirrored
        # Each child then has two keys with actions, and SET DEFAULT moves it to another site.
        self.has_moving_actions = seed % 3 == 0
        self.tables = []
        self.trigger_names = []
        self.definitions = []  # Of the routines that the next transaction calls.
        self.name_count = 0

    def choose(self, *options):
        return self.random.choice(options)

    def draw_flag(self, probability):
        return self.random.random() < probability

    def draw_name(self, prefix):
        self.name_count += 1
        return f"{prefix}_{self.name_count}"

    def draw_site(self):
        return self.random.randint(1, 3)

    def draw_key(self, initial_probability=0.85):
        if self.draw_flag(initial_probability):
            return self.random.randint(1, INITIAL_ROW_COUNT)
        return self.random.randint(INITIAL_ROW_COUNT + 1, MAX_KEY)

    def draw_foreign_keys(self, table):
        parent = table.parent or table
        references = [f"(site, parent_id) REFERENCES {parent.name} (site, id)"
                      if parent.has_site_in_key else f"(parent_id) REFERENCES {parent.name} (id)"]
        if parent is table and (table.has_site_in_key or self.draw_flag(0.5)):
            return
        if parent is not table and "(derived)" in parent.arbiters and self.draw_flag(0.5):
            references.append(f"(parent_code) REFERENCES {parent.name} (derived)")
        elif parent is not table and "(code)" in parent.arbiters and self.draw_flag(0.7):
            references.append(f"(parent_code) REFERENCES {parent.name} (code)")
        self.random.shuffle(references)
        actions = ["CASCADE"] * 3 + ["SET NULL", "SET DEFAULT"]
        checks = ["NO ACTION", "NO ACTION", "RESTRICT"]
        options = [self.choose(actions, actions, checks) for _ in range(2)]
        if self.has_moving_actions and parent is not table:
            references = [f"(site, parent_id) REFERENCES {parent.name} (site, id)",
                          f"(parent_code) REFERENCES {parent.name} (code)"]
            options = [actions, actions]
        for reference in references:
            on_delete, on_update = map(self.random.choice, options)
            if self.has_moving_actions and reference.startswith("(site"):
                on_delete = "SET DEFAULT"
            if on_delete == "CASCADE":
                table.action_events.add("DELETE")
            if on_delete.startswith("SET") or on_update in actions:
                table.action_events.add("UPDATE")
            table.foreign_keys[self.draw_name("reference")] = (
                f"FOREIGN KEY {reference} ON DELETE {on_delete} ON UPDATE {on_update} "
                + self.choose("", "", "DEFERRABLE", "DEFERRABLE INITIALLY DEFERRED"))

    def draw_table(self, name):
        placement = self.choose(*[SITE_OPTION] * 6, "fillfactor = 100", "replicated = true")
        placement = SITE_OPTION if self.has_moving_actions else placement
        table = Table(name, self.tables[-1] if self.tables else None, placement,
                      self.has_moving_actions or self.draw_flag(0.35),
                      self.choose("integer", "numeric(8, 2)"))
        self.tables.append(table)
        primary_key = "(site, id)" if table.has_site_in_key else "(id)"
        unique_keys = [self.choose("(code)", "(code)", "(code)", "(site, code)", "((code + 1))",
                                   "(code) WHERE code > 3")]
        unique_keys = ["(code)"] if self.has_moving_actions else unique_keys
        unique_keys += ["(derived)"] * self.draw_flag(0.3)
        table.arbiters = [primary_key, *unique_keys]
        self.draw_foreign_keys(table)
        if self.is_mirrored and "replicated" not in placement:
            placement += ", mirrored = true"
        yield (f"CREATE TABLE {name} (site integer NOT NULL DEFAULT 1, id integer, code integer, "
               f"parent_id integer DEFAULT {self.choose('NULL', 3)}, parent_code integer, "
               f"amount {table.amount_type} NOT NULL CHECK (amount >= 0), "
               "label text, derived integer GENERATED ALWAYS AS "
               f"({self.choose('id', 'code')} + 1) STORED, PRIMARY KEY {primary_key}) "
               f"/*INTERLOCK WITH ({placement})|*/")
        for key in unique_keys:
            yield f"CREATE UNIQUE INDEX {self.draw_name('key')} ON {name} {key}"
        for column in self.random.sample(["parent_id", "parent_code", "amount", "derived"], 2):
            yield f"CREATE INDEX ON {name} ({column})"
        yield (f"INSERT INTO {name} SELECT n % 3 + 1, n, n, CASE WHEN n > 3 THEN n - 3 END, "
               "nullif(n % 4, 0) + 1, 10, CASE n % 2 WHEN 0 THEN 'x' ELSE '2' END "
               f"FROM generate_series(1, {INITIAL_ROW_COUNT}) n")
        for constraint, definition in table.foreign_keys.items():
            yield f"ALTER TABLE {name} ADD CONSTRAINT {constraint} {definition}"
        yield (f"CREATE FUNCTION sum_{name}() RETURNS integer LANGUAGE sql "
               f"AS 'SELECT coalesce(sum(site * id + amount), 0)::integer % 97 FROM {name}'")
        yield (f"CREATE FUNCTION find_{name}(bigint) RETURNS integer LANGUAGE sql "
               f"AS 'SELECT coalesce(sum(site), 0)::integer FROM {name} "
               f"WHERE {self.choose('id', 'code')} = $1'")

    def draw_read(self, key, tables=None):
        """Returns an expression that reads one of `tables`, by default any."""
        name = self.random.choice(tables or self.tables).name
        return self.choose(f"sum_{name}()", f"find_{name}({key})", f"(SELECT count(*) FROM {name})",
                           f"(SELECT count(*) FROM {name} other WHERE other.parent_id = {key})")

    def draw_before_body(self, table, event):
        if event != "DELETE" and self.draw_flag(0.5):
            # Another row's old key must not depend on whether that row has been updated.
            return self.choose(f"NEW.site := {self.draw_site()}", "NEW.amount := NEW.amount + 1",
                               "NEW.site := least(NEW.site, 2)", "NEW.code := NEW.code % 20",
                               "NEW.label := concat(NEW.site, NEW.id)")
        table.allows_do_update &= event != "UPDATE"
        bodies = ["IF coalesce(OLD.id, NEW.id) % 4 = 0 THEN RETURN NULL; END IF",
                  "INSERT INTO audit_log VALUES (concat_ws(' ', TG_NAME, OLD.id, NEW.site, "
                  "parse_integer(coalesce(NEW.label, OLD.label))))"]
        if event == "INSERT":
            bodies += [f"NEW.amount := {self.draw_read('NEW.parent_id')}",
                       f"NEW.site := sum_{table.name}() % 3 + 1"]
            if table.parent:
                bodies.append(
                    f"BEGIN INSERT INTO {table.parent.name} (site, id, amount) VALUES (NEW.site, "
                    "NEW.parent_id, 1); EXCEPTION WHEN integrity_constraint_violation THEN END")
        return self.random.choice(bodies)

    def draw_trigger(self, table):
        name = self.draw_name("trigger")
        self.trigger_names.append(name)
        event = self.random.choice(EVENTS)
        timing = self.choose("BEFORE", "AFTER")
        record = "OLD" if event == "DELETE" else "NEW"
        level = "ROW"
        if event in table.action_events and (timing, event) == ("BEFORE", "UPDATE"):
            body = "NEW.amount := NEW.amount + 1"
        elif event in table.action_events:
            # The second action on a row sees what the first has left, and their order may differ.
            timing = "AFTER"
            values = "OLD.label" if len(table.foreign_keys) > 1 else "to_jsonb(OLD), to_jsonb(NEW)"
            body = f"INSERT INTO audit_log VALUES (concat_ws(' ', TG_NAME, {values}))"
        elif self.draw_flag(0.2):
            level = "STATEMENT"
            body = "INSERT INTO audit_log VALUES (concat_ws(' ', TG_NAME, TG_OP, OLD.id, NEW.id))"
        elif timing == "BEFORE":
            body = self.draw_before_body(table, event)
        else:
            # PostgreSQL alternates between the actions and the triggers of the rows.
            stable_tables = [other for other in self.tables
                             if not other.action_events or other is table.parent]
            value = self.draw_read(f"{record}.id", stable_tables) if stable_tables else 0
            body = ("INSERT INTO audit_log VALUES (concat_ws(' ', TG_NAME, OLD.id, NEW.site, "
                    f"NEW.derived, {value}))")
        has_condition = (level == "ROW" and (timing, event) != ("BEFORE", "UPDATE")
                         and event not in table.action_events and self.draw_flag(0.2))
        yield (f"CREATE FUNCTION {name}() RETURNS trigger LANGUAGE plpgsql "
               f"AS $$ BEGIN {body}; RETURN {record}; END $$")
        yield (f"CREATE TRIGGER {name} {timing} {event} ON {table.name} FOR EACH {level} "
               + f"WHEN ({record}.site < 3) " * has_condition + f"EXECUTE FUNCTION {name}()")

    def draw_schema(self):
        statements = SETUP + [text for name in TABLE_NAMES for text in self.draw_table(name)]
        for table in self.tables:
            for _ in range(self.choose(0, 0, 1, 1, 2, 3)):
                statements += self.draw_trigger(table)
        return ["BEGIN", *statements, "COMMIT"]

    def draw_row(self, conflict_probability):
        """Returns the literals for COLUMNS."""
        key, parent_key = self.draw_key(conflict_probability), self.draw_key(0.95)
        site, parent_id = self.choose((parent_key % 3 + 1, parent_key), (key % 3 + 1, "NULL"),
                                      (self.draw_site(), "NULL"))
        code = self.choose(key, key, "NULL", self.draw_key(conflict_probability))
        return [str(value) for value in (
            site, key, code, parent_id, self.choose("NULL", "NULL", self.draw_key(0.95)),
            self.random.randrange(20), self.choose("'x'", "'3'"))]

    def draw_condition(self):
        key = self.draw_key()
        return self.choose(
            f"t.id = {key}", f"t.code = {key}", f"t.site = {key % 3 + 1} AND t.id = {key}",
            f"t.id IN ({key}, {self.draw_key()}, {self.draw_key(0)})", f"t.id > {key}",
            f"t.site = {self.draw_site()}", f"t.parent_id = {key}", f"t.derived = {key}",
            "t.id > 5", "parse_integer(t.label) = 0 AND t.id > 3")

    def draw_assignments(self, is_upsert=False, fixed_columns=()):
        offset = 10 * self.random.randrange(4)
        values = {
            "site": [self.draw_site(), self.draw_site(), "greatest(t.site, 2)"],
            "id": [f"t.id % 10 + {offset}"] * 3 + [self.draw_key(0.2)],
            "code": [f"t.code % 10 + {offset}"] * 2 + ["NULL", self.draw_key(0.2)],
            "parent_id": [self.draw_key(), "NULL", "DEFAULT"],
            "parent_code": [self.draw_key(), "NULL", "t.parent_id"],
            "amount": ["t.amount + 1", "t.amount - 4", "t.id"]}
        if not is_upsert:
            values["amount"] += ["parse_integer(t.label)",
                                 f"(SELECT count(*) FROM {self.random.choice(TABLE_NAMES)})",
                                 f"coalesce({self.draw_earlier_rows('t.id')}, 0)::integer % 50"]
        else:
            values["site"] = []  # DO UPDATE can assign it only the proposed value.
        candidates = [column for column in [*values, *["site", "id", "code", "amount"] * 2]
                      if column not in fixed_columns]
        columns = dict.fromkeys(self.random.choices(candidates, k=self.random.randint(1, 3)))
        return ", ".join(
            f"{column} = {self.choose(*values[column], *[f'excluded.{column}'] * 3 * is_upsert)}"
            for column in columns)

    def draw_conflict_clause(self, table, is_single_row=False):
        arbiter = self.random.choice(table.arbiters)
        if not table.allows_do_update or self.draw_flag(0.25):
            return f"ON CONFLICT {self.choose('', arbiter)} DO NOTHING"
        condition = self.choose("", "", "WHERE t.amount > excluded.amount")
        # After a rejected row, keys are not checked in the order of the rows (docs/global_keys.md).
        fixed_columns = ("site", "id", "code") if condition and not is_single_row else ()
        return (f"ON CONFLICT {arbiter} DO UPDATE "
                f"SET {self.draw_assignments(True, fixed_columns)} {condition}")

    def draw_insert(self, table):
        is_upsert = self.draw_flag(0.55)
        rows = [self.draw_row(0.5 if is_upsert else 0.03) for _ in range(self.random.randint(1, 4))]
        if self.draw_flag(0.2):
            rows[-1][COLUMNS.index("amount")] = self.draw_read(rows[0][1], [table])
        source = "VALUES " + ", ".join(f"({', '.join(row)})" for row in rows)
        is_single_row = len(rows) == 1
        if self.draw_flag(0.3):
            is_single_row = False
            offset = 10 * self.random.randint(not is_upsert, 3)
            source = (f"SELECT {self.choose('site', 'site % 3 + 1')}, id % 10 + {offset}, "
                      f"code % 10 + {offset}, {self.choose('NULL', 'parent_id')}, NULL, "
                      f"{self.choose('amount', self.draw_read('source.id', [table]))}, label "
                      f"FROM (SELECT * FROM {self.random.choice(TABLE_NAMES)} t "
                      f"WHERE {self.draw_condition()} ORDER BY id, site) source")
        return (f"INSERT INTO {table.name} AS t ({COLUMN_LIST}) {source} "
                + (self.draw_conflict_clause(table, is_single_row) if is_upsert else ""))

    def draw_write(self, table, event=None):
        event = event or self.choose("INSERT", "INSERT", "UPDATE", "UPDATE", "UPDATE", "DELETE")
        if event == "INSERT":
            return self.draw_insert(table)
        head, keyword = ((f"UPDATE {table.name} t SET {self.draw_assignments()}", "FROM")
                         if event == "UPDATE" else (f"DELETE FROM {table.name} t", "USING"))
        if self.draw_flag(0.2):
            return (f"{head} {keyword} {self.random.choice(TABLE_NAMES)} joined "
                    f"WHERE joined.id = t.id AND joined.site = {self.choose('t.site', 2)} "
                    f"AND {self.draw_condition()}")
        return f"{head} WHERE {self.draw_condition()}"

    def draw_returning_write(self, table):
        write = self.draw_write(table)
        others = [other for other in self.tables if other is not table or write[0] == "I"]
        value = self.choose("0", "parse_integer(t.label)", self.draw_read("t.id", others),
                            self.draw_earlier_rows("t.id"))
        return f"{write} RETURNING t.*, {value} AS observed"

    def draw_two_writes(self):
        table = self.random.choice(self.tables)
        # The sort and the count read all rows of the first write.
        if table.parent is None or self.draw_flag(0.2):
            return (f"WITH written AS ({self.draw_write(table, 'DELETE')} RETURNING t.*) "
                    f"INSERT INTO {table.name} ({COLUMN_LIST}) SELECT {self.draw_site()}, id, "
                    "code, NULL, parent_code, parse_integer(coalesce(label, '')), label "
                    "FROM (SELECT * FROM written ORDER BY id, site) source")
        first = f"WITH written AS ({self.draw_returning_write(table.parent)})"
        if self.draw_flag(0.4):
            return (f"{first} INSERT INTO {table.name} AS t ({COLUMN_LIST}) SELECT site, id % 10 + "
                    f"{self.choose(0, 10, 20)}, NULL, id, NULL, {self.draw_read('source.id')}, "
                    "label FROM (SELECT * FROM written ORDER BY id, site) source "
                    + self.draw_conflict_clause(table))
        return (f"{first}, dependent AS ({self.draw_write(table, self.choose('UPDATE', 'DELETE'))} "
                "AND (SELECT count(*) FROM written) >= 0 RETURNING t.*) SELECT * FROM dependent")

    def draw_overlapping_writes(self, table):
        """The second write meets rows of the first. They remove no key, so no action runs."""
        def draw_write():
            assignments = self.choose("label = t.label", "amount = t.amount + 1")
            if self.draw_flag(0.6) or not table.allows_do_update:
                return f"UPDATE {table.name} t SET {assignments} WHERE {self.draw_condition()}"
            return (f"INSERT INTO {table.name} AS t ({COLUMN_LIST}) VALUES "
                    f"({', '.join(self.draw_row(0.8))}) ON CONFLICT "
                    f"{self.random.choice(table.arbiters)} DO UPDATE SET {assignments}")

        return self.choose(
            f"WITH unread AS ({draw_write()}) {draw_write()}",
            f"WITH earlier AS ({draw_write()} RETURNING t.*), later AS ({draw_write()} "
            "RETURNING t.*) SELECT 1, * FROM earlier UNION ALL SELECT 2, * FROM later")

    def draw_routine_call(self, table):
        """Defines a function whose handlers roll back some of its writes."""
        def draw_block():
            pattern = self.choose("{}; ", "{}; ", "EXECUTE $text${}$text$; ")
            writes = "".join(pattern.format(self.draw_write(self.choose(table, *self.tables)))
                             for _ in range(self.random.randint(1, 2)))
            return (f"BEGIN {writes} {self.choose('', '', 'RAISE check_violation;')} EXCEPTION "
                    "WHEN integrity_constraint_violation OR cardinality_violation THEN "
                    "error_count := error_count + 1; END;\n")

        name = self.draw_name("write")
        self.definitions.append(
            f"CREATE FUNCTION {name}() RETURNS integer LANGUAGE plpgsql AS $$ "
            f"DECLARE error_count integer := 0; BEGIN\n{draw_block()}"
            f"{self.choose('', draw_block())} RETURN 100 * error_count + sum_{table.name}(); "
            "END $$")
        return self.choose(
            f"SELECT {name}(), {self.draw_earlier_rows('n')} FROM generate_series(2, 3) n",
            f"SELECT {name}()", f"SELECT {name}() FROM generate_series(1, 2)",
            f"WITH written AS ({self.draw_write(table)} RETURNING t.id) "
            f"SELECT count(*), {name}() FROM written")

    def draw_copy(self, table):
        """The statement's data follows its first line."""
        rows = [",".join(self.draw_row(0.03)) for _ in range(self.random.randint(1, 4))]
        return (f"COPY {table.name} ({COLUMN_LIST}) FROM STDIN (FORMAT csv, NULL 'NULL')\n"
                + "".join(row.replace("'", "") + "\n" for row in rows))

    def draw_statement(self):
        table = self.random.choice(self.tables)
        match self.random.randrange(14):
            case 0 | 1:
                # Comparison expects ordered rows from a statement that starts with INSERT.
                return "/* unordered */ " + self.draw_returning_write(table)
            case 2 | 3:
                return (f"WITH written AS ({self.draw_returning_write(table)}) "
                        f"SELECT *, parse_integer(label), {self.draw_read('source.id')}, "
                        f"{self.draw_earlier_rows('source.id')} "
                        "FROM (SELECT * FROM written ORDER BY id, site) source")
            case 4:
                return f"WITH unread AS ({self.draw_write(table)}) SELECT {self.draw_read(1)}"
            case 5 | 6:
                return self.draw_two_writes()
            case 7 | 8:
                return self.draw_routine_call(table)
            case 9:
                return self.draw_copy(table)
            case 10:
                return self.draw_overlapping_writes(table)
            case _:
                return self.draw_write(table)

    def draw_schema_change(self):
        table = self.random.choice(self.tables)
        alter = f"ALTER TABLE {table.name}"
        changes = [
            f"{alter} ADD COLUMN IF NOT EXISTS extra numeric(6, 1) "
            + self.choose("DEFAULT 7", "GENERATED ALWAYS AS (site * 0.25) STORED"),
            f"{alter} DROP COLUMN IF EXISTS extra",
            # With another type, PostgreSQL's cached plans of the triggers would fail.
            f"{alter} ALTER amount TYPE {table.amount_type} USING amount + 1",
            f"{alter} {self.choose('DISABLE', 'ENABLE')} TRIGGER USER",
            f"CREATE INDEX ON {table.name} ({', '.join(self.random.sample(COLUMNS, 2))})"]
        for name, definition in table.foreign_keys.items():
            changes.append(f"{alter} DROP CONSTRAINT {name}, ADD CONSTRAINT {name} {definition} "
                           + self.choose("", "NOT VALID"))
        if "replicated" not in table.placement:
            change = self.choose("RESET (site_column)", f"SET ({SITE_OPTION})")
            changes.append(f"{alter} /*INTERLOCK {change}|RESET (fillfactor)*/")
        return self.random.choice(changes)

    def draw_earlier_rows(self, key):
        """Returns a subquery, which sees no write of its own statement or after its cursor."""
        name = self.choose(*TABLE_NAMES)
        column = self.choose("id", "code", "parent_id", "derived")
        return self.choose(
            f"(SELECT sum(e.site * e.amount) FROM {name} e WHERE e.{column} = {key})",
            f"(SELECT count(*) FROM {name} e JOIN {self.choose(*TABLE_NAMES)} other "
            f"ON other.site = e.site AND other.id = e.{column} WHERE e.id >= {key})")

    def draw_cursor_query(self):
        """The calls follow the sort, so that their order is defined."""
        outputs = [self.choose("nextval('fetched_rows')", self.draw_read("t.id")),
                   self.draw_earlier_rows("t.id"), self.draw_earlier_rows(self.draw_key()),
                   self.draw_read(self.draw_earlier_rows("t.id") + "::bigint % 9")]
        return (f"SELECT t.site, t.id, t.amount, {', '.join(outputs[:self.random.randint(1, 4)])} "
                f"FROM (SELECT * FROM {self.choose(*TABLE_NAMES)} t WHERE "
                f"{self.choose('true', 't.site = 2', 't.code > 2', 't.parent_id > 0')} "
                "ORDER BY site, id OFFSET 0) t")

    def draw_cursor_transaction(self):
        """Each write has a savepoint, so that the cursors outlast its error."""
        statements = ["BEGIN"]
        names = []
        for _ in range(self.random.randint(2, 4)):
            if not names or self.draw_flag(0.4):
                names.append(self.draw_name("cursor"))
                statements.append(f"DECLARE {names[-1]} CURSOR FOR {self.draw_cursor_query()}")
            statements += [f"FETCH {self.choose(1, 2)} FROM {name}" for name in names
                           if self.draw_flag(0.4)]
            statements += ["SAVEPOINT step", self.draw_statement(),
                           *["SAVEPOINT step"] * self.draw_flag(0.8), "ROLLBACK TO step"]
        definitions, self.definitions = self.definitions, []
        return [*definitions, *statements, "SELECT nextval('fetched_rows')",
                *(f"FETCH ALL FROM {name}" for name in names), "COMMIT"]

    def draw_transaction(self):
        if self.draw_flag(0.15):
            return self.draw_cursor_transaction()
        if self.draw_flag(0.07):
            return [self.draw_schema_change()]
        if self.has_moving_actions and self.draw_flag(0.2):
            # In the initial rows, both keys of a child refer to each of these.
            return [f"DELETE FROM {self.choose(*TABLE_NAMES[:2])} WHERE id = {self.choose(2, 4)}"]
        statements = [self.draw_statement()]
        if self.draw_flag(0.3):
            statements = ["BEGIN", *["SET CONSTRAINTS ALL DEFERRED"] * self.draw_flag(0.5),
                          "SAVEPOINT step"]
            for _ in range(self.random.randint(2, 4)):
                statements.append(self.draw_statement())
                if self.draw_flag(0.1):  # PostgreSQL alters no table that has pending checks.
                    statements += ["SET CONSTRAINTS ALL IMMEDIATE", self.draw_schema_change()]
                # After an error the new savepoint fails, and the rollback goes to the previous one.
                statements += ["SAVEPOINT step"] * self.draw_flag(0.75) + ["ROLLBACK TO step"]
            statements += [f"SELECT * FROM {self.random.choice(TABLE_NAMES)}",
                           self.choose("COMMIT", "COMMIT", "COMMIT", "ROLLBACK")]
        definitions, self.definitions = self.definitions, []
        return definitions + statements

    def list_refill_statements(self):
        """Returns statements that fail if a key has an entry without a row."""
        return [*(f"DROP FUNCTION {name} CASCADE" for name in self.trigger_names),
                *(f"DELETE FROM {name}" for name in reversed(TABLE_NAMES)),
                *(f"INSERT INTO {name} ({COLUMN_LIST}) SELECT n % 3 + 1, n, n, NULL, NULL, 0, NULL "
                  f"FROM generate_series(0, {MAX_KEY}) n" for name in TABLE_NAMES)]
