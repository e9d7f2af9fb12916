# BUG-384: a migration with a long timeout ran twice

**Found by** an independent tester (a model). The fix of [BUG-315](bug-315-catalog-of-a-snapshot.md) caused it; no release has it.

**How it showed.** Two blocks with `transaction_timeout = '10min'` each took an advisory lock, tested `to_regclass()`, and then created a table and inserted a row. Both inserted it.

**Cause.** The function answered from the pinned catalog of the block's snapshot. The first write dropped the pin, and nothing validated that answer.

**Fix.** The transaction records the version from which any catalog function has answered. Its first write or schema change gets 40001 if that version is not current.

**Cost.** Such a block also gets 40001 after an unrelated schema change.

**Test.** `test_migration_with_long_timeout_runs_once` in `tests/cluster/schema/test_conditional_migrations.py`.

**Since 0.4.0** [the transaction's catalog](../transaction_catalog.md) replaces this fix, and closes what it left open.
