# BUG-235: a looping table locker starved a booking of two sites

**Found by** an independent tester (a model). Release 0.3.0 has it too; the fix of [BUG-233](bug-233-table-locker-livelock.md) made it more likely, because lockers now make progress.

**How it showed.** Beside one client that repeated `LOCK TABLE`, a booking that updated rows at two sites had no commit in 64 attempts.

**Cause.** Even an older retry timed out behind a table locker, because its next attempt would wait for that lock first. With two such locks, it then timed out at the other.

**Fix.** A retry that is 3 s older than the locker keeps waiting, and the locker aborts after half of its timeout. A smaller difference would make a locker lose its first attempt to ordinary retries.

**Not covered.** A client that repeats schema changes: see [BUG-331](bug-331-retries-beside-schema-changes.md).

**Test.** `BookingBesideLockersTest` in `tests/unit/simulation/table_lock_test.cc`.
