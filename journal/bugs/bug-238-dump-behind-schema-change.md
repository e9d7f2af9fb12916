# BUG-238: a dump that starts behind a waiting schema change gets 40001

**Found by** an independent tester (a model), in the fix of [BUG-232](bug-232-schema-change-among-leases.md).

**How it showed.** `ALTER TABLE` waited for a read-only lock, and a plain `pg_dump` started. Its `COPY` got 40001, and it exited with 1. A deferrable dump succeeded.

**Cause.** The dump reads the catalog on its snapshot, and its `LOCK TABLE` then waits until the change has committed. `COPY` was planned with the new definition, which the snapshot lacks.

**Fix.** A read-only transaction that has read `pg_catalog` plans with that catalog, as a deferrable one does. It still checks the current catalog for privileges.
Letting the dump pass the waiting change was rejected, because overlapping dumps would starve the change again.

**Also fixed.** A read-only `LOCK TABLE` behind an open schema change waited for the site's timeout, whatever its `lock_timeout`. The request for a lease now carries it, and at least 100 ms.

**Tests.** The last three in `tests/cluster/locks/test_weak_table_locks.py`.
