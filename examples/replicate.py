#!/usr/bin/python3
"""Keeps a copy of every Interlock table in PostgreSQL. See docs/changes.md.

    export PGSSLROOTCERT=ca.crt
    replicate.py "dbname=copy" interlock changes --url "host=db1.example port=6400 ..."

The copy has the columns, types and keys of the source, and none of its other constraints.
Enums become text.
"""
import json
import re
import subprocess
import sys

import psycopg
from psycopg.sql import SQL, Identifier, Literal
from psycopg.types.json import Jsonb

ROW_ID = "interlock_row_id"


def join_names(names):
    return SQL(", ").join(map(Identifier, names))


def join_equalities(separator, values):
    return SQL(separator).join(SQL("{} = {}").format(Identifier(name), Literal(value))
                               for name, value in values.items())


def get_type(column):
    if "labels" not in column:
        return column["type"]
    return "text[]" if column["type"].endswith("[]") else "text"


def rename_elements(array_text, new_labels):
    """Edits the text of an array, and so keeps its dimensions and bounds."""
    def rename_element(match):
        if match[0] == "NULL":
            return match[0]
        label = match[0] if match[1] is None else re.sub(r"\\(.)", r"\1", match[1])
        return '"' + re.sub(r'["\\]', r"\\\g<0>", new_labels[label]) + '"'

    bounds, brace, elements = array_text.partition("{")
    return bounds + brace + re.sub(r'"((?:[^"\\]|\\.)*)"|[^{},]+', rename_element, elements)


