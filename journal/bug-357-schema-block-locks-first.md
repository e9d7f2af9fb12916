# BUG-357: a DO block takes the schema lock before it has anything to change (open)

**Found by** an independent tester (a model). The fix of BUG-233 caused it; no release has it.

**How it shows.** Each transaction has written a row before its block. Of two that run `CREATE TABLE IF NOT EXISTS` of an existing table in a block, the second gets 40P01. While site 1 is down, such a block gets 40001.
A block that waits for an advisory lock holds the schema lock meanwhile, so the advisory lock's holder gets 40P01 for its own change.

**Cause.** `SchemaChange::execute()` locks first if the batch cannot be repeated, because a block cannot be planned again once it has had effects.

**State.** No fix was attempted. Locking at the first write alone would give 40001 to a block that waited behind another change, which `test_waiting_change_uses_the_catalog_of_its_turn` forbids.

**Tests.** `test_block_without_change_takes_no_lock` and `test_advisory_lock_holder_can_migrate` in `tests/regression/test_catalog_queue_defects.py`, expected to fail.
