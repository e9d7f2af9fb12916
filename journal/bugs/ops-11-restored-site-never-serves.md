# OPS-11: in a cluster that came from a backup, a restored site never served

An independent tester (a model) restored a cluster, added a site, and restored one site from a backup in between. Its recovery waited for ever with "the sites have changed".

That site still had the topology row of the source cluster, whose epoch was higher than any of the new cluster. `read_newest_topology` compared the epochs and ignored the origin.
It now shares `find_own_epoch` with the topology's steps. It costs nothing. The test is `test_site_is_restored_in_a_cluster_whose_source_had_a_later_epoch`.
