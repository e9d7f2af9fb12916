# CLI-2: a `DO` block ran twice in one transaction, and lost rows

**Found by** an independent tester (a model), on release 0.4.0. The case of `EXECUTE` was that tester's lead.

**How it showed.** A block moved rows into a temporary table with `CREATE TEMP TABLE ... AS SELECT * FROM take_jobs()`, and then created a permanent table. Another session's change committed while it waited for the schema lock.
The block started again, dropped the temporary table and found no rows. It committed with the rows deleted and an empty archive.

**Cause.** Whether the block may start again was a flag of its own `Execution`. The query of a schema statement has another `Execution`, and a change of a temporary object has none.

**Fix.** `PendingStatement` has the one record. Every `Execution` reports its effects to it, and it adds the raw writes that it sends. `lock_schema()`, which is the only place that restarts a statement, reads it.
An outdated statement with an effect fails with `stale_catalog`, so the whole attempt is repeated, or the client gets 40001.

**Elsewhere.** `EXECUTE p(f())` evaluated `f()` again when the server repeated the statement, beside the first evaluation's writes or notifications. An argument that may write now forbids the repetition.

**Cost.** Those two cases get 40001 or 40P01 where they were repeated wrongly.

**Test.** `tests/cluster/routines/test_repeated_effects.py`.
