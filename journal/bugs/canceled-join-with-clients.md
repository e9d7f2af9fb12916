# A canceled change of nodes does not wait for the clients of a joining node

**Open.** At b8dd0b2c, `simulate --survival --node-changes --seeds 1002006:1002006` reports a 40003 without a fault. It was not tried on real processes.

**How it showed.** A joining node had caught up as a learner, and the change was canceled. The leader removed the learner from its configuration within 21 ms.
The node still accepted a client 130 ms after that, learned of its removal during that client's COMMIT, answered 40003 and stopped. The outcome was unknown, so the answer was true.

**Likely cause,** from the trace and `MembershipController::describe_change_wait()`: a change waits for the clients of leaving voters, but removes a learner at once, so that it may never apply the entry that makes it refuse clients.

**Options, not tried.** A joining node could refuse clients with 57P03 until it votes, or the change could wait for each running learner to report that it has none.
Any change of the code gives the seed another run, so a fix needs a scripted case in `--node-races`.
