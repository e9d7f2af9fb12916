# BUG-146: a user's open ALTER USER blocks an administrator's REVOKE

**Found by** an independent tester (a model).

**How it showed.** While any user had `BEGIN; ALTER USER ... PASSWORD` open, a `REVOKE` got 40P01.

**Cause.** Both take the catalog's one schema lock.

**Open.** No fix was attempted yet.

**Tests.** `test_open_password_change_does_not_block_revoke` in `tests/regression/test_open_session_defects.py`, expected to fail.
