# BUG-64: the memory of a node's connections has no limit

**Found by** an independent tester (a model).

**How it showed.** A node admits 5,000 connections, and passed 5 GB with 113 that left a result of 40 MB unread, 156 whose last message had 30 MB, 157 with an unfinished
message of that size, or 45 with three prepared statements of 200 KB.

**Cause.** From reading: `ClientStream`'s `producers_`, `batch_bytes_` and `input_`, and the unnamed statement, belong to no budget. Named statements have 1 GiB for each connection.

**Open.** No fix was attempted yet.

**Tests.** `tests/regression/test_connection_memory.py`, expected to fail, covers the first two triggers. Each test takes a node past 3.5 GB, so they share one file, which one worker runs.
