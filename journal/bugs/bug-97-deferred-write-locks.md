# BUG-97: an UPDATE returns while another session has the row FOR UPDATE

**Found by** an independent tester (a model).

**How it showed.** Without speculation, an UPDATE returned at once beside another session's `FOR UPDATE` or `FOR SHARE`: (a) of a remote row that its transaction had
read, (b) of a replicated row that was locked at another site. The write waits at its next request, so committed results are right.

**Cause.** `CurrentRounds::try_locally()` answers (a) from the reported rows under a read lock, and deferred (b) the writes to the other copies.

**Fix of (b).** Those writes are deferred only while the transaction speculates. **Cost:** otherwise each write of a replicated table that does not share its round with COMMIT takes a round trip.

**Fix of (a).** Unless the transaction speculates, the gateway answers a write only if the row's reported lock already conflicts with `FOR SHARE`. No fix keeps the deferral after a
plain read: a read lock does not conflict with `FOR UPDATE`, so another transaction can take the row at any time, and the gateway cannot know it without a message.

**Cost of (a).** `SELECT` and then `UPDATE` of a remote row take two round trips until the site has learned the upgrade, after six transactions, and whenever at most half of that read's
transactions write. `UpgradePredictor` now also learns a remote transaction's assignment of columns that it has not read. A first attempt was undone because three
simulation tests required the deferral after a plain read. They now read `FOR UPDATE` or speculate, and `WriteAfterAPlainReadIsAnsweredAtHomeOnceTheSiteHasLearnedIt` covers the plain read.

**A regression that hid (a).** The tester's case passed on real nodes without any fix. Commit 647c547 had given the gateway its own executor, whose cache of table descriptors
stayed empty without mirrors, so no locked row was served at home. The simulator has one executor, and did not show it. Nodes share one again, and `predict_operation()` omits the check of the site.

**Tests.** `tests/cluster/transactions/test_deferred_write_locks.py`.