class Replica:
    """Commits each line of the feed together with its cursor, and an initial scan as a whole."""

    def __init__(self, connection):
        self.connection = connection
        self.execute("CREATE TABLE IF NOT EXISTS interlock_feed AS "
                     "SELECT NULL::text AS cursor, jsonb_build_object() AS tables")
        # `tables` has the last `define` of each table id.
        self.cursor, self.tables = self.execute("TABLE interlock_feed").fetchone()
        self.site_columns = {table["table"]: table.get("site_column")
                             for table in self.tables.values()}
        connection.commit()

    def execute(self, template, *arguments):
        return self.connection.execute(SQL(template).format(*arguments), prepare=False)

    def get_feed_options(self):
        return ["--cursor", self.cursor] if self.cursor else ["--initial-scan"]

    def apply_line(self, line):
        changes = line.get("changes", [])
        for change in changes:  # Tables may exchange their names.
            if change.get("previous_name"):
                self.execute("ALTER TABLE {} RENAME TO {}", Identifier(change["previous_name"]),
                             Identifier(change["table_id"]))
            if change["operation"] == "truncate":  # The old rows may not fit a column's new type.
                self.execute("TRUNCATE {}", Identifier(change["table_id"]))
        for change in changes:
            getattr(self, f"apply_{change['operation']}")(Identifier(change["table"]), change)
        if any("table_id" in change for change in changes):
            self.execute("UPDATE interlock_feed SET tables = {}", Jsonb(self.tables))
        if "cursor" in line:
            self.cursor = line["cursor"]
            self.execute("UPDATE interlock_feed SET cursor = {}", self.cursor)
            self.connection.commit()

    def apply_drop(self, table, change):
        self.execute("DROP TABLE {}", table)
        del self.tables[change["table_id"]]

    def apply_truncate(self, table, change):
        self.execute("TRUNCATE {}", table)

    def apply_define(self, table, change):
        table_id = change["table_id"]
        previous = self.tables.get(table_id, {"columns": [], "key_columns": None})
        if change["previous_name"]:
            self.execute("ALTER TABLE {} RENAME TO {}", Identifier(table_id), table)
        else:
            self.execute("CREATE TABLE {} ()", table)
        if change["has_row_id"] != previous.get("has_row_id", False):  # The table is empty.
            self.execute("ALTER TABLE {0} ADD {1} text; CREATE INDEX ON {0} ({1})"
                         if change["has_row_id"] else "ALTER TABLE {} DROP {}",
                         table, Identifier(ROW_ID))
        self.alter_columns(table, previous["columns"], change["columns"])
        if change["key_columns"] != previous["key_columns"]:
            index = Identifier(f"key_{table_id}")
            self.execute("DROP INDEX IF EXISTS {}", index)
            if change["key_columns"]:
                self.execute("CREATE INDEX {} ON {} ({})", index, table,
                             join_names(change["key_columns"]))
        self.tables[table_id] = change
        self.site_columns[change["table"]] = change.get("site_column")

    def alter_columns(self, table, previous_columns, columns):
        """A column keeps its `id`. Columns too may exchange their names."""
        previous_by_id = {column["id"]: column for column in previous_columns}
        for column_id, previous in previous_by_id.items():
            is_kept = any(column["id"] == column_id for column in columns)
            self.execute("ALTER TABLE {} RENAME {} TO {}" if is_kept else "ALTER TABLE {} DROP {}",
                         table, Identifier(previous["name"]), Identifier(f"column {column_id}"))
        for column in columns:
            name, column_type = Identifier(column["name"]), SQL(get_type(column))
            if column["id"] not in previous_by_id:
                self.execute("ALTER TABLE {} ADD {} {} DEFAULT {}", table, name, column_type,
                             column.get("initial_value"))
                continue
            self.execute("ALTER TABLE {} RENAME {} TO {}", table,
                         Identifier(f"column {column['id']}"), name)
            previous = previous_by_id[column["id"]]
            if get_type(column) == get_type(previous):
                self.rename_labels(table, previous, column)
            else:
                # Every type has a cast to and from text. A change of values empties the table.
                self.execute("ALTER TABLE {0} ALTER {1} DROP DEFAULT, "
                             "ALTER {1} TYPE {2} USING {1}::text::{2}", table, name, column_type)

    def rename_labels(self, table, previous, column):
        new_labels = {label: column.get("labels", {}).get(label_id, label)
                      for label_id, label in previous.get("labels", {}).items()}
        if all(old == new for old, new in new_labels.items()):
            return
        name = Identifier(column["name"])
        new_values = new_labels
        if get_type(column) != "text":
            arrays = self.execute("SELECT DISTINCT {1}::text FROM {0} WHERE {1} IS NOT NULL",
                                  table, name)
            new_values = {text: rename_elements(text, new_labels) for text, in arrays}
        self.execute("UPDATE {0} SET {1} = ({2} ->> {1}::text)::{3} WHERE {1} IS NOT NULL", table,
                     name, Jsonb(new_values), SQL(get_type(column)))

    def get_key(self, change):
        """A `row_id` is unique only within a site."""
        if "row_id" not in change:
            return change["key"]
        site_column = self.site_columns[change["table"]]
        return {ROW_ID: change["row_id"]} | ({site_column: change["site"]} if site_column else {})

    def apply_delete(self, table, change):
        self.execute("DELETE FROM {} WHERE {}", table,
                     join_equalities(" AND ", self.get_key(change)))

    def apply_add(self, table, change):
        for name, delta in change["deltas"].items():
            self.execute("UPDATE {0} SET {1} = {1} + {2} WHERE {3}", table, Identifier(name), delta,
                         join_equalities(" AND ", self.get_key(change)))

    def apply_upsert(self, table, change):
        self.apply_delete(table, change)
        row = self.get_key(change) | change["row"]
        if "row_id" in change and change["key"].get("row_id") != change["row_id"]:
            self.apply_delete(table, {"key": change["key"]})  # Another row may have had the key.
        self.execute("INSERT INTO {} ({}) VALUES ({})", table, join_names(row),
                     SQL(", ").join(map(Literal, row.values())))


def main():
    with psycopg.connect(sys.argv[1]) as connection:
        replica = Replica(connection)
        with subprocess.Popen(sys.argv[2:] + replica.get_feed_options(),
                              stdout=subprocess.PIPE) as feed:
            try:
                for text in feed.stdout:
                    replica.apply_line(json.loads(text))
            except BaseException:
                feed.terminate()
                raise
        sys.exit(feed.returncode)  # This rolls back an unfinished initial scan.


if __name__ == "__main__":
    main()
