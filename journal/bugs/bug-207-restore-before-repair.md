# BUG-207: a restored site served before the repair of its forced recovery

**Found by** an independent tester (a model).

**How it showed.** Site 2 lost a `TRUNCATE`. A cluster that was restored to a time before the repair acknowledged an `INSERT` there, and the background repair deleted it.

**Cause.** The gate of BUG-88 took the term of the forced recovery from Raft's hard state, which a restored site lacks.

**Fix.** Each `lineage` record has `repair_term`, and a restore keeps it. The restored rows tell whether that term's repair has run, so the site awaits the whole repair if it has not.

**Rejected.** Repairing after every restore would skip sequence values and scan every global key without need, and no site would be a source for replicated tables.

**Archives of 0.3.0** have no `repair_term`, and no other trace of a forced recovery. A site that is restored from any state of an earlier release therefore serves only once another site has confirmed its catalog.
It skips no sequence values and compares no rows, as that release did not either. The cost is that the first restored site waits for a second.

**Tests.** `tests/cluster/recovery/test_restore_before_repair.py`.
