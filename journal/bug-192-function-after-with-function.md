# BUG-192: a function sees all writes of a WITH query's function

**Found by** an independent tester (a model). Release 0.3.0 has it too.

**How it showed.** `WITH w AS (UPDATE t SET n = log(id) RETURNING *) SELECT count_log() FROM w` gave 3, 3, 3 instead of 1, 2, 3.

**Cause.** `InterleavingFinder` compares a reader's routines only with the WITH query's own write.

**Open.** No fix was tried. Comparing them with its routines' writes would also make triggers that share a table take rounds for each row, as in [BUG-189](bug-189-streamed-audit-inserts.md).

**Test.** `function_after_function_in_with` in `tests/regression/test_open_sql_differences.py`, expected to fail.
