# BUG-330: a transfer starved beside two slow writers

**Found by** an independent tester (a model). Release 0.3.0 has it too.

**How it showed.** Two clients each repeated a transaction that held its own row for 6 s. A third, which updated both rows, had no commit in 24 attempts and 90 s, even on one node.

**Cause.** A waiter that held locks timed out after 2 s, whatever its age. Its retry waited for that row first, and meanwhile the other writer took its row again.
`LOCK TABLE` and schema changes had the same limit.

**Fix.** The timeout is at least the time by which the waiter is older than each blocker. Only a waiter that outranks all blockers has that, so learned timeouts still break every cycle.
The waiter's own age was rejected as the limit: it also grows behind one idle client, which would then block the waiter's other rows. Such a client is older than the waiter, so the difference ignores it.

The deadline of 25 s is a second fixed limit, because an attempt waits for its rows one after another. So a retry that is 30 s older than a holder aborts it, after a wait that shrinks with
that difference. A holder that is 60 s old is exempt. Otherwise a client that can never commit would starve it.

**Cost.** An old retry blocks its other rows for longer, and an old schema change its table. A slow writer can get 40001 from a client that has retried for 30 s.

**Not covered.** A client that sets `lock_timeout` gets neither rule.

**Tests.** `TransferBesideSlowWritersCommits`, `TransferBesideManySlowWritersCommits` and `TableLockersBesideSlowWritersCommit` in `tests/unit/simulation/starvation_test.cc`.
The tester's case on real processes now commits, on one site and on two.
