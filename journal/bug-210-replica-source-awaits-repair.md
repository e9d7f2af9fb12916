# BUG-210: the repair overwrote a complete replicated copy

**Found by** an independent tester (a model).

**How it showed.** Sites 1 and 2 were forced to recover together, and only site 1 had lost an `INSERT`. Site 2 copied from site 1, which erased the row. This was a regression of BUG-205's fix.
Separately, a write that a dead third site left in doubt made the copy fail ten times, after which the site served its old rows for good.

**Cause.** The source was the first site with the same catalog, even if it awaited its own repair. Transient failures counted toward giving up.

**Fix.** A site that awaits its repair refuses the probe for sources. Sequences take a `setval()` only from a source too. Without a source the site waits for all sites, and then only compares the copies.
It records the tables that differ, so that it is no source for them once it serves. Transient failures never end the copy of a replicated table.

**What remains.** If all sites are forced together, copies that differ stay so, and the log names them. The rows do not show whether one site lost an `INSERT` or the other a `DELETE`.
The sites' records of each other's log positions could often tell. That was not tried.

**Cost.** A recovered site does not serve while a write of a replicated table is in doubt.

**Tests.** `tests/regression/test_forced_recovery_replicas.py`, in which the remainder is expected to fail. The outage of a third site has no test in the repository, because it needs a kill between a prepare and its reply.
