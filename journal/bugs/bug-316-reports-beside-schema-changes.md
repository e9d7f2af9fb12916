# BUG-316: reports starved beside repeated TRUNCATE or schema changes

**Found by** an independent tester (a model). 0.3.0 has most of it too.

**How it showed.** A `READ ONLY` block, a plain block or one slow `SELECT` got 40001 at every attempt, if its table changed more often than it lasted.

**Cause.** A snapshot holds no lock on a definition, and was planned with the current catalog. The router recognizes a retry by its operations, which each change alters.

**Fix.** A `READ ONLY` transaction on a snapshot pins that snapshot's catalog once the current one differs (BUG-315). A single query begins its third attempt by reading the catalog on a snapshot. A block that may write keeps its read locks after schema changes have ended two consecutive attempts of its session (`Scheduler::keeps_read_locks()`).

**Failed attempt.** Counting only failed version checks left a read that a write follows starving, because that fails as a validation.

**Cost.** Such a block holds up writers until it ends. The count belongs to the session. [BUG-331](bug-331-retries-beside-schema-changes.md) covers retries on other connections.

**Test.** `tests/cluster/schema/test_snapshot_catalog.py`, the last three tests.
