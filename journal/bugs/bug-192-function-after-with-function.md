# BUG-192: a function sees all writes of a WITH query's function

**Found by** an independent tester (a model). Release 0.3.0 has it too.

**How it showed.** `WITH w AS (UPDATE t SET n = log(id) RETURNING *) SELECT count_log() FROM w` gave 3, 3, 3 instead of 1, 2, 3.

**Cause.** `InterleavingFinder` compares a reader's routines only with the WITH query's own write.

**Fix.** It also compares the routines of both sides (`RoutineAccesses`). If one reads or writes what the other writes, the WITH query writes row by row.
A lateral call or a subquery above it does not read ahead. AFTER triggers run later, and do not count. Triggers that share an audit table or a counter would then take rounds for each row, as in [BUG-189](bug-189-streamed-audit-inserts.md).
So plain inserts commute, and so do statements that only add to exact numbers and return nothing, unless the routine has an exception handler.

**Cost.** A round for each row of such a statement. The order of commuting statements can still show in serial values, or in a `CHECK` that only an intermediate sum violates.

**Tests.** `function_after_function_in_with` in `tests/cluster/sql/test_evaluation_order.py`, and `test_triggers_that_share_a_counter_*` in `test_with_query_rounds.py`.
