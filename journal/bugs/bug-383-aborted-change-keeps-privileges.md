# BUG-383: a transaction whose schema change was aborted kept its privileges

**Found by** an independent tester (a model). Release 0.3.0 has it too.

**How it showed.** A user left `ALTER USER` of its own password open, until a superuser's `REVOKE` aborted it. Its next `setval()` or `pg_terminate_backend()` still took effect, even after its deadline.

**Cause.** A transaction's own copy of the catalog counted as current, because it implies the catalog's lock. Only a round reports the loss of that lock, and those functions need none.

**Fix.** Such a transaction confirms the catalog before its statements, as every other does. A version above the one that it copied proves that it has no lock, and gives 40001.

**Cost.** One check of the catalog, within the site, for each statement after a transaction's first schema change.

**Test.** `test_aborted_schema_change_keeps_no_privileges` in `tests/cluster/access/test_revocation_in_transactions.py`.
