# BUG-233: transactions that lock whole tables aborted each other without end

**Found by** an independent tester (a model). Release 0.3.0 has it too.

**How it showed.** One client at each of 8 sites repeated `LOCK TABLE`, a `DELETE` without an index, or `ADD COLUMN` on its own table. Together they committed a few times in 40 s, and several never did.

**Cause.** Each takes its home site's lock first, so they form a cycle. Every table locker had the longer timeout, whatever its rank, so all members aborted together.

**Fix.** One that waits for a table locker of higher rank aborts after half of that timeout. In the tester's script, each client then committed 40 to 42 times with `LOCK TABLE` or `DELETE`.
The ordinary timeout was not used, because a locker that only queues behind another would then abort far more often.

**Cost.** A schema change behind an older one that stays open gets 40P01 after 1 s instead of 2 s.

**Open.** Schema changes now commit about once a second, but 4 of the 8 clients had no commit in 40 s. A change is planned before it has the catalog's lock, so each commit makes all waiting ones
stale. They load the catalog again, under a shared lock without priority, and the last winner is ready first. An untried fix: a repeated change locks the catalog first, and plans under that lock.

**Tests.** `TableLockerCycleTest` in `tests/unit/simulation/table_lock_test.cc`. `tests/regression/test_concurrent_schema_changes.py` is expected to fail at times.
