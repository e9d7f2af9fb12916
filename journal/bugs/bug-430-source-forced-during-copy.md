# BUG-430: a replicated table could be copied from a source that was forced meanwhile

**Found by** an independent tester (a model), who read the code after the same mistake had deleted rows in the attempt to fix BUG-352. No cluster has shown it: a transaction in progress fails when its source stops, and the sources are then listed again.

**Cause.** `list_sources()` checked once that a site awaits no repair. The copy's later transactions are maintenance requests, which such a site answers. So a source that was forced between two of them could return the rows of its old disk.

**Fix.** Each read of a source's page has an operation with `refuses_waits` in the same request. A site that awaits its repair refuses it, the step fails as transient, and the sources are listed again. That adds no round.

**Not covered.** If all sites are forced, or the catalog is being repaired, a source may await its repair, so there is no such check. The reads for sequences and global keys have none either. None of these has shown a wrong result.

**Test.** `CopiesNothingFromASourceThatWasForcedAfterItsSelection` in `tests/unit/sql_site/site_recovery_test.cc`.
