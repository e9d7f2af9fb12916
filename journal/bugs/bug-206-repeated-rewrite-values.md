# BUG-206: the repair of a lost rewrite stored other values than the rewrite

**Found by** an independent tester (a model), in the fix of [BUG-83](bug-83-lost-rewrite.md).

**How it showed.** An enum that became `text` got a label from before or after a rename. An interval that became `text` ignored `IntervalStyle`. A change to `varchar(3)` and then to `text` kept the spaces that it had cut.

**Cause.** The repair used the newest labels and the default output style, and left each conversion's last cast to the `INSERT`, whose column had been widened since.

**Fix.** A converted enum column is read with the labels in the recorded conversion. A rewrite records its output style. The cast stays if the column's type differs from its result.
If one statement cannot have the labels or styles of all lost rewrites, the rows stay in `recovered_*`.

**Tests.** `test_repair_converts_values_as_the_lost_rewrite_did` in `tests/cluster/recovery/test_forced_recovery_rows.py`.
