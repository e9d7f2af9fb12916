# BUG-358: a user with many connections keeps a superuser's REVOKE out (open)

**Found by** an independent tester (a model). It is the remainder of BUG-146. Release 0.3.0 fails with one connection.

**How it shows.** Each connection repeats `BEGIN; ALTER USER` of its own role, and stays open. A superuser's `REVOKE` took 14 s beside 4 connections. Beside 20 it failed after 25 s, in 4 of 4 attempts.

**Likely cause.** The schema lock's queue is ordered by age, whatever the precedence. `extend_catalog_wait()` aborts only a holder that it has seen at two consecutive timeouts, so each queued connection costs about 4 s.

**State.** No fix was attempted, for lack of time. A revocation should go first in the queue.

**Test.** `test_revocation_passes_queued_holders` in `tests/regression/test_catalog_queue_defects.py`, expected to fail. The mark is not strict, because the result depends on timing.
