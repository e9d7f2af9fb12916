# BUG-315: a long read, or a writer with a long timeout, saw a migration's rows but not its schema

**Found by** an independent tester (a model). The fix of BUG-13 caused most of it.

**How it showed.** A `READ ONLY DEFERRABLE` read that began just before a migration committed saw its rows, and got 42P01 or a NULL from `to_regclass()` for its table. A writer with `transaction_timeout` above 25 s did so without a race, and committed. So did `to_regclass()` in a single query.

**Cause.** The transaction pinned the catalog that it had confirmed before its timestamp was chosen, and kept it even after it wrote.

**Fix.** Only a catalog that the transaction has read is pinned. The first statement after the snapshot is fixed reads the catalog at that timestamp (`Session::needs_snapshot_catalog()`). A write is planned with the current catalog and ends the pin, so that read is exempt from validation. In a single query, `to_regclass()` and its relatives read the catalog's version in the transaction.

**Rejected without a trial.** Checking the whole catalog's version in the first round would give 40001 to each writer with a long timeout after an unrelated change. Reading the catalog before the first plan would fix the timestamp before a `LOCK TABLE` has waited.

**Failed attempt.** The first version confirmed the catalog with the leader before that read, which `FollowerAnswersLaterReadsWithoutItsLeader` caught. A `READ ONLY` long read now skips that, unless a change was in doubt at its last check.

**Blocks.** In a block, `to_regclass()` takes no lock, as in PostgreSQL. A reviewer (a model) showed a query that waited for a migration's row, returned it beside a NULL from `to_regclass()`, and committed.
`NameLookups` now records the results of one statement. If the statement has run a round, it confirms the catalog at its end and repeats them, before any COMMIT of its batch. If a name has appeared or vanished,
the statement is repeated or gets 40001. Other schema changes do not affect it. A statement that follows a round of its own or of its batch confirms the catalog before its first lookup, and so needs no error.
Such statements cost one or two more catalog checks, and do not share their last round with later statements.

**Still open.** A block that calls it before the migration, and reads in a later statement, sees the migration's rows. PostgreSQL returns the earlier rows. A cursor's lookups are not validated either.
Validating at each later statement or at COMMIT was rejected without a trial: a migration that looks a table up, waits for an advisory lock and then checks again would get 40001, although it works today and in PostgreSQL.

**Wrong guess.** Two new tests failed with the fix, which suggested that the check misses a commit that has just released its locks. Their blind `UPDATE` had not waited at all: the wait that they saw was a reload of the catalog. They now wait for the row's lock.

**Cost.** A long read takes one more read of the home site, once. One that is not `READ ONLY` confirms the catalog for each batch, and waits up to 4 s for that while its site has no leader. A single query with `to_regclass()` takes one more round at the home site.

**Test.** `tests/cluster/schema/test_snapshot_catalog.py`. `test_block_sees_no_rows_of_a_migration_that_it_has_missed` was expected to fail in 0.3.1.

**Since 0.4.0** [the transaction's catalog](../transaction_catalog.md) replaces this fix, and closes what it left open.
