# BUG-435: a DO block that skipped its change failed other migrations

**Found by** an independent tester (a model). The fix of BUG-404 caused it, and was never released.

**How it showed.** Four clients ran `BEGIN`, a block with `CREATE TABLE IF NOT EXISTS` and an `INSERT`, and then a schema change. 16 of 32 got 40P01, as did an unrelated `CREATE TABLE` beside such an open transaction.

**Cause.** The block's check of the catalog's version took the shared schema lock until the commit, and the later change upgraded it.

**Fix.** A block makes that check for a skipped change only if it is the whole transaction, so that the commit follows at once.

**Rejected without a trial.** The exclusive lock, or a check at the commit, would still delay or fail transactions for unrelated changes. A check of only the skipped names needs locks on names.

**Cost.** In a longer transaction, a block has the anomaly of BUG-404 again, as in 0.3.0 and like a plain `DROP ... IF EXISTS`.

**Tests.** `test_skipping_block_does_not_block_other_migration` in `tests/cluster/schema/test_schema_blocks.py`. `test_skipped_drop_before_write_is_serializable` in `test_statement_semantics.py` shows the remainder.

**Since 0.4.0** [the transaction's catalog](../transaction_catalog.md) replaces this fix, and closes what it left open.
