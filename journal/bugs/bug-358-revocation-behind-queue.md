# BUG-358: a user with many connections kept a superuser's REVOKE out

**Found by** an independent tester (a model). It is the remainder of BUG-146. Release 0.3.0 fails with one connection.

**How it showed.** Each connection repeats `BEGIN; ALTER USER` of its own role, and stays open. A superuser's `REVOKE` took 14 s beside 4 connections. Beside 20 it failed after 25 s, in 4 of 4 attempts.

**Cause.** The schema lock's queue is ordered by age, whatever the precedence. `extend_catalog_wait()` aborts only a holder that it has seen at two consecutive timeouts, so each queued connection cost about 4 s.

**Fix.** At its timeout, a revocation that has earlier waiters is queued again ahead of them, if it may abort a holder. It then aborts the holder as before, so the number of connections no longer matters.

**Rejected without a trial.** If a revocation went first at once, two connections that repeat revocations would make every other change starve. Aborting the waiters too would not help, because their retries keep their age.

**Failed attempt.** The first version overtook behind any holder. An independent tester (a model) showed that 20 connections with `ALTER USER` then made `CREATE TABLE` starve.

**Cost.** A queued change waits for the revocations that have waited 2 s behind a user who is no superuser. Other transactions keep their order and their timeouts.

**Test.** `test_revocation_passes_queued_holders` in `tests/cluster/schema/test_catalog_lock_queue.py`, and `ChangeCommitsBesideAQueueOfRevocations` in `tests/unit/simulation/schema_starvation_test.cc`.
