# A routine read the clock before its earlier statement had its lock

**Found by** an independent tester (a model). Release 0.3.1 has it too.

**How it showed.** `PERFORM FROM leases ... FOR UPDATE; checked_at := clock_timestamp();` and then `expires_at > checked_at` accepted a lease that the lock's holder had revoked during the wait.
PostgreSQL rejects it. Of 66 statement shapes, only the two that save the time in a variable failed.

**Cause.** A statement of a routine only queues its operations. The assignment used none of its results, and so ran before the round was sent.

**Fix.** A step that reads the clock at the gateway first sends the queue, if the routine has started a statement that scans or upserts. That costs a loop with both a round for each iteration.

**Rejected without a trial.** Waiting for any queued operation would cost a round for each row of an audit trigger that saves the time and then inserts. Waiting before a write that only stores the time would add a round to bookings.

**Two more shapes.** The locking statement may be an earlier one of the batch, which the routine's queue does not hold. Or a mirror may answer it, so that it takes no lock before `COMMIT`. Routines in SQL,
the arguments of a call, a `RETURN` in a block with handlers and a plain `SELECT clock_timestamp()` had the same fault. Now every statement or step with `TreeSummary::observes_clock` calls
`Execution::wait_for_locks()`, which sends the queue and the batch's round, and locks the speculated writes. The statement's own rounds are locked likewise.

**Rejected.** Validating at `COMMIT` that the speculated rows are unchanged would save that round trip. But it misses a holder that saw the lease expire and changed nothing, and it would fail on hot counters.
A hook inside `clock_timestamp()` itself would need no analysis, but by then the statement may have promised that it needs no further round.

**Test.** `tests/cluster/sql/test_deadline_conditions.py`.
