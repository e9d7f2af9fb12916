# BUG-232: overlapping read-only table locks starved a schema change

**Found by** an independent tester (a model), in the fix of [BUG-148](bug-148-schema-change-behind-dump.md). No release has it.

**How it showed.** Four sessions repeated a `READ ONLY` transaction of 0.2 s with `LOCK TABLE`. Each `ALTER TABLE` got 40P01 after 10 s.

**Cause.** The change polled the table's leases, and new ones never waited for it.

**Fix.** While a lease blocks it, the change lists itself as a waiter in that row. The entry is never granted, and expires 1 s after the last poll, so a cancel or crash needs no release.
A `NOWAIT` lock passes it, because the workers of `pg_dump --jobs` would otherwise wait for a change that waits for their leader.

**Cost.** A waiting change logs one small write for each poll. A new read-only `LOCK TABLE` waits until 1 s after it.

**Tests.** The last two in `tests/cluster/locks/test_weak_table_locks.py`.
