# BUG-404: a DO block that skipped a DROP was not serializable

**Found by** an independent tester (a model). 0.3.0 has it too.

**How it showed.** A block ran `DROP TABLE IF EXISTS saved` and inserted a row. A concurrent `CREATE TABLE saved AS TABLE t` lacked that row, and both committed.

**Cause.** The check of [BUG-312](bug-312-schema-block-without-change.md) ran only if the block had read `pg_catalog`. A skipped or handled change reads the catalog too.

**Fix.** A block that holds no schema lock also makes that check if it contains a query or a write, and [is the whole transaction](bug-435-skipping-block-deadlock.md).

**Cost.** One round at the home site for such a block, and its transaction reads the catalog's version.

**Left open in 0.3.1.** A skipped change locks nothing if the writes are other statements of its transaction, so that `BEGIN; DROP TABLE IF EXISTS saved; INSERT ...` has the same anomaly.
Reading the version for each skipped change would make two migrations deadlock when both go on to change the schema. It was not tried.

**Tests.** `test_block_that_skips_drop_is_serializable` in `tests/cluster/schema/test_schema_blocks.py`. `test_skipped_drop_before_write_is_serializable` in `test_statement_semantics.py` shows the remainder.

**Since 0.4.0** [the transaction's catalog](../transaction_catalog.md) replaces this fix, and closes what it left open.
