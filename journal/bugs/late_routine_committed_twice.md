# CLI-3: a call of a late routine committed twice, or committed and got 40001

**Found by** an independent tester (a model), on release 0.4.0.

**How it showed.** A function with `EXECUTE`, a caught error at one site and a `pg_notify()` ran beside an unrelated `CREATE TABLE`. 573 acknowledged calls wrote 673 rows.

**Cause.** The split of [CLI-1](late_routine_committed_rolled_back_work.md) sent the commit without the catalog's version, so the coordinator did not check it. The session then validated the status of the first
round, found its read of the catalog outdated, and repeated a transaction that had committed. Without a repetition, the transaction committed on an outdated read.

**Fix.** The commit is one round again, with its version. The coordinator checks that before it logs the commit, and a logged commit needs no validation. `send_round()` asserts that it gets no version,
and `Scheduler::restart()` that nothing has committed.

**Cost.** None.

**Test.** `test_call_with_outdated_catalog_read_commits_once` in `tests/cluster/routines/test_late_routine_commits.py`.
