# BUG-69: a full disk aborted the node, even for a mirror

Found by an independent tester (a model).

**How it showed.** With ENOSPC on a store's MANIFEST and `LOG`, the node ended with SIGABRT and did not mention the disk.

**Cause.** RocksDB's info logger writes again after a failed write, which fails an assertion in Debian's build.

**Fix.** RocksDB has no info log. Its failures reach the node as a status or through its listener.

**Cost.** RocksDB's warnings are not kept.

**Tests.** `test_start_on_a_full_disk_reports_the_cause` and `test_full_disk_does_not_abort_a_running_node` in `tests/cluster/storage/test_row_store_files.py`.
