# BUG-290: `interlock import` waited for ever for a paused node

**Found by** an independent tester (a model), as a lead.

**How it showed.** The import made no progress while its node was paused, although other nodes served.

**Cause.** Its connections had no timeout. A paused process's kernel still answers keepalives, and accepts connections. Each job also retried only its own `--url`.

**Fix.** `SqlConnection` applies its response timeout to `COPY`, Parse and Describe, and to sending. The import uses 35 s, above a transaction's deadline and the wait for its outcome,
and 5 s to connect. A job takes the next `--url` after a lost connection, and the import log settles the chunk's outcome.

**Cost.** A node that is silent during the first queries, before any chunk, ends the import with an error.

**Test.** `tests/cluster/imports/test_import_faults.py`.
