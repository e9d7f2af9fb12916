# BUG-146: a user's open ALTER USER blocks an administrator's REVOKE

**Found by** an independent tester (a model).

**How it showed.** While any user had `BEGIN; ALTER USER ... PASSWORD` open, a `REVOKE` got 40P01.

**Cause.** Both take the catalog's one schema lock. `ALTER USER ... SET` and `ALTER DEFAULT PRIVILEGES` need no privilege either, and since the fix of BUG-26 a writing transaction
that has read `pg_catalog` shares that lock. Each holds it for 25 s at most.

**Open.** No fix was built. Postponing a password change until COMMIT would leave the other holders. A general fix lets a superuser's `REVOKE` abort an unprepared holder
that is no superuser, which needs both facts in the round's request.

**Tests.** The two tests in `tests/regression/test_open_session_defects.py`, expected to fail.
