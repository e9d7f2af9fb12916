# BUG-315: a long read, or a writer with a long timeout, saw a migration's rows but not its schema

**Found by** an independent tester (a model). The fix of BUG-13 caused most of it.

**How it showed.** A `READ ONLY DEFERRABLE` read that began just before a migration committed saw its rows, and got 42P01 or a NULL from `to_regclass()` for its table. A writer with `transaction_timeout` above 25 s did so without a race, and committed. So did `to_regclass()` in a single query.

**Cause.** The transaction pinned the catalog that it had confirmed before its timestamp was chosen, and kept it even after it wrote.

**Fix.** Only a catalog that the transaction has read is pinned. The first statement after the snapshot is fixed reads the catalog at that timestamp (`Session::needs_snapshot_catalog()`). A write is planned with the current catalog and ends the pin, so that read is exempt from validation. In a single query, `to_regclass()` and its relatives read the catalog's version in the transaction.

**Rejected without a trial.** Checking the whole catalog's version in the first round would give 40001 to each writer with a long timeout after an unrelated change. Reading the catalog before the first plan would fix the timestamp before a `LOCK TABLE` has waited.

**Failed attempt.** The first version confirmed the catalog with the leader before that read, which `FollowerAnswersLaterReadsWithoutItsLeader` caught. A `READ ONLY` long read now skips that, unless a change was in doubt at its last check.

**Limit.** In a block, `to_regclass()` takes no lock, as in PostgreSQL. It can miss a table whose creation commits during its own statement, unless the catalog is pinned by then.
A reviewer (a model) reproduced it: a block that has written waits for a migration's row, returns that row beside a NULL from `to_regclass()`, and commits. So does a block that calls it before the migration and reads afterwards, for which PostgreSQL returns the earlier row. This is open, and no fix was attempted.

**Cost.** A long read takes one more read of the home site, once. One that is not `READ ONLY` confirms the catalog for each batch, and waits up to 4 s for that while its site has no leader. A single query with `to_regclass()` takes one more round at the home site.

**Test.** `tests/regression/test_snapshot_catalog.py`. The case `writer` of `test_block_sees_all_of_a_migration_that_it_waits_for` is expected to fail.
