# BUG-23: one failed `unlink()` made a flush overwrite a live file

Found by an independent tester (a model).

**How it showed.** After one injected ENOSPC the node went on, stopped with status 0, and never started again.

**Cause.** RocksDB links an ingested file, and only logs a failure to remove its first name. The next flush opened that name again, which truncated the live file.

**Fix.** A process never uses a name twice, and a start removes the names that are left.

**Cost.** None.

**Tests.** `test_one_failed_system_call_of_a_flush_loses_no_rows` in `tests/cluster/storage/test_row_store_files.py`.
