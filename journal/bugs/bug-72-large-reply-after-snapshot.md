# BUG-72: a committed statement gets 40003 after its node installs a snapshot

**Found by** a developer (a model), in [fault checks](../fault_checks.md), and reproduced by an independent tester (a model).

**How it showed.** A follower was cut off and paused for 3 s during its client's commit, whose result had 400 kB. It served again within seconds, but the client got 40003 after 28 s.

**Cause.** `CommitReplyCache` omitted replies above 256 KiB, and evicted the others at 16 MiB, whether or not their node still needed them.

**Fix.** It keeps a reply of any size for 30 s, unless the client's node has reported a commit index past it. A node that is cut off has at most one for each client.
Every node keeps them, so a failover loses none. If the node that answers has also restarted past the entry within those 30 s, the result exists nowhere, and 40003 is right.

**Cost.** Each node copies large results too. It holds 8 MiB for each other node, and up to 512 MiB for one that is silent.

**Tests.** `test_commit_is_answered_after_its_node_installs_a_snapshot` in `tests/cluster/replication/test_reply_after_snapshot.py`.
