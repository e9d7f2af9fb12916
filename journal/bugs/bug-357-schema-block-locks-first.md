# BUG-357: a DO block takes the schema lock before it has anything to change

**Found by** an independent tester (a model). The fix of BUG-233 caused it; no release has it.

**How it showed.** Each transaction has written a row before its block. Of two that run `CREATE TABLE IF NOT EXISTS` of an existing table in a block, the second gets 40P01. While site 1 is down, such a block gets 40001.
A block that waits for an advisory lock holds the schema lock meanwhile, so the advisory lock's holder gets 40P01 for its own change.

**Cause.** `SchemaChange::execute()` locked first if the batch could not be repeated, because a block cannot be planned again once it has had effects.

**Fix.** The block takes the lock at its first write to the catalog. If it is outdated by then, it is planned again under the lock, unless it has run a write, `PERFORM` or `RAISE WARNING`, or its session has an advisory lock: then it gets 40001.
Only a batch that is being repeated locks first, so that it cannot starve. The advisory lock's cycle remains possible in that repetition: a reviewer (a model) reproduced it, and `test_advisory_lock_holder_migrates_before_a_block` in `test_schema_blocks.py` expects that failure.

**Rejected.** 40001 for every outdated block would fail a conditional `CREATE TABLE` that only waited for its turn.

**Cost.** In a transaction that has returned a result, a block with such effects before its first change gets 40001 behind another change, where it succeeded. If that repeats, [it locks first](bug-385-block-starves-beside-changes.md).

**Tests.** `test_block_without_change_takes_no_lock` and `test_advisory_lock_holder_can_migrate` in `tests/cluster/schema/test_catalog_lock_queue.py`, and `test_outdated_block_repeats_no_side_effect` in `test_concurrent_schema_changes.py`.
