# BUG-205: a replicated table's copies differed after a forced recovery

**Found by** an independent tester (a model).

**How it showed.** Site 2 lost an `UPDATE` of a replicated table. After a later write, its index returned a row for another value, and a duplicate entered site 1's unique index.

**Cause.** The repair copied a replicated table only if its key space had changed. Later writes are computed at one copy and applied blindly at the others.

**Fix.** Before the site serves, it compares each replicated table and its indexes with the site that confirmed its catalog, and writes the differences. No write of such a table can commit meanwhile.

**What remains.** See `bug-210-replica-source-awaits-repair.md`, which also corrected the choice of that site.

**Cost.** A forced recovery reads every replicated table over the WAN.

**Tests.** `test_replicated_copies_are_equal_after_forced_recovery` in `tests/cluster/recovery/test_forced_recovery_rows.py`.
