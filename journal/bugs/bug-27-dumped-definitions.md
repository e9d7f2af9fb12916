# BUG-27: a dump restored to other data, or without whole tables

Found by an independent tester (a model).

## Symptom and causes

| Definition | Cause |
|---|---|
| A check, default or generated column with `trim()`, `AT TIME ZONE` or a subscript | It was printed as its deparsed text: without parentheses, schemas and renames |
| A view after `ADD COLUMN` | The new column captured a name of an outer query |
| A `BEGIN ATOMIC` write after `RENAME COLUMN` | Only items of FROM were adapted |
| A `timestamptz` literal in a view or a default argument | It was printed without its time zone |
| A view grouped by a primary key | `pg_depend` lacked the key |
| A routine | No `proconfig`; its types were resolved with pg_dump's empty search path |
| A SQL function that reads a table | `check_function_bodies` was ignored |
| A table without columns | COPY refused it |

More of the kind appeared in new tests: a WITH query with a table's name was printed as the table; `CREATE VIEW` bound the bodies of
the functions that it calls, which fails under the dump's search path; and a body with `ON CONFLICT` needed a key that the dump adds later.

## Fix

Table expressions are printed from their bound form (bug-11-deparsed-expressions.md).

Views and routines stay text. To print one, the binder binds it and records what each column reference, star and literal means
(`TextReferences`), and `rewrite_names()` edits the text accordingly. The earlier approach wrapped a changed table in a subquery.
That cannot work for the target of a write, and loses the primary key that `GROUP BY` relies on, so items of FROM get column aliases.

A view's dependencies belong to a row of `pg_rewrite`, because pg_dump can postpone only a view's rule until its key exists.
A definition binds only the signatures of the routines that it calls.

## Cost

Reading `pg_depend` or `pg_proc` binds every view or `BEGIN ATOMIC` body. An error in the body of a called routine appears at the first call,
and not at `CREATE VIEW`.

## Tests

tests/cluster/backup/test_dump_restore.py. test_dumped_definitions.py restores into Interlock and PostgreSQL.
