# BUG-48: explicit locks that excluded nobody

**Found by** independent testers (models). The manual admitted the third case.

| How it showed | Cause | Fix |
|---|---|---|
| An INSERT committed beside `LOCK TABLE ... ACCESS EXCLUSIVE` | `run_locally()` answered from a mirror or a lock report, and ignored `Operation.locks` | It refuses an operation whose only purpose is its locks (commit 902c325) |
| `DROP TABLE` succeeded beside a weak `LOCK TABLE` | The statement was a read, whose locks a snapshot replaces | It counts as a write. A read-only transaction still reads a snapshot, and holds the lock as in the next row |
| A read-only transaction's table lock ended silently after 25 s or a failover, and a stale read took none | It was held by a second attempt in the lock table | It is a logged, renewed lease: see [BUG-148](bug-148-schema-change-behind-dump.md). The second attempt remains before cluster version 4 |
| A weak `LOCK ... NOWAIT` waited for a schema change | The option was ignored | The operation has `refuses_waits`, which now covers its version check |
| Two sites had one replicated row `FOR UPDATE` | Each locked its own copy | The site returns the rows that it locked, and the next round locks them in the other copies |

**Rejected.** If a read-only transaction counted as a writer too, `pg_dump` would lock every row and end after 25 s. A second attempt for every transaction would deadlock with its own
schema change. Renewing the second attempt would queue behind a waiting schema change, and not survive a failover. Running every locking clause on the copy of site 1 would make `FOR SHARE` depend on that site.

**Cost.** `FOR UPDATE` of a replicated row takes a round trip, and needs every site. So does the read of an UPDATE or DELETE of such a table that the gateway computes, as for a join.
A change of a table waits for a whole `pg_dump`, which commits a renewal for each table every 5 s. After a weak `LOCK TABLE`, a transaction that is not `READ ONLY` locks what it reads.

**Remaining.** `FOR UPDATE SKIP LOCKED` waits for a replicated row that is locked only in another copy. Skipping it would need the claim on the first copy to be
released, and no single lock can be. Keeping it would claim a row that is not returned, and two consumers at different sites would then take each row from each other.
Peeking at the other copies before the claim was considered, and not built. It adds a round trip to every such claim, and still waits for a lock that is taken between the two rounds.
Refusing the wait with 55P03 was rejected too, because a claim that now succeeds after a short wait would fail.

**Tests.** `tests/cluster/locks/test_explicit_locks.py`, `test_explicit_lock_conflicts.py`, `test_weak_table_locks.py` and `test_weak_table_lock_keeps_definition`.
