# BUG-36: an archive test failed in 11 of 98 runs

**Found by** CI, and traced by an independent tester (a model).

**How it showed.** `test_printed_time_precedes_a_commit_that_a_restarted_site_has_not_closed` got "the backup of site 1 is later than --to-time".

**Cause.** The test killed site 2 before the archiver had polled it, and stopped the archiver 1 s after the restart, before it reconnected. The restore was right to refuse.
The test also never reached the case in its name.

**Fix.** It waits for the archive before the partition, and for each site's archive after the restart. Its assertion is unchanged. For `latest`, the refusal names the
site whose archive is short, because an earlier backup does not help there.

**Tests.** That one, and `test_restore_of_latest_names_the_site_whose_archive_ends_early`.
