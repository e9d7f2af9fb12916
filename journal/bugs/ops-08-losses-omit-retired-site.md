# OPS-8: the list of losses omitted a transaction whose other site had retired

An independent tester (a model) restored a site from a backup that preceded a transfer to another site, and that site's retirement. The half-applied transfer was not listed, and nothing warned.

The list comes from the logs of the present sites. It now says that it is incomplete if those logs have a step of a site's removal after the restored state. Naming every retired site would have
made each later list "incomplete". It costs nothing. The test is `test_list_of_losses_names_a_site_that_was_removed_since`.
