# CLI-1: a late routine committed work that `EXCEPTION` had rolled back

**Found by** an independent tester (a model), on release 0.4.0.

**How it showed.** Outside a block, a `DO` block with `EXECUTE` deleted locked rows of two other sites in an inner block, and caught an error. The rows were gone.
With a rolled-back `ALTER TABLE`, the sites ended with different catalogs, and every later schema change got 40001.

**Cause.** `send_round()` split the commit of any statement that may change the schema into a round without `commit`, and a bare commit. The first had only parts with a rollback and no operation.
The gateway answered them itself, from locked rows or as "deferrable", and an operation list keeps a rollback only in an operation. The bare commit then sent the unsent writes.

**Fix.** A session's attempt never splits its commit. The split exists so that no site prepares a catalog change while another waits for a lock, but such an operation always has
`Continuation::more_rounds`, and so never shares the attempt's commit round. Only transactions of one round, which have no savepoints, still use `send_round()`.
So a part without operations occurs only in a commit round, which always goes to its sites. `OperationList::append_part()` asserts that for local answers, deferred rounds and the sent history.

The review proposed to keep such a rollback as an empty listed operation. That would have made the split safe for rollbacks, but left [CLI-3](late_routine_committed_twice.md).

**Existing damage.** The sites that missed the rollback have a descendant of the others' catalog. The leader of site 1 compares the catalogs when its term starts, as it does in the upgrade, and the
[recovery job](../../docs/recovery.md) installs the newest one. So the rolled-back change stays, and the user must undo it. Deleted or updated rows come back only from a backup.

**Cost.** None. Such a commit takes one round less.

**Test.** `tests/cluster/routines/test_late_routine_commits.py`.
