# The quick restart of one leader beside a region's loss stopped the cluster (SUR-6)

An independent tester (a model) found it in 3 of 3 runs. The restarted node had the longest log, and won a unanimous election before its followers timed out. It was unverified, and so needed the lost site.

A recovering candidate now waits 1.5 s if a majority of the voters is not recovering, so that they elect one of their own. That can lengthen such a failover by up to 0.3 s, in every mode.
The test is `test_voters_that_kept_running_lead_after_the_quick_restart_of_their_leader`.
