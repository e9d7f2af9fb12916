# BUG-144: an upgrade repeats the repair of an earlier forced recovery

**Found by** an independent tester (a model).

**How it showed.** A site had been forced under 0.3.0, and had served since. Its first upgraded leader started while no other site was reachable. Every local statement got 40001
until another site answered. Its sequences then skipped values: a `serial` went from 1 to 268250029.

**Cause.** The fix of [BUG-88](bug-88-writes-before-repair.md). Earlier releases never recorded a repair, so `awaits_repair()` takes an old recovery for an unrepaired one.

**Open.** No fix was attempted yet. The fix of BUG-88 stays, because that bug lost acknowledged rows.

**Tests.** `test_site_with_an_earlier_forced_recovery_serves_after_upgrade[alone]` in `tests/regression/test_forced_recovery_remainders.py`, expected to fail, on data that 0.3.0 wrote.
