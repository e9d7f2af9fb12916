# BUG-193: a cursor's VOLATILE function misses writes between fetches

**Found by** an independent tester (a model). Release 0.3.0 has it too.

**How it showed.** A function that counts a table's rows returned the old count after an INSERT.

**Cause.** A write first completes the reads of each open cursor ([BUG-119](bug-119-unfetched-rows.md)), including those of its functions.

**Open.** No fix was tried.

**Test.** `volatile_function_in_cursor` in `tests/regression/test_open_sql_differences.py`, expected to fail.
