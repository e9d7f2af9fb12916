# BUG-21: one start without `rows/` deleted the intact log

Found by an independent tester (a model).

**How it showed.** A site of one node started once without `rows/`. With the directory back, it needed a forced recovery, and had 0 of 100 acknowledged rows.

**Cause.** The start created an empty store, and `raft::Log` reset a log that did not continue that store's checkpoint. A missing oldest segment did the same.

**Fix.** `DataDirectory::open_log()` compares the log with the checkpoint before any file changes, and refuses a gap. The only gaps that it accepts are
those of a crash during a snapshot's installation. The same mistake was in three more places:

- A restored node's log started at index 1, so without `rows/` its first start served an empty database. It starts after the checkpoint.
- RocksDB deleted the SST files that a truncated MANIFEST lacked, before the node refused it. A read-only open checks it first.
- Everything in `rows/` but the current database was deleted before that one was known to open.

**Cost.** A start reads the checkpoint and the MANIFEST twice. A node of a larger site that lost `rows/` needs an empty directory, where it used to empty itself.

**Tests.** `tests/cluster/storage/test_missing_rows_directory.py`. `test_lost_files.py` removes and truncates each file and directory in turn, after a stop and after a kill.
