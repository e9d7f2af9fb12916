# BUG-218: a slowly planned query is replanned until its deadline

**Found by** an independent tester (a model). It came with the fix of [BUG-67](bug-67-unbounded-planning.md), and is in no release.

**How it showed.** A query that planned for 0.3 s got 40001 after 25 s, while another session truncated an unrelated table every 100 ms.

**Cause.** Between the slices of planning, other sessions replaced the thread's catalog. Query and Execute repeated the planning until one catalog outlasted it.

**Fix.** `Session::run_large_step()` keeps the catalog of its start until the session's next round, check, refresh or batch, and both loops are gone.
That catalog was checked for the batch, and the statement's rounds compare the versions of what it uses, as they do for a plan that is made at once.

**Cost.** If a table of the statement changes while it is planned, its round finds that out. Once the transaction has returned a result, that gives 40001,
as a change on another thread or node always did.

**Tests.** `test_slow_planning_ends_beside_unrelated_schema_changes` and `test_statement_after_slow_planning_sees_schema_changes` in `tests/cluster/limits/test_long_planning.py`.
