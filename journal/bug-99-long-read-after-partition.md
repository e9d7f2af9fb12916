# BUG-99: a long read that began during a short partition gets 40001

**Found by** an independent tester (a model).

**How it showed.** `BEGIN READ ONLY DEFERRABLE` and a local read ran during a partition of 1 s. Reads of the other site then succeeded for about 10 s after its next write, and failed.

**Cause.** From reading: `collect_clocks()` omits the silent site, so its `observed_clock` is later than the timestamp. `VersionView::create_snapshot()` refuses a held epoch for such a read.

**Open.** No fix was attempted yet.

**Tests.** `test_long_read_that_began_in_a_short_partition_has_no_time_limit[partition]` in `tests/regression/test_aborted_reads.py`, expected to fail.
