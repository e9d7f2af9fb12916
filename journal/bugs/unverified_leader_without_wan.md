# One node without WAN links kept the whole cluster down after a restart (SUR-8)

An independent tester (a model) found it in 3 of 3 runs. An unverified leader never handed over, because no leader of a restarted site reaches the other sites, and leadership had once circled.

It now hands over to a voter that has a link to a site of which the leader hears no node. It has no cost.
The test is `test_cluster_restarts_although_the_node_with_the_longest_log_has_no_wan`.
