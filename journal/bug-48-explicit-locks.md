# BUG-48: explicit locks that excluded nobody

**Found by** independent testers (models). The manual admitted the third case.

| How it showed | Cause | Fix |
|---|---|---|
| An INSERT committed beside `LOCK TABLE ... ACCESS EXCLUSIVE` | `run_locally()` answered from a mirror or a lock report, and ignored `Operation.locks` | It refuses an operation whose only purpose is its locks (commit 902c325) |
| `DROP TABLE` succeeded beside a weak `LOCK TABLE` | The statement was a read, whose locks a snapshot replaces | It counts as a write. A read-only transaction holds the lock in a second attempt, and still reads a snapshot |
| Two sites had one replicated row `FOR UPDATE` | Each locked its own copy | The site returns the rows that it locked, and the next round locks them in the other copies |

**Rejected.** If a read-only transaction counted as a writer too, `pg_dump` would lock every row and end after 25 s. A second attempt for every transaction would deadlock with its own
schema change. Running every locking clause on the copy of site 1 would make `FOR SHARE` depend on that site.

**Cost.** `FOR UPDATE` of a replicated row takes a round trip, and needs every site. So does the read of an UPDATE or DELETE of such a table that the gateway computes, as for a join.
A schema change waits for the first 25 s of a `pg_dump`. After a weak `LOCK TABLE`, a transaction that is not `READ ONLY` locks what it reads.

**Remaining.** `FOR UPDATE SKIP LOCKED` waits for a replicated row that is locked only in another copy.

**Tests.** `tests/regression/test_explicit_locks.py`, `test_explicit_lock_conflicts.py`, `test_weak_table_locks.py` and `test_weak_table_lock_keeps_definition`.
