# BUG-210: the repair overwrote a complete replicated copy

**Found by** an independent tester (a model).

**How it showed.** Sites 1 and 2 were forced to recover together, and only site 1 had lost an `INSERT`. Site 2 copied from site 1, which erased the row. This was a regression of BUG-205's fix.
Separately, a write that a dead third site left in doubt made the copy fail ten times, after which the site served its old rows for good.

**Cause.** The source was the first site with the same catalog, even if it awaited its own repair. Transient failures counted toward giving up.

**Fix.** A site that awaits its repair refuses the probe for sources. Sequences take a `setval()` only from a source too. Without a source the site waits for all sites.
It records the tables that differ, so that it is no source for them once it serves. Transient failures never end the copy of a replicated table.

**All sites forced together.** The rows do not show whether one site lost an `INSERT` or the other a `DELETE`, but the logs do. From cluster version 4, a commit is logged no earlier than the positions of the other sites' prepares.
So a site that lacks a surviving write also lacks a position that the writer's log has. The first leader after a forced recovery saves these positions as `recovered_sites`, before new messages replace them.
A site that lacks none of them is a source. One always exists, because two logs cannot each end after an event that follows the other's end.

Choosing the log with the latest timestamp was rejected: a site that first ran on old disks, and was refused, has the latest one.

**What remains.** Before cluster version 4, and after a restore, the positions are missing. Copies that differ then stay so, and the log names them.

**Cost.** A recovered site does not serve while a write of a replicated table is in doubt.

**Tests.** `tests/cluster/recovery/test_forced_recovery_replicas.py`. `tests/unit/sql_site/site_recovery_test.cc` has the write in doubt, because a cluster takes two minutes to show it.
`test_copies_are_equal_after_a_restore_of_forced_sites` in `tests/cluster/recovery/test_restore_before_repair.py` shows what remains, and was expected to fail in 0.3.1.
