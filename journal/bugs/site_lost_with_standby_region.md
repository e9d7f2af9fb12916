# A site that is lost with another site's home region cannot be given up (REG-5, open)

An independent tester (a model) destroyed the regions of site 2 and of its standby, where site 3 was at home. Site 3's standby needs the answer of site 2, and the removal of site 2 writes its row at site 3.
Two regions are lost, which is beyond the promise, but site 3 has an intact standby and must still be restored from a backup.

It is not fixed. A takeover [cannot skip a witness](../restart_without_witnesses.md) without losing what only that witness had, so it needs an operator's order that reaches the standby outside any transaction, and a report of the losses.
The expected failure is `test_site_that_is_lost_with_the_home_region_of_another_is_removed_by_force`.
