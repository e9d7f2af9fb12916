# A routine read the clock before its earlier statement had its lock

**Found by** an independent tester (a model). Release 0.3.1 has it too.

**How it showed.** `PERFORM FROM leases ... FOR UPDATE; checked_at := clock_timestamp();` and then `expires_at > checked_at` accepted a lease that the lock's holder had revoked during the wait.
PostgreSQL rejects it. Of 66 statement shapes, only the two that save the time in a variable failed.

**Cause.** A statement of a routine only queues its operations. The assignment used none of its results, and so ran before the round was sent.

**Fix.** A step that reads the clock at the gateway first sends the queue, if the routine has started a statement that scans or upserts. That costs a loop with both a round for each iteration.

**Rejected without a trial.** Waiting for any queued operation would cost a round for each row of an audit trigger that saves the time and then inserts. Waiting before a write that only stores the time would add a round to bookings.

**Open.** The locking statement may be an earlier one of the batch, which the routine's queue does not hold. Or a mirror may answer it, so that it takes no lock before `COMMIT`. Both were reproduced. Only the first has an expected-failure test.

**Test.** `tests/cluster/sql/test_deadline_conditions.py`.
