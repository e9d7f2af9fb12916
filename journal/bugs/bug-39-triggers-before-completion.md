# BUG-39: Triggers and functions ran before a WITH query's write was complete

**Found by** an independent tester (a model).

**How it showed.** They missed moved rows and new global keys, and an AFTER trigger missed the main query's writes.

**Cause.** Moves and entries waited for the end of the statement, but an AFTER trigger was joined to its own write.

**Fix.** The two have changed places (BUG-02). `logical::AfterTriggers` keeps the written rows, and the end of the statement makes the
calls. The main query is computed before that end whenever it could tell the difference (`statement_scope.h`).

**Cost.** Such a statement spools its result.

**Tests.** `tests/cluster/integrity/test_write_completion.py`, `tests/cluster/sql/test_statement_visibility.py` and
`tests/cluster/sql/statements/write_completion.sql`.
