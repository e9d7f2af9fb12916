# BUG-401: a trigger's assignment to a generated column lost its error

**Found by** an independent tester (a model). The fix of BUG-326 caused it.

**How it showed.** `NEW.generated_column := 1 / 0` in a `BEFORE UPDATE` trigger raised no error.

**Cause.** The inlined trigger left the evaluation to its output for that column, which the write discards.

**Fix.** Such an output joins the trigger's dropped values, which another column evaluates.

**Test.** `test_assignment_to_generated_column_can_fail` in `tests/cluster/sql/test_edge_cases.py`.
