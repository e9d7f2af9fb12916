# BUG-06: An UPDATE overwrote what its BEFORE trigger wrote

**Found by** an independent tester (a model).

**How it showed.** A counter that the trigger incremented returned to its old value.

**Cause.** All calls preceded all writes, and each write assigned every column from the row as it had been read.

**Fix.** If any routine of the statement may write the table, also through a foreign key, the UPDATE or DELETE runs row by row (BUG-41).
Each operation compares the stored row with the one that was read, and fails with 27000 if they differ. The site compares them, which takes
no round. Rows have no command ids, so the gateway also logs the keys that those routines store (`KeyLog`), which finds an update that changed
no value and a row that was deleted and inserted again. A caught exception truncates the log. If a WITH query writes the same table too, the
write skips the keys that it has recorded.

The first fix skipped any missing or different row beside an upsert that assigns the primary key, because it could not tell whose change that was.
Such an upsert now reports the keys that its rows had (`reports_old_keys`), so the write skips exactly those. Before cluster version 4 no site reports them,
and the write gets 27000 also for a row whose key the upsert has changed.

**Cost.** Such a statement has one operation for each row, and reads all columns. Each logged write of a routine waits for its round.

**Tests.** `routine_keeps_values` and `routine_beside_upsert_of_key` in `tests/cluster/sql/test_evaluation_order.py`, `tests/cluster/sql/test_statement_visibility.py`, `tests/cluster/integrity/test_stored_rows.py` and
`tests/cluster/sql/statements/row_by_row.sql`.
