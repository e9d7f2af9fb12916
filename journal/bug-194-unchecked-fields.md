# BUG-194: some fields have no domain check at assignment

**Found by** an independent tester (a model). Release 0.3.0 has it too.

**How it showed.** `NEW.weight := 0` succeeded, and so did the same assignment to a view's row variable. A row that is stored is checked.

**Cause.** A trigger's signature and a view's columns have only base types. A record's field also lacks its domain after `CASE`, `COALESCE`, `VALUES` or a window function.

**Open.** No fix was tried.

**Tests.** `domain_of_view_row` and `domain_of_trigger_row` in `tests/regression/test_open_sql_differences.py`, expected to fail.
