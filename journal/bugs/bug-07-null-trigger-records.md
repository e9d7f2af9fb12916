# BUG-07: a trigger that returned a NULL record wrote a row of NULLs

**Found by** an independent tester (a model).

**How it showed.** `NEW := NULL; RETURN NEW` overwrote the row, and `NEW := OLD; RETURN NEW` skipped a DELETE.

**Cause.** The binder decided from the syntax whether the result was NULL. `OLD` and `NEW` had no variable for their nullness.

**Fix.** Each record has a flag that every assignment maintains, also one to a field, and `RETURN` branches on it. A trigger is still inlined if the flag is
constant. This also fixes the copied record of BUG-43.

A function's row has the same flag as a hidden last result column (`Signature::has_row_flag()`). Before that, a row of NULLs that a function
returned counted as NULL, and skipped the write.

**Tests.** `tests/cluster/routines/test_plpgsql_records.py`, and 15 forms for each event in `tests/cluster/sql/statements/null_record.sql`.
`returned_row_of_nulls` in `tests/cluster/sql/test_evaluation_order.py` covers the results of functions.
