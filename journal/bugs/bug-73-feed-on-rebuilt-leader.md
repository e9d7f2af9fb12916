# BUG-73: a feed or archive ends within its retention limits if a rebuilt node leads

**Found by** an independent tester (a model), from a limit that the manual admits.

**How it showed.** A feed was stopped for 400 commits, while the three disks of its site were replaced one at a time. It resumed with "the reader fell too far behind".

**Cause.** A Raft snapshot has no log below its index, and leadership does not consider which node has the log that readers need.

**Fix.** A snapshot names the position that readers need. The follower installs the rows, but resets its log to that position, and ordinary replication sends the entries in between.
A second transfer protocol for old entries would have needed a log store that can prepend. While the log is behind the rows, the node votes with the snapshot's position, because it has
applied that. If it is elected, or a leader lacks those entries, it gives them up.

The copy starts 64 entries early, because each restart turns the first stored entry into the log's base.

**Cost.** A rebuild also transfers the retained log, up to `raft.reader_log_mib`, before the node counts toward a majority.

A node that restarted during this transfer, or whose leader dropped the first of those entries, also gave them up. Now a stored log that ends before the checkpoint is a backfill.
It may instead be the log from before the snapshot, so the leader's entries replace any that differ, and only the checkpoint's own entry ends it.
If the leader offers another snapshot, the backfill continues from that snapshot's log base.

**What remains.** A leader of 0.3.0 names no position, and a node that is elected during the transfer needs a whole log at once. Both need a log store that can prepend.
`Replication.SnapshotWithoutALogBaseIsFollowedByTheEntriesThatReadersNeed` expects the first failure, and `Replication.NodeElectedDuringABackfillGetsTheEntriesThatReadersNeed` the second.
There the leader crashes, and the vote requests of the member with the whole log are lost. Never campaigning during a backfill would leave such a site without a leader, so it was not built.

**Tests.** `tests/cluster/backup/test_feed_retention.py`, for a feed and an archive; `Replication.SnapshotReceiverGetsTheEntriesThatReadersNeed`,
`Replication.RestartedNodeContinuesABackfill`, `Replication.BackfillContinuesAfterTheLeaderDropsItsFirstEntries`,
`Replication.NextLeaderContinuesABackfill` and `RandomFaults.SiteStaysSafeWhileLogsBackfill`.
