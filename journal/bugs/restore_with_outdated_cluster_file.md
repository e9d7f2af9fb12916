# A site that was restored with an outdated cluster file never served

An independent tester (a model) grew a site from 1 node to 3, or shrank it from 3 to 2, lost it, and ran `restore-node` on one node with the
cluster file from before the change. The command succeeded, and the site stayed `recovering` without naming a cause.

**Cause.** `restore-node` took the site's voters from its own cluster file, and running nodes may keep an outdated one. The nodes then had
different configurations at the same log index, or one with voters that had left. The plan is meant to hold all that the nodes must agree on,
and it lacked the voters, because site restores and changes of nodes were written at the same time.

**Fix.** `restore-site` compares its file's epoch with that of every surviving site before it fences anything. The plan has the voters, and
`restore-node` refuses a file with others. Taking the voters from the plan alone would not do: the node would start with a file that lacks its
peers' addresses, on a backup that may lack them too.

`test_outdated_cluster_file_is_refused` covers both commands.
