# BUG-97: an UPDATE returns while another session has the row FOR UPDATE (partly open)

**Found by** an independent tester (a model).

**How it showed.** Without speculation, an UPDATE returned at once beside another session's `FOR UPDATE` or `FOR SHARE`: (a) of a remote row that its transaction had
read, (b) of a replicated row that was locked at another site. The write waits at its next request, so committed results are right.

**Cause.** `CurrentRounds::try_locally()` answers (a) from the reported rows under a read lock, and deferred (b) the writes to the other copies.

**Fix of (b).** Those writes are deferred only while the transaction speculates. **Cost:** otherwise each write of a replicated table that does not share its round with COMMIT takes a round trip.

**Failed attempt at (a).** `LocalView::change_row()` refused a row that had only a read lock. That passes the tester's case, but `SELECT` and then `UPDATE` take two round trips (85 ms
for the UPDATE, against a limit of 20 ms). Three tests require the deferral: `ContentionTest.LockedRowIsReadAndWrittenAtHome`, `ContentionTest.CancelUnderASavepointKeepsEarlierDeferredWrites` and
`SpeculationTest.ForUpdateLocksRowThatWasUpdatedAtHome`. The last one sets `interlock.speculation = off`, so restricting the change to that setting fails too. It was undone.

**A regression that hid (a).** The tester's case passed on real nodes without any fix. Commit 647c547 had given the gateway its own executor, whose cache of table descriptors
stayed empty without mirrors, so no locked row was served at home. The simulator has one executor, and did not show it. Nodes share one again, and `predict_operation()` omits the check of the site.

**Tests.** `tests/regression/test_deferred_write_locks.py`; (a) is expected to fail.
