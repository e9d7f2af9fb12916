# BUG-387: a retry with a shorter transaction_timeout lost its age

**Found by** an independent tester (a model). It is a remainder of [BUG-330](bug-330-retries-beside-slow-writers.md).

**How it showed.** Beside 16 slow writers, a transaction that updated all their rows had no commit in 170 s with a `transaction_timeout` of 10 to 20 s. With the default it committed in 58 s.

**Cause.** The gateway enforces a shorter deadline by canceling the round, and the coordinator took that for a rollback, which ends a transaction's age.

**Fix.** The cancel says that the client gets a retryable error. The coordinator then treats it as a missed deadline.

**Rejected on paper.** Sending the shorter deadline with the first round would keep a later `SET LOCAL` from extending it.

**Failed attempt.** The first version did so during an outage too. An independent tester (a model) showed that a timeout of 2 s then brought [BUG-380](bug-380-retry-during-outage-aborts-holders.md) back:
one holder outlasts it, and the retry's next attempt aborts that holder, and fails at the unreachable site.

**During an outage** the coordinator does not know which sites a retry will need, but it learns that from an attempt that gets so far. So a retry aborts holders only after 23 s of missed deadlines,
and a failure during the outage resets that time. One that cannot commit, and is behind many slow writers, thus aborts each of them about once in that time.

**Test.** `TransferWithAShorterDeadlineCommits` in `tests/unit/simulation/starvation_test.cc`. It has a variant `DuringAnOutage`.
