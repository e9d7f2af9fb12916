# BUG-391: an initial scan before the repair of a forced recovery omitted other sites' rows

**Found by** an independent tester (a model). 0.3.0 has it too.

**How it showed.** Site 1 lost a rewrite or a `TRUNCATE`, and was forced. `changes --initial-scan` started while the repair waited for a third site. The copy never got the rows of sites 2 and 3.

**Cause.** The feed read the unrepaired catalog at site 1, and scanned key spaces that the other sites had erased. The repair logs only the rows of its own site.

**Fix.** A site that awaits its repair gives no feed a start position. The feed waits, so its timestamp follows the repair.

**Rejected on paper.** Refusing only the copies of rows: the feed would repeat them at its old timestamp, and read the old catalog.

**Cost.** A new feed, also one without a scan, waits for the repair. An archive does not.

**Test.** `tests/cluster/recovery/test_feed_before_repair.py`.
