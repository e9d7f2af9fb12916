# The types `void`, `name` and `xid`, and binder versions

**Problem.** `void` results and `current_user` were `text`, and `xid` was `bigint`. That was listed as a small difference, until an independent tester (a model)
showed that [JDBC commits half of a transfer](bugs/void-described-as-text.md) because of it. It could not simply be changed: views, routines and some defaults are
stored as text and bound for each plan, so a new typing rule changes old definitions. An earlier attempt made a stored trigger
[truncate values to 63 bytes](bugs/bug-400-current-user-truncates-text.md). The guesses that replaced it gave wrong calls and needless 42725 errors.

**Decision.** Each definition has a `binder_version`. Statements and new definitions have PostgreSQL's types. A definition without the field has the old ones, and
is printed with casts. Before cluster version 5, new definitions get version 0 too. A node of 0.3.1 would bind them under its own rules, and it compares a
definition's row with its own encoding, which would lack the field.

| Question | Chosen | Rejected, without a trial |
|---|---|---|
| `void` at cluster version 4 | It exists only at the gateway, and is encoded as `text`, which has the same values. So the JDBC fix needs no cluster version | A gate, which would leave the bug open during an upgrade |
| Text that has another type in PostgreSQL: `inet`, `pg_node_tree`, and `current_user` in old definitions | An internal type `opaque_text`. It follows a value through `COALESCE`, subqueries, views and records like any type, never truncates, and is no exact match for `text(text)` | Counting the uses of such columns in a statement. That is narrower than counting system tables, but still takes calls with real text for casts |
| `xid8`, `pg_current_xact_id()`, `backend_xid` | They stay `bigint`, which the manual promises, and which programs pass as integers. Comparing one with an `xid` takes its low 32 bits | A real `xid8`: PostgreSQL has no cast between it and `bigint` |
| When old definitions get their inferred bindings | In any schema change. Only a schema change can alter what a name means, so this equals a migration at the upgrade. Before, only `ALTER`, `RENAME` and `DROP` did it, and a `CREATE` could make a name ambiguous for good | A job when version 5 activates. It would race with the first schema changes, so the same code would stay |
| Casts in a body that is a string | The parser decides whether `user` or `xid` is a call, a type or a label, by accepting the body with a replacement | A `SET` clause that keeps version 0 in the restored routine: exact, but the old rules would spread to new clusters |

**What stays.** The code for absent bindings: a name that two schemas have cannot be resolved at any version. The 42725 for a possible copy of `current_user`, in old
routines only: their `%TYPE` parameters are plain `text`.

**Cost.** A statement or a new definition with `coalesce(varchar_column, current_user)` now truncates to 63 bytes, as in PostgreSQL. The changelog has the cast to add.
A string body whose `void` result is used as text gets no cast in a dump, and fails with 42883 after a restore.

**Wrong guesses.** `pg_stat_statements_reset()` and `pg_stat_clear_snapshot()` were missing from the first list of `void` functions. The sites' check of a stored
value took the new `xid` for an array, by a `default:` branch; the first test with an `xid` column found that.

**Tests.** The groups `names`, `void` and `xids` of `test_sql_expressions.py` compare with PostgreSQL. The fixture `stored_definitions/0.3.1-types` has old definitions,
which `test_upgraded_routines.py` runs after an upgrade and after a dump and restore.
