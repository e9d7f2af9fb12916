# BUG-146: a user's open ALTER USER blocks an administrator's REVOKE

**Found by** an independent tester (a model).

**How it showed.** While any user had `BEGIN; ALTER USER ... PASSWORD` open, a `REVOKE` got 40P01.

**Cause.** Both take the catalog's one schema lock. `ALTER USER ... SET` and `ALTER DEFAULT PRIVILEGES` need no privilege either, and since the fix of BUG-26 a writing transaction
that has read `pg_catalog` shares that lock. Each holds it for 25 s at most.

**Fix.** The operations that lock the catalog carry a precedence. When a change's wait would time out, the site instead asks the coordinators of the holders of lower precedence to abort them.
The site cannot do so itself, because a holder may commit within its lease. An older retry is spared, so that it cannot starve, except by a superuser's statement that takes access away.

**Alternatives.** Postponing a password change until COMMIT would leave the other holders. Validating a read of `pg_catalog` at COMMIT would abort short transactions after any schema change.

**Cost.** A holder that blocks a change for 2 s gets 40001, where the change got 40P01. A user who retries at once can still delay changes other than those revocations, for 25 s at a time.

**Tests.** `tests/cluster/schema/test_catalog_preemption.py`.
