# BUG-140: DROP INDEX and table rewrites abort long reads

**Found by** an independent tester (a model).

**How it showed.** A `READ ONLY DEFERRABLE` transaction got 40001 after `DROP INDEX`, `ADD COLUMN ... serial`, `ALTER COLUMN TYPE`, or the drop of a primary key or an indexed column.

**Cause.** From reading: they erase a key space, and `PinnedLayers::check_not_erased()` then refuses older pins.

**Open.** No fix was attempted yet.

**Tests.** `test_long_read_survives_schema_change` in `tests/regression/test_aborted_reads.py`, expected to fail. The mark is not strict: the read fails only after a flush, which machine load can delay.
