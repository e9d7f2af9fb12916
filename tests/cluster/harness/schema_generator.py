"""Draws related tables with any placement, and then the writes, reads and migrations that follow.

No outcome depends on the order in which a statement visits rows, except for which error is first.
"""
import random

TABLES = ["parents", "children", "leaves"]
COLUMNS = "site, id, parent_id, code, amount, note"
PLACEMENTS = ["site_column = 'site'", "site_column = 'site'", "replicated = true",
              "site_column = 'site', mirrored = true", "mirrored = true", "mirrored = false"]
CLEANUP = [f"DROP TABLE {', '.join(TABLES)} CASCADE",
           "DROP FUNCTION " + ", ".join(f"{verb}_{table}" for table in TABLES
                                        for verb in ("try_insert", "count", "move", "observe"))]


class SchemaGenerator:
    def __init__(self, seed, is_temporary=False, note_type="text"):
        self.is_temporary, self.note_type = is_temporary, note_type
        self.random = random.Random(seed)
        self.name_count = 0
        self.placements = {}  # By table, at its creation.

    def choose(self, *options):
        return self.random.choice(options)

    def draw_name(self):
        self.name_count += 1
        return f"name{self.name_count}"

    def draw_id(self):
        return self.random.randint(1, 16)

    def draw_site(self):
        return self.random.randint(1, 3)

    def draw_foreign_key(self, table, has_triggers):
        actions = ["NO ACTION", "NO ACTION"] + ([] if has_triggers else ["CASCADE", "SET NULL"])
        parent = TABLES[max(TABLES.index(table) - 1, 0)]
        return (f"CONSTRAINT {table}_parent FOREIGN KEY (parent_id) "
                f"REFERENCES {parent} ({self.choose('id', 'id', 'code')}) "
                f"ON DELETE {self.choose(*actions)} ON UPDATE {self.choose(*actions)} "
                + self.choose("", "", "DEFERRABLE", "DEFERRABLE INITIALLY DEFERRED"))

    def draw_table(self, table):
        has_triggers = self.random.random() < 0.3
        self.placements[table] = self.choose(*PLACEMENTS)
        if self.is_temporary:
            self.placements[table] = "mirrored = false"
        yield (f"CREATE {self.is_temporary * 'TEMP '}TABLE {table} (site integer NOT NULL, "
               "id integer NOT NULL, parent_id integer, code integer UNIQUE, "
               f"amount {self.choose('integer', 'bigint', 'numeric(8, 2)', 'numeric')} "
               f"NOT NULL DEFAULT 5 CHECK (amount >= 0), note {self.note_type}, "
               + self.choose("", "", "total numeric GENERATED ALWAYS AS (amount + id) STORED, ",
                             "tag integer GENERATED ALWAYS AS (-id) STORED UNIQUE, ")
               + self.choose("PRIMARY KEY (id)", "PRIMARY KEY (site, id), UNIQUE (id)",
                             "UNIQUE (id)")
               + f", {self.draw_foreign_key(table, has_triggers)}) "
               f"/*INTERLOCK WITH ({self.placements[table]})|*/")
        yield (f"INSERT INTO {table} ({COLUMNS}) SELECT n % 3 + 1, n, nullif(n / 3, 0), n, 10, "
               "'n' || n FROM generate_series(1, 9) n")
        yield (f"CREATE FUNCTION try_insert_{table}(key bigint) RETURNS integer LANGUAGE plpgsql "
               f"AS $$ BEGIN INSERT INTO {table} (site, id, parent_id) VALUES (key % 3 + 1, key, "
               f"{self.choose('NULL', 'key % 7')}); RETURN key; "
               "EXCEPTION WHEN integrity_constraint_violation THEN RETURN key; END $$")
        yield (f"CREATE FUNCTION count_{table}(key bigint) RETURNS bigint LANGUAGE plpgsql AS $$ "
               f"BEGIN RETURN (SELECT count(*) FROM {table} WHERE id = key); END $$")
        yield (f"CREATE FUNCTION move_{table}(key bigint) RETURNS integer LANGUAGE sql AS $$ "
               f"UPDATE {table} SET site = site % 3 + 1 WHERE id = key RETURNING site $$")
        yield (f"CREATE FUNCTION observe_{table}() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN "
               f"NEW.note = TG_OP || (SELECT count(*) FROM {table} WHERE id = NEW.id); "
               "RETURN NEW; END $$")
        if has_triggers:
            yield (f"CREATE TRIGGER observe {self.choose('BEFORE', 'BEFORE', 'AFTER')} "
                   f"{self.choose('INSERT', 'UPDATE', 'INSERT OR UPDATE')} ON {table} "
                   f"FOR EACH ROW EXECUTE FUNCTION observe_{table}()")

    def draw_schema(self):
        return [statement for table in TABLES for statement in self.draw_table(table)]

    def draw_key_condition(self):
        return self.choose(f"id = {self.draw_id()}", f"code = {self.draw_id()}",
                           f"site = {self.draw_site()} AND id = {self.draw_id()}")

    def draw_condition(self):
        key, other = self.draw_id(), self.choose(*TABLES)
        return self.choose(
            self.draw_key_condition(), self.draw_key_condition(), self.draw_key_condition(),
            f"id IN ({key}, {self.draw_id()}, {self.draw_id()})", f"parent_id = {key // 3}",
            f"site = {self.draw_site()} AND id > {key}", f"code BETWEEN {key} AND {key + 2}",
            f"lower(note) = 'n{key}'", f"amount > 7 AND parent_id = {key // 3}", "code IS NULL",
            f"id = {key} AND amount >= 8", f"id = (SELECT parent_id FROM {other} WHERE id = {key})",
            f"id IN (SELECT parent_id FROM {other} WHERE id > {key})")

    def draw_row(self):
        return (f"({self.draw_site()}, {self.draw_id() + self.choose(0, 6)}, "
                f"{self.choose('NULL', 1, self.draw_id())}, "
                f"{self.choose('NULL', self.draw_id() + 6)}, {self.draw_id()}, "
                f"'N{self.draw_id()}')")

    def draw_conflict_clause(self, table):
        assignment = self.choose(f"amount = {table}.amount + excluded.amount", "note = 'upserted'",
                                 "parent_id = excluded.parent_id", "code = excluded.code")
        target = self.choose("(id)", "(id)", "(code)")
        return self.choose("", "", "ON CONFLICT DO NOTHING", f"ON CONFLICT {target} DO NOTHING",
                           f"ON CONFLICT {target} DO UPDATE SET {assignment}"
                           + self.choose("", f" WHERE {table}.amount > excluded.amount"))

    def draw_write(self, table):
        other = self.choose(*TABLES)
        rows = ", ".join(self.draw_row() for _ in range(self.choose(1, 1, 2, 3)))
        assignments = ", ".join(self.random.sample([
            self.choose("site = site % 3 + 1", f"site = {self.draw_site()}"),
            self.choose("amount = amount - 4", "amount = amount + id", "amount = DEFAULT",
                        f"amount = amount + (SELECT count(*) FROM {other} WHERE id = 3)"),
            self.choose("parent_id = NULL", "parent_id = id", f"parent_id = {self.draw_id()}"),
            self.choose("note = 'x'", "note = upper(note)", "note = amount"),
            self.choose("code = NULL", "code = code")], self.choose(1, 1, 2, 3)))
        key_assignment = f"{self.choose('id', 'code')} = {self.draw_id() + 4}"
        return self.choose(
            f"INSERT INTO {table} ({COLUMNS}) VALUES {rows} {self.draw_conflict_clause(table)}",
            f"INSERT INTO {table} ({COLUMNS}) VALUES {rows} {self.draw_conflict_clause(table)}",
            f"INSERT INTO {table} ({COLUMNS}) SELECT {COLUMNS} FROM {other} "
            f"WHERE {self.draw_condition()} ORDER BY id {self.draw_conflict_clause(table)}",
            f"UPDATE {table} SET {assignments} WHERE {self.draw_condition()}",
            f"UPDATE {table} SET {assignments} WHERE {self.draw_condition()}",
            f"UPDATE {table} SET {key_assignment}{self.choose('', ', site = site % 3 + 1')} "
            f"WHERE {self.draw_key_condition()}",
            f"UPDATE {table} SET {assignments} FROM (SELECT parent_id AS key FROM {other} "
            f"WHERE {self.draw_condition()}) keys WHERE id = key",
            f"DELETE FROM {table} WHERE {self.draw_condition()}")

    def draw_statement(self):
        table, other, third = self.random.sample(TABLES, 3)
        write = self.draw_write(table)
        common_table = f"WITH written AS ({write} RETURNING site, id, parent_id)"
        return self.choose(
            write, write, write, *2 * [f"/* In any order. */ {write} RETURNING *"],
            f"SELECT * FROM {table} WHERE {self.draw_condition()}",
            f"SELECT * FROM {table} WHERE {self.draw_condition()} FOR UPDATE",
            f"SELECT a.id, b.site, b.amount FROM (SELECT * FROM {table} "
            f"WHERE {self.draw_condition()}) a {self.choose('', 'LEFT', 'FULL')} JOIN {other} b "
            f"ON b.id = a.parent_id {self.choose('', 'AND a.site = b.site')}",
            f"SELECT {self.choose('try_insert', 'move', 'count')}_{table}({self.draw_id()})",
            f"{common_table} SELECT id, (SELECT count(*) FROM {table} WHERE id = written.id) "
            "FROM written",
            f"{common_table} INSERT INTO {other} (site, id) SELECT site, "
            + self.choose("parent_id", f"try_insert_{third}(parent_id + 100) - 100",
                          f"parent_id + count_{table}(id)")
            + " FROM (SELECT * FROM written WHERE parent_id > 0 ORDER BY id OFFSET 0) sorted "
            + self.choose("", "ON CONFLICT DO NOTHING"),
            f"DO $$ BEGIN {self.draw_write(other)}; BEGIN {write}; {self.draw_write(third)}; "
            "EXCEPTION WHEN integrity_constraint_violation OR cardinality_violation THEN "
            f"{self.draw_write(table)}; END; END $$")

    def draw_migration(self):
        table, name = self.choose(*TABLES), self.draw_name()
        placement = self.choose("SET (site_column = 'site')", "RESET (site_column)",
                                "SET (mirrored = true)", "SET (mirrored = false)")
        if self.placements[table] == "replicated = true" or self.is_temporary:  # It cannot change.
            placement = "SET (mirrored = false)"
        return self.choose(
            f"CREATE INDEX {name} ON {table} " + self.choose(
                "(parent_id)", "(lower(note))", "(parent_id) WHERE amount > 7", "(amount DESC)"),
            f"CREATE UNIQUE INDEX {name} ON {table} " + self.choose(
                "((id + 1))", "(id, note)", "(code) WHERE amount > 7", "(site, code)"),
            f"TRUNCATE {self.choose(table, 'leaves', 'leaves')} CASCADE",
            *(f"ALTER TABLE {table} {action}" for action in (
                f"/*INTERLOCK {placement}|RESET (fillfactor)*/",
                f"/*INTERLOCK {placement}|RESET (fillfactor)*/",
                "ADD COLUMN extra integer " + self.choose(
                    "", "NOT NULL DEFAULT 7", "UNIQUE", "GENERATED ALWAYS AS (id * site) STORED"),
                "DROP COLUMN " + self.choose("extra", "total", "tag"),
                f"RENAME COLUMN extra TO {name}",
                f"ALTER COLUMN {self.choose('id', 'code', 'parent_id', 'amount')} "
                f"TYPE {self.choose('bigint', 'integer', 'smallint')}",
                "ALTER COLUMN amount TYPE numeric(9, 3) USING amount + 1",
                f"ALTER COLUMN {self.choose('code', 'parent_id')} TYPE integer USING id + 1",
                f"DROP CONSTRAINT {table}_parent",
                f"ADD {self.draw_foreign_key(table, False)} {self.choose('', 'NOT VALID')}",
                f"VALIDATE CONSTRAINT {table}_parent")))

    def draw_temporary_copy(self):
        """Returns statements that fill a temporary table from the others, and write it back."""
        table, other, name = self.choose(*TABLES), self.choose(*TABLES), self.draw_name()
        source = f"SELECT {COLUMNS} FROM {table} WHERE {self.draw_condition()}"
        action = self.choose("", "ON COMMIT DROP", "ON COMMIT DELETE ROWS")
        creation = self.choose(
            [f"CREATE TEMP TABLE {name} {action} AS {source}"],
            [f"CREATE TEMP TABLE {name} (LIKE {table} INCLUDING ALL) {action}",
             f"INSERT INTO {name} ({COLUMNS}) {source}"])
        return creation + [
            f"UPDATE {name} SET note = {other}.note FROM {other} WHERE {other}.id = {name}.id + 1",
            f"INSERT INTO {other} ({COLUMNS}) SELECT {COLUMNS} FROM {name} ORDER BY id "
            + self.draw_conflict_clause(other),
            self.choose(f"TABLE {name}", f"TABLE {name}", f"DROP TABLE {name}")]

    def draw_typed_statement(self):
        """Returns a statement for tables whose `note` is a citext, and that have `flags`."""
        table, other = self.choose(*TABLES), self.choose(*TABLES)
        note = f"'{self.choose('n', 'N')}{self.draw_id()}'"
        flags = f"B'{self.random.getrandbits(4):04b}'"
        condition = self.choose(f"note = {note}", f"note > {note}", f"note = {note}::text",
                                f"note LIKE {note} || '%'", f"flags & {flags} = {flags}",
                                f"flags < {flags}", f"note IN (SELECT note FROM {other})")
        return self.choose(
            f"SELECT id, note, flags FROM {table} WHERE {condition}",
            f"SELECT count(*), count(DISTINCT flags) FROM {table} GROUP BY note",
            f"SELECT a.note, b.note FROM {table} a JOIN {other} b USING (note)",
            f"UPDATE {table} SET flags = flags # id::bit(4), note = upper(note) WHERE {condition}",
            f"UPDATE {table} SET note = {note} WHERE {self.draw_key_condition()}",
            f"CREATE {self.choose('', 'UNIQUE')} INDEX ON {table} "
            + self.choose("(note)", "(flags, note DESC)"))

    def draw_transaction(self):
        def draw_step():
            return self.draw_migration() if self.random.random() < 0.1 else self.draw_statement()

        if self.random.random() < 0.6:
            return [draw_step()]
        statements = ["BEGIN"] + self.choose([], [], [], [self.draw_migration()])
        for _ in range(self.random.randint(1, 5)):
            step = self.draw_statement()
            statements += self.choose(
                [step], [step], [step], [step], ["SAVEPOINT point", step, "ROLLBACK TO point"],
                [f"SET CONSTRAINTS ALL {self.choose('DEFERRED', 'IMMEDIATE')}", step])
        return statements + [self.choose("COMMIT", "COMMIT", "COMMIT", "ROLLBACK")]
