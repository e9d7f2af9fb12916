# STR-1 and STR-2: a contended advisory lock had two holders, or none

**Found by** an independent tester (a model), on release 0.4.0, without a fault.

**How it showed.** While 1,000 sessions called `pg_try_advisory_lock()` on a key of another site, its holder's commits got 55P03, and after 57 s a second session got the lock. The first one's
`pg_advisory_unlock()` still returned true. With 100 waiters and short holders, the lock was granted 6 times in 45 s.

**Cause.** Each request was a transaction of the session's home site, so it held the lock's row for a round trip. The row served 10 requests a second, in order of arrival. The holder's renewal expired in that queue.
Each waiter's renewal, every 5 s, used the same capacity, and each waiter read the whole row every 50 ms.

**Fix.** [The lock's site commits the requests itself, in batches](../advisory_lock_batches.md), with renewals and releases first. A waiter polls less often the more sessions are ahead of it, down to once a second.
A table lease, and any lock before cluster version 6, still uses a transaction, and its renewal now has priority there. `pg_advisory_unlock()` of a lease that may have lapsed warns, and returns false.

**Cost.** With survival, a request waits for the lock site's own commit as well as for the round trip. A waiter far back can notice up to 1 s late that all before it have left.

**Test.** `tests/cluster/locks/test_contended_advisory_lock.py`, and `test_holder_is_told_that_its_lease_may_have_lapsed` in `test_advisory_lock_outage.py`.
