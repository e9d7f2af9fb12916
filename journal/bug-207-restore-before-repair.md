# BUG-207: a restored site served before the repair of its forced recovery

**Found by** an independent tester (a model).

**How it showed.** Site 2 lost a `TRUNCATE`. A cluster that was restored to a time before the repair acknowledged an `INSERT` there, and the background repair deleted it.

**Cause.** The gate of BUG-88 took the term of the forced recovery from Raft's hard state, which a restored site lacks.

**Fix.** Each `lineage` record has `repair_term`, and a restore keeps it. The restored rows tell whether that term's repair has run, so the site awaits the whole repair if it has not.

**Rejected.** Repairing after every restore would skip sequence values and scan every global key without need, and no site would be a source for replicated tables.

**What remains.** An archive that 0.3.0 wrote has no `repair_term`.

**Tests.** `tests/regression/test_restore_before_repair.py`.
