# BUG-243: a terminated session lost the answer to its commit

**Found by** an independent tester (a model).

**How it showed.** `pg_terminate_backend()` closed connections with neither an answer nor 57P01, after their write had committed, while a large result streamed.

**Cause.** Large results are formatted only as fast as the client reads. The connection closed without waiting for that, which discarded the
remaining rows and the final error. Every other end of a connection did the same.

**Fix.** The session ends and releases its locks at once. The connection then sends its remaining output, unless the client does not take the next 256 KiB within 10 s.

**Tests.** `tests/cluster/clients/test_terminated_results.py`.
