# BUG-140: DROP INDEX and table rewrites abort long reads

**Found by** an independent tester (a model).

**How it showed.** A `READ ONLY DEFERRABLE` transaction got 40001 after `DROP INDEX`, `ADD COLUMN ... serial`, `ALTER COLUMN TYPE`, or the drop of a primary key or an indexed column.

**Cause.** They erase a key space. The flush deleted its files with `DeleteFilesInRange()`, which ignores RocksDB's snapshots, so older pins refused the range.

**Fix.** Before the deletion, each live snapshot opens an iterator, which keeps the files (`RetainedRows`). Reads of an erased range use it. So a long read, a backup and
a feed's initial scan also survive `TRUNCATE` and `DROP TABLE`.

**Rejected.** Writing a tombstone for each row would make `TRUNCATE` linear. Postponing the deletion needs a durable list of pending ranges, in checkpoints and their copies too.

**Cost.** The iterator keeps every file of that instant, not only the range's, until the snapshot's last pin ends: about 10 s, or as long as a long read. Readers of
an erased range take turns on one iterator. Not timed.

**Tests.** `test_long_read_survives_schema_change` in `tests/cluster/transactions/test_aborted_reads.py`. The model test of pins in `tests/unit/storage/row_store_test.cc` no longer
allows an error after an erasure. `test_change_feed.py` now triggers the restart of an initial scan by restarting a node.
