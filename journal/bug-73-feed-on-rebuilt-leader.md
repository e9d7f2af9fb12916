# BUG-73: a feed or archive ends within its retention limits if a rebuilt node leads

**Found by** an independent tester (a model), from a limit that the manual admits.

**How it showed.** A feed was stopped for 400 commits, while the three disks of its site were replaced one at a time. It resumed with "the reader fell too far behind".

**Cause.** A Raft snapshot has no log below its index, and leadership does not consider which node has the log that readers need.

**Fix.** A snapshot names the position that readers need. The follower installs the rows, but resets its log to that position, and ordinary replication sends the entries in between.
A second transfer protocol for old entries would have needed a log store that can prepend. While the log is behind the rows, the node votes with the snapshot's position, because it has
applied that. If it is elected, or a leader lacks those entries, it gives them up.

The copy starts 64 entries early, because each restart turns the first stored entry into the log's base.

**Cost.** A rebuild also transfers the retained log, up to `raft.reader_log_mib`, before the node counts toward a majority.

**What remains.** A node that restarts during this transfer continues from its snapshot, and lacks the earlier log. `Replication.RestartedNodeContinuesABackfill` expects that failure.

**Tests.** `tests/regression/test_feed_retention.py`, for a feed and an archive; `Replication.SnapshotReceiverGetsTheEntriesThatReadersNeed`,
`Replication.NextLeaderContinuesABackfill` and `RandomFaults.SiteStaysSafeWhileLogsBackfill`.
