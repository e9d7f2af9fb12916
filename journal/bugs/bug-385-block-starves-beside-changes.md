# BUG-385: a DO block with a write before its change starved beside repeated schema changes

**Found by** an independent tester (a model). Release 0.3.0 has it too.

**How it showed.** A transaction read a table, and then ran a block with an `INSERT` and a `CREATE TABLE`. Beside a loop of `ALTER TABLE`, it had no commit in over 110 attempts.

**Cause.** The block requested the schema lock after its write. The change ahead of it in the queue outdated it, and a block with effects cannot be planned again ([BUG-357](bug-357-schema-block-locks-first.md)).

**Fix.** The block of a transaction that [starves](bug-331-retries-beside-schema-changes.md) takes the lock before it starts.

**Cost.** As for a repeated batch, such a block holds the schema lock while it waits for an advisory lock.

**Test.** `test_block_with_a_write_commits_beside_repeated_changes` in `tests/cluster/schema/test_conditional_migrations.py`.
