# BUG-72: a committed statement gets 40003 after its node installs a snapshot

**Found by** a developer (a model), in [fault checks](fault_checks.md), and reproduced by an independent tester (a model).

**How it showed.** A follower was cut off and paused for 3 s during its client's commit, whose result had 400 kB. It served again within seconds, but the client got 40003 after 28 s.

**Cause.** `CommitReplyCache` omits replies above 256 KiB, and those from before the leader's last checkpoint and restart.

**Open.** No fix was attempted yet.

**Tests.** `test_commit_is_answered_after_its_node_installs_a_snapshot[large_result]` in `tests/regression/test_recovery_gaps.py`, expected to fail. The mark is not strict:
under machine load the partition can begin after the reply. The control once read the node's log before the snapshot was in it, so the test waits for that line.
