# BUG-77: a SELECT on a restarted follower saw half of some transactions

Found by an independent tester (a model).

**How it showed.** For up to 3 s after a follower loaded a checkpoint or installed a snapshot, a statement with two rounds returned a total of 32 to 43
instead of 0, beside transfers between two sites.

**Cause.** A checkpoint has no commit timestamps, so its clock bound stands for the last one. That bound is up to 3 s ahead of the leader's clock. A read of the node's
own rows took it as its timestamp, and its second round then saw commits that were made after its first.

**Fix.** Such a read goes to the leader until the start of the node's history is closed. The other reads of a node's copies take only closed timestamps, and a leader's clock starts above the bound.

**Cost.** A follower forwards these reads for up to 3 s after a start or a snapshot.

**Tests.** `test_statement_with_two_rounds_sees_whole_transfers` in `tests/cluster/replication/test_reads_after_snapshot.py`.
