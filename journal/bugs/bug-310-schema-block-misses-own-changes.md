# BUG-310: a DO block did not see its own schema changes

**Found by** an independent tester (a model). 0.3.0 has it too.

**How it showed.** `IF NOT EXISTS (column) THEN ADD ...; IF EXISTS (column) THEN UPDATE ...; DROP old` skipped the `UPDATE`, and committed without the data.

**Cause.** A statement keeps its first view of `pg_catalog`, and the block is one statement.

**Fix.** `TransactionState::set_catalog()` discards that view, for a change and for a handler's rollback alike.

**Cost.** The view is built again after each change that a condition follows.

**Test.** `tests/cluster/schema/test_schema_blocks.py`, `test_block_sees_its_own_changes`.
