# BUG-291: `LOCK TABLE` got 25006 in a read-only transaction (partly open)

**Found by** a developer (a model), as a lead.

**How it showed.** `BEGIN READ ONLY; LOCK TABLE notes` failed in `SHARE` and stronger modes. PostgreSQL 15 allows every mode.

**Cause.** Such a lock is planned as a write, so that it is never answered from a snapshot, and `Session::check_writable()` refused every write.

**Fix.** It accepts the lock unless the transaction has already sent a round as a reader.

**Open.** After a read, the lock would have to validate that read, which a read-only transaction does not record. It would get 40001 on every retry once it reads a snapshot, so
it keeps 25006, with a hint. Recording the reads would cost every long read memory.

**Tests.** `test_read_only_transaction_takes_a_strong_lock` in `tests/cluster/locks/test_weak_table_locks.py`. Its variant `_after_a_read` is expected to fail.
