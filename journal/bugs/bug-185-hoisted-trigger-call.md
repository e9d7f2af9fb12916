# BUG-185: a BEFORE INSERT trigger ran once for all rows of a constant select list

**Found by** an independent tester (a model). It was a regression of the fix of [BUG-45](bug-45-repeated-sources.md), and was never released.

**How it showed.** After `INSERT INTO tickets (price) SELECT 10 FROM generate_series(1, 3)`, all rows had one serial and one random UUID.

**Cause.** `hoist_invariant_sources()` moved every volatile call whose arguments use no column, unless it was marked as part of a select list. A trigger's call had no mark.

**Fix.** The mark is now positive: only a call that the binder has found in FROM can move.

**Cost.** None.

**Tests.** `trigger_with_constant_arguments` in `tests/cluster/sql/test_evaluation_order.py`.
