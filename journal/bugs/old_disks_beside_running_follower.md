# Two old disks beside a running follower lost acknowledged commits (SUR-1)

An independent tester (a model) found it under `standby`, in 4 of 8 runs under load. The follower lacked the last entries, won the unanimous election, and went on in the same epoch.
Its log grew past the witnessed index and reached the standby, which then took over without the tails. Some transactions were half applied.

A flag recorded that a process had once followed a primary, and nothing cleared it. The [restart term](../standby_invariants.md) replaces it: after a unanimous election every leader is unverified until a campaign succeeds.
The cost is a campaign, which needs the other sites, when a majority of the voters has restarted without proof. The test is `test_follower_that_keeps_running_beside_two_old_disks_loses_no_commit`.
