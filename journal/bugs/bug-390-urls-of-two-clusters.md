# BUG-390: a backup, archive or feed combined the sites of two clusters

**Found by** an independent tester (a model). 0.3.0 has it too.

**How it showed.** After a restore into a new cluster, the backup job kept the old cluster's `--url` for one site. `backup` exited 0, and its restore had one site's half of a transaction.

**Cause.** Each site was read through its own connection, and nothing compared the connections.

**Fix.** Each site has a random id, and logs those of the others. Every new connection of `SiteClient` asks its site for them, with the site call `list_site_ids`.
`ClusterEndpoints` merges the answers of one command, and fails if two differ. That covers a reconnection to another `--url` or host too.

**Rejected on paper.** A restored cluster can keep its `cluster_id`, and two restores of one backup share the fingerprint. Asking one site through every connection would make all sites' archives depend on it.

**Limits.** A node of 0.3.0 lacks the call, so its connection is not checked. `interlock import` has a check of its own (BUG-398).

**Cost.** One more call for each connection.

**Test.** `tests/cluster/backup/test_mixed_cluster_urls.py`.
