# A cursor made the VOLATILE calls of unfetched rows early

**Found by** an independent reviewer (a model), who ran the manual's differences on PostgreSQL 15. Release 0.3.1 has it too.

**How it showed.** A function that counts a table's rows missed an `INSERT` before the `FETCH`, if PL/pgSQL had opened the cursor, or after any `RENAME`.

**Causes.** `OPEN`, and `FOR` over a cursor, stored all rows. A `RENAME` gives a table a new version, which outdates the plans of the cursor's functions, so every such cursor ran to its end first.

**Fix.** A PL/pgSQL cursor whose query has such a call, or a side effect, runs on a coroutine (`sql/plan/routine_cursor.h`). `OPEN` fixes its variables and takes its
[statement number](../statement_numbers.md). The first `FETCH` starts the operators: starting them at `OPEN` would already run `SELECT f()`. Other cursors still store their rows, which takes fewer rounds.

A `RENAME` of another relation leaves the cursor suspended. One that may concern its tables still completes it, and a fetch of those rows after a write is refused (0A000).
Rewriting the versions in the suspended plan's operations was rejected: after two tables swap names the function would read the wrong one, where PostgreSQL plans it again.

**Unchanged.** `FOR` over a query stores all rows. PostgreSQL computes 10 and then 50 at a time there, so no program can rely on the time of a call.

**Tests.** `tests/cluster/sql/test_routine_cursors.py`.
