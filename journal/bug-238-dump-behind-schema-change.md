# BUG-238: a dump that starts behind a waiting schema change gets 40001

**Found by** an independent tester (a model), in the fix of [BUG-232](bug-232-schema-change-among-leases.md).

**How it showed.** `ALTER TABLE` waited for a read-only lock, and a plain `pg_dump` started. Its `COPY` got 40001, and it exited with 1. A deferrable dump succeeded.

**Cause.** From reading: the dump reads the catalog, and its `LOCK TABLE` then waits until the change has committed.

**Open.** No fix was attempted yet. The fix of BUG-232 stays, because a repeated dump succeeds, while the change could starve.

**Test.** `test_dump_succeeds_behind_a_waiting_schema_change[waiting_change]` in `tests/regression/test_open_dump_defects.py`, expected to fail. The mark is not strict: on a busy machine the dump can start late.
