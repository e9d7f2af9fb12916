# BUG-145: a bulk UPDATE that assigns clock_timestamp() is slow, or gets 53200

**Found by** an independent tester (a model).

**How it showed.** 100,000 rows took 1.7 s, against 0.1 s on 0.3.0. 2 million rows got 53200, in one run.

**Cause.** The first fix of [BUG-114](bug-114-evaluation-counts.md) left such an assignment to the gateway, which held every row and sent an operation for each.

**Fix.** The site assigns it again, and adds a microsecond for each written row (`advances_clock`), which is deterministic. That could run ahead of the real clock,
so the gateway then waits until its own clock has passed the last value (`sql/plan/clock_wait.h`). Before cluster version 4 the gateway still computes the values.

**Cost.** Neither COMMIT nor a later statement shares the round of such a write, unless it has one row. It takes at least a microsecond for each row.

**Tests.** `test_bulk_update_of_a_timestamp` and the case `clock` in `tests/cluster/sql/test_evaluation_order.py`.
