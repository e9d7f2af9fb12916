# BUG-06: An UPDATE overwrote what its BEFORE trigger wrote

**Found by** an independent tester (a model).

**How it showed.** A counter that the trigger incremented returned to its old value.

**Cause.** All calls preceded all writes, and each write assigned every column from the row as it had been read.

**Fix.** If any routine of the statement may write the table, also through a foreign key, the UPDATE or DELETE runs row by row (BUG-41).
Each operation compares the stored row with the one that was read, and fails with 27000 if they differ. The site compares them, which takes
no round. Rows have no command ids, so an update that changes no value is not detected. If a WITH query writes the same table too, a row
that a routine changed before the main write began is skipped like one that the WITH query changed.

**Cost.** Such a statement has one operation for each row, and reads all columns.

**Tests.** `tests/regression/test_statement_visibility.py`, `tests/regression/test_stored_rows.py` and
`tests/cluster/statements/row_by_row.sql`.
