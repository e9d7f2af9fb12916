# OPS-3, HIS-3: a restore to a time crossed the addition and retirement of a site

Two independent testers (models) restored across a site that was added and retired. After the next change of the topology, a global key missed rows and admitted duplicates.

The comparison of the sites omitted retired ones. Only the catalog's topology row then said which site serves the retired number's entries, and the next step overwrote it.
One comparison now includes them, for backups and replays. A step also keeps the retired sites that only a restored catalog has, which protects a cluster that 0.4.0 restored this way
and has not changed since, and one from a manifest that the program of 0.3.1 wrote.

It costs nothing. The tests are `test_restore_to_a_time_refuses_a_site_that_was_added_and_retired` and `test_retired_site_that_only_the_restored_catalog_has_is_kept`.
