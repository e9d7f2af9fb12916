# BUG-07: a trigger that returned a NULL record wrote a row of NULLs

**Found by** an independent tester (a model).

**How it showed.** `NEW := NULL; RETURN NEW` overwrote the row, and `NEW := OLD; RETURN NEW` skipped a DELETE.

**Cause.** The binder decided from the syntax whether the result was NULL. `OLD` and `NEW` had no variable for their nullness.

**Fix.** Each record has a flag that every assignment maintains, also one to a field, and `RETURN` branches on it. A trigger is still inlined if the flag is
constant. This also fixes the copied record of BUG-43.

A function's result has no such flag, so a row of NULLs that a function returns counts as NULL.

**Tests.** `tests/regression/test_plpgsql_records.py`, and 15 forms for each event in `tests/cluster/statements/null_record.sql`.
The row of NULLs stays open, and no fix was attempted yet: `returned_row_of_nulls` in `test_open_sql_differences.py` is expected to fail.
