# BUG-211: a rebuilt node received one snapshot after another

**Found by** an independent tester (a model).

**How it showed.** With a stopped feed at `raft.reader_log_mib` and running writers, a rebuilt follower installed 11 snapshots. This was a regression of BUG-73's fix.

**Cause.** The leader dropped the start of the backfill during each transfer, and answered the follower's request for it with another snapshot.

**Fix.** A follower that is offered a snapshot during a backfill ends the backfill, rejects that transfer, and asks for the entries after its installed snapshot.

**Cost.** That node lacks the log before its snapshot, as in the remainder of BUG-73.

**Tests.** `Replication.FailedBackfillNeedsNoSecondSnapshot` in `tests/unit/raft/replication_test.cc`.
