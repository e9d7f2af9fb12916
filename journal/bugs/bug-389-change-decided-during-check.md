# BUG-389: an unrelated write gets 40001 while an in-doubt schema change is decided

**Found by** the simulation's availability probe, at seed 960010694. It was the only failure in 69,200 fresh seeds over all modes at 099d0e31.

**How it showed.** Site 2 counted as unreachable for a moment, while its `TRUNCATE` was prepared at site 1. An `INSERT` into another table at site 1 got the 40001 of an in-doubt transaction.
Nothing is lost or wrong, and the error is retryable.

**Likely cause,** from the trace's times and the code. `CatalogChecker::mark_in_doubt_change()` finds no prepared writes if the change has just been decided, and then reports the earlier error.

**Fix.** `CatalogCache` reads the prepared change first and the committed version second, so a change that is decided in between is in the second read. A statement that the change does not concern
[no longer waits for it](../transaction_catalog.md), and so has no earlier error to report.

**Test.** `DecisionAbortsNoStatementOnOtherTables` in `tests/unit/simulation/prepared_schema_change_test.cc`. It replaces the seed, whose run changed with the messages.
