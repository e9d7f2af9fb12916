# OPS-18: a restored site kept the prepared transactions of a retired site for ever

An independent tester (a model) took a backup while clients of site 3 wrote at site 2, retired site 3, and restored site 2. The backup's prepared transactions kept their locks, and `restore-site` did not return.

Only the job of a site's removal decided such transactions, and it had ended. The recovery job now calls the same function before it takes any lock. Doing so at its end would not be enough:
the rebuild of a global key waits for those locks. A recovering site therefore answers by the topology that it knows, although it has not applied it yet.
The plan of a restore also reads the archive of a retired site for commit decisions. No test needs that part, because the restored site's own archive usually has them too.

Cost: in a cluster with a retired site, a recovery makes one more call to each site. The test is `test_prepared_transactions_of_a_retired_site_end`.
