# A late routine could not be called twice in a statement (FIX-1)

**Found by** an independent tester (a model). 0.4.0 ran these statements.

**How it showed.** `SELECT reload_stock(1), reload_stock(2)` got 0A000 if the routine called a helper that truncated its table.

**Cause.** The binder discarded the routine's early binding, but kept its names for `ScopeTracker::check_routine_objects()`.

**Fix.** The names are discarded with the binding, at no cost. See [the fix that added the check](caller_missed_schema_change_of_routine.md).

**Open.** The check does not tell a compatible change from one that outdates the binding. So a further call still gets 0A000 after a new label of a parameter's enum, a new index of the table
of a `%ROWTYPE` variable, or a new owner of the routine. Allowing them needs a record of how the binding uses each object: a bound `INSERT` would miss the new index.

**Test.** `tests/cluster/routines/test_repeated_late_routine_call.py`, with the open cases as expected failures.
