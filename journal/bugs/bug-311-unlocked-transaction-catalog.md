# BUG-311: a schema statement without effect froze the privileges of its transaction

**Found by** an independent tester (a model). 0.3.0 has it too.

**How it showed.** After a failed or skipped change and `ROLLBACK TO`, or after a `DO` block that changed nothing, a transaction missed an acknowledged `REVOKE` and other sessions' new tables.

**Cause.** A transaction's own copy of the catalog counts as current, because it implies the catalog's lock. Savepoints and the steps of a block stored one without that lock.

**Fix.** A transaction has a copy only while its attempt holds the schema lock: `PendingStatement::set_transaction_catalog()` stores none without it, and `ROLLBACK TO` discards those of an attempt that has ended. An online index build, which is a whole transaction, is the exception.

**Before cluster version 4.** Below cluster version 4 there is no schema lock, so a change counts as holding it once it sends its round. If that round is canceled under a savepoint before it has any site's lock, by `statement_timeout` behind a writer that has read `pg_catalog` for example, the transaction still keeps the catalog of that moment.
A reviewer (a model) reproduced that with one site. With two, the other site's lock blocked the `REVOKE`. A `lock_timeout` ends the attempt, and so does not show it.
The revoked `DELETE` committed until the fix of [BUG-383](bug-383-aborted-change-keeps-privileges.md), which confirms such a copy for each batch. It now gets 40001.

**Cost.** None.

**Test.** `tests/cluster/schema/test_schema_blocks.py`, the two tests of a change or block without effect. `FailedSchemaChange.RevocationAppliesAtVersion3` in `tests/unit/simulation` shows the case before version 4, and fails without that fix.
