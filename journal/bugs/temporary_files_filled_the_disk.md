# PWR-2: the temporary files of concurrent queries filled the disk

**Found by** an independent tester (a model).

**How it showed.** 120 large groupings on a small disk left 2 MiB of a reserve of 97 MiB, and the node exited at its next write.

**Cause.** Each file checked the free space once for each 8 MiB of its own, and reserved nothing.

**Fix.** Every write checks the free space, less the node's other writes in progress. That includes the files of unread results.

**Cost.** One `fstatvfs()` for each write to a temporary file.

**Test.** `ConcurrentFilesLeaveTheReserve` in `tests/unit/node/query_resources_test.cc`.
