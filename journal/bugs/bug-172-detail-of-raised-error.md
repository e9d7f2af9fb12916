# BUG-172: a raised error lost its DETAIL

**Found by** an independent tester (a model), in the fix of BUG-53. No release has it.

**How it showed.** `RAISE check_violation USING DETAIL = ..., TABLE = ...` had no detail for a role that cannot read that table.

**Cause.** `hide_row()` took it for a constraint's error, whose detail prints a row.

**Fix.** It skips errors with `is_raised`. A handler's variables are filtered before it runs, so raising them again reveals nothing.

**Cost.** None.

**Test.** `test_raised_error_keeps_its_detail` in `tests/cluster/access/test_routine_privileges.py`.
