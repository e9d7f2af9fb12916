# BUG-96: a mirror kept commits that its source lost in a forced recovery

One independent tester (a model) suspected it, and another reproduced it.

**How it showed.** A mirror had flushed 5,000 rows after its last checkpoint. Both sites were killed, and the source was forced to recover from an
older disk. Stale reads counted 5,000 rows where the source had none.

**Cause.** The source's log still had the checkpoint's position, so the stream continued from it. But a mirror's rows can be ahead of its position, after a crash or a page.

**Fix.** The source reports a gap to every reader whose position is from before its last forced recovery.

**Cost.** All mirrors of a site are copied again after its forced recovery, even one that lost nothing.

**Tests.** `test_mirror_drops_commits_that_a_forced_recovery_lost` in `tests/cluster/recovery/test_old_disks.py`; `test_mirror_after_forced_recovery.py`.
