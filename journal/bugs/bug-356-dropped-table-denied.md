# BUG-356: a READ ONLY transaction got 42501 for a table that was dropped or replaced

**Found by** an independent tester (a model).

**How it showed.** The transaction had read `pg_catalog`. Another one dropped a table, created it again and granted it. `SELECT` got "permission denied", which clients do not retry, although the user had the privilege at every moment.

**Cause.** The transaction plans with its pinned catalog, and checks privileges in the current one, where a dropped object has no grants.

**Fix.** If the object is gone and the pinned catalog permits the statement, `Authorization::check_plan()` reports 40001. It cannot permit the statement, because a `REVOKE` may have preceded the drop.
A user who lacked a privilege in the pinned catalog still gets 42501. The dropped routine of `test_long_read_privileges.py` is refused as before, but now with 40001.

**Tests.** `test_replaced_table_is_not_denied` and `test_dropped_table_is_denied_only_without_privilege` in `tests/cluster/schema/test_catalog_lock_queue.py`.
