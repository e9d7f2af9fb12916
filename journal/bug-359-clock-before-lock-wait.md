# BUG-359: a deadline test uses a clock from before its lock wait (open)

**Found by** an independent tester (a model). Release 0.3.0 has it too.

**How it shows.** A holds a lease's row. B sends `UPDATE ... WHERE id = 1 AND expires_at > clock_timestamp()` to renew it, and waits. A sets `expires_at = clock_timestamp()` and commits.
B updates the row, and the lease is valid again. Both serial orders leave it expired, and so does PostgreSQL 15.

**Likely cause.** The operation carries the time at which it was sent, but reads rows that were committed later. `is_deadline_test()` leaves the test at the site. A network delay may do the same without a wait; that was not tested.

**State.** No fix was attempted, for lack of time. An operation that reads the clock could be repeated with a new time after a lock wait.

**Test.** `test_deadline_test_follows_lock_wait` in `tests/regression/test_catalog_queue_defects.py`, expected to fail. The mark is not strict, because the result depends on timing.
