# K-13: `Failing row contains` showed columns that were not locked

**Found by** a review of the project's records. The manual admitted it.

**How it showed.** The detail of a violated constraint had the latest values of columns that the `UPDATE` did not read. So a transaction could see part of a later one.

**Cause.** An `UPDATE` locks only the columns that it uses, and the error prints the whole row.

**Fix.** Before the error, the operation reads the columns that it does not assign under a lock. The review proposed to omit them if that lock would wait. That needs the machinery of `SKIP LOCKED`,
and a text that differs from PostgreSQL's, which waits here too.

**Cost.** A refusal waits for open assignments of the row's other columns. Two refusals of one statement do not exclude each other.

**Test.** `test_failing_row_shows_no_unlocked_column` in `tests/cluster/locks/test_column_locks.py`.
