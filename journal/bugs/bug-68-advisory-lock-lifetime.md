# BUG-68: advisory locks starved, outlived their release or transaction, and waited in a try

**Found by** three independent testers (models).

| How it showed | Cause | Fix |
|---|---|---|
| An exclusive request never succeeded beside shared holders | Waiters polled without a queue | From cluster version 4 the row lists waiters in order. They poll without a lock, so that they do not delay the release |
| A lock stayed held for 56 s after a partition of 3 s | The release gave up after 1 s | It repeats until the site answers. The session waits for it for at most 3.5 s |
| A failed or stalled transaction kept its lock, and so did `ROLLBACK TO` | Only the end of the block released it | An error, a subtransaction's rollback and the deadline release it. COMMIT fails after that deadline |
| A try waited 25 s for an unreachable site, and returned false | No answer counted as a refusal | It fails with 40001 after 2 s |

A new test also crashed a node by canceling a wait: the lease's task resumed the destroyed waiter. The request is abandoned only after its future is destroyed.

A tester (a model) then deadlocked three sessions through the queue, which PostgreSQL would reorder. No site sees the whole cycle, so a waiter whose session holds other locks
ignores earlier waiters after 2 s (`test_lock_interference.py`). Such sessions can starve an exclusive request if each holds the lock for over 2 s.

**Cost.** A waiter that gets the lock takes one more round trip. A failed node's waiter delays those behind it for up to 12 s. A transaction that holds an `xact` lock for over
25 s needs `transaction_timeout`.

**Tests.** `tests/cluster/locks/test_advisory_locks.py`, `test_advisory_lock_outage.py`, `test_advisory_lock_lifetime.py` and `test_retry_starvation.py`.
