# BUG-65: waits ignored the deadline

Found by an independent tester (a model).

**How it showed.** An INSERT with another site's sequence committed after 49 s. Sleeps, advisory locks and site calls ran as long.

**Cause.** Only some waits set a timer for the deadline, and site calls and catalog loads could not even be canceled.

**Fix.** `Scheduler::wait_for_task` is the one wait outside a round. It ends at a cancel, `statement_timeout` or the deadline.
Only the pauses of an online index build, and a client that has no transaction, have no deadline.

**Cost.** A wait for an advisory lock ends with 40001 at the deadline, even if `lock_timeout` is longer.

**Tests**. `test_session_deadlines.py`, `test_deadline_ends_wait` in `test_advisory_locks.py`, and
`test_every_wait_ends_at_each_timeout` in `test_session_semantics.py`.
