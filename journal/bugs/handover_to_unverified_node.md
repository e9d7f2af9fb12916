# A handover to a node that had just restarted stopped its site (REG-4)

An independent tester (a model) found it in a rolling restart, and as simulation seed 7040043. A node counted as verified only some time after it had caught up, and the leader did not know when.

Verification is now [a property of the group](../standby_invariants.md), which a node receives with its admission. So every possible successor of a primary is one. It has no cost.
The test is `test_rolling_restart_needs_no_other_site`.
