# BUG-99: a long read that began during a short partition gets 40001

**Found by** an independent tester (a model).

**How it showed.** `BEGIN READ ONLY DEFERRABLE` and a local read ran during a partition of 1 s. Reads of the other site then succeeded for about 10 s after its next write, and failed.

**Cause.** `collect_clocks()` omits the silent site, so its `observed_clock` is later than the timestamp. A held epoch omits later commits, which could be uncertain for such a
read, so `VersionView::create_snapshot()` refused it always.

**Fix.** A hold records, for each home site, the lowest vote among the commits that it omits. It is refused only if one of those is uncertain for the read.

**Remaining.** A commit is uncertain if the silent site coordinated it before the read first reached that site. If it was acknowledged before the read began, the read must
include it, and otherwise it must not fail. No message passed between the two events, so without synchronized clocks nothing tells the cases apart, and the read's timestamp cannot
move once it has returned rows. The read gets 40001 if it meets such a row, and after 15 s for any row of that site. Waiting for every site at the start would avoid it, but
then no long read could begin during an outage. Keeping those commits in the hold would spare reads of other rows, at an unbounded cost in memory; it was not built.

**Tests** (in `tests/cluster/transactions/test_aborted_reads.py`). `test_long_read_that_began_in_a_short_partition_has_no_time_limit` and `test_long_read_does_not_miss_a_write_of_a_silent_site`.
`test_long_read_ignores_a_later_write_of_a_silent_site` is expected to fail.
