# BUG-78: a follower's reads applied counter updates twice after a snapshot

One independent tester (a model) suspected it, and another reproduced it.

**How it showed.** A follower returned 2 for a counter that was incremented once. Its stored rows were right.

**Cause.** A restarted leader sent a snapshot before it had replayed its log, so the rows were ahead of the snapshot's index. The follower had not
restarted, so it went on keeping versions, and added the replayed deltas to rows that already had them.

**Fix.** After any snapshot, a node keeps no versions until it has applied an entry of the sender's term. Delaying the snapshot was rejected: the leader
may need that follower to commit anything.

**Cost.** The follower forwards its reads until then.

**Tests.** `test_counter_is_right_after_snapshot_from_restarted_leader` in `tests/cluster/replication/test_reads_after_snapshot.py`.
