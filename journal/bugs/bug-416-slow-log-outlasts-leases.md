# BUG-416: a site of one node with syncs of 1.5 s commits almost nothing

**Found by** an independent tester (a model). The second sync of [BUG-22](bug-22-lost-log-end.md) caused it; no release has it at this latency.

**How it showed.** Of six writes and schema changes that needed the site, five got 40001, two of them at the deadline of 25 s. On 0.3.0 each committed in 1.5 to 3 s.

**Cause.** The leader proposed each clock bound 3 s ahead of its clock. A write of the log took 3 s, so each bound had expired when it was applied.
`Coordinator::check_leases()` then waited for one barrier after another. A participant answered probes only after a barrier, later than `progress_timeout`.

**Fix.** `Leader::adjust_clock_bound_lead()` measures how long each bound takes to be applied. Above 1 s, a site of one node adds twice that time to the lead, at most 12 s.
Bounds are still proposed every 0.5 s and never decrease. Safety does not depend on the lead, and both syncs remain.

| Rejected | Why |
|---|---|
| Dropping the second sync on a slow disk | It weakens durability |
| Overlapping it with the next frame's sync | A record would still need two syncs, which is the whole lead |
| The same lead at larger sites | `ChangePublisher` derives a deposed leader's lag from the fixed lead, and such a site syncs once |

**Cost.** While the log is that slow, and for up to 12 s afterwards, the site keeps a silent coordinator's locks up to 12 s longer, and a restart moves its clock that much further.
The lead follows the disk by two writes of the log, so a transaction in the first seconds of a slowdown can still get 40001. In one run of the tester's script, the first
transaction of two sites did. The other five writes committed, in 3 to 11 s.

**Test.** `SlowLogTest.SiteOfOneNodeCommits` in `tests/unit/simulation/slow_log_test.cc`. Its case of 3 s fails without the fix.
