# BUG-144: an upgrade repeats the repair of an earlier forced recovery

**Found by** an independent tester (a model).

**How it showed.** A site had been forced under 0.3.0, and had served since. Its first upgraded leader started while no other site was reachable. Every local statement got 40001
until another site answered. Its sequences then skipped values: a `serial` went from 1 to 268250029.

**Cause.** The fix of [BUG-88](bug-88-writes-before-repair.md). Earlier releases never recorded a repair, so `awaits_repair()` takes an old recovery for an unrepaired one.

**Fix.** Only this release logs `term_starts`, in each leader's first entry. A leader that finds none knows that an earlier release logged the last entry, and records that term in the
lineage. A forced recovery up to that term has been served already, and is not repaired again. Catalogs are still compared at each new term.

A marker at the forced election was the other option, but its leader can crash before the marker commits, and the site would then skip its repair. Here a doubt costs only a needless repair:
if no entry follows the checkpoint, the term is unknown and the site repairs.

**Tests.** `test_site_with_an_earlier_forced_recovery_serves_after_upgrade` in `tests/cluster/recovery/test_forced_recovery_rows.py`, on data that 0.3.0 wrote.
