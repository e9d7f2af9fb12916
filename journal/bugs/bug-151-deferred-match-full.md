# BUG-151: A deferred MATCH FULL key refused a partly NULL key at once

**Found by** an independent tester (a model).

**How it showed.** `BEGIN; INSERT ... (1, NULL); UPDATE ... SET b = 1; COMMIT` got 23503 at the INSERT.

**Cause.** The gateway tested for NULLs while it collected the changes, before it looked at the constraint's mode.

**Fix.** Such a key is a required key that no parent can have. Its check fails if a child still has it.

**Cost.** At COMMIT, one round for each combination of NULL columns that the transaction wrote.

**Tests.** `tests/cluster/integrity/test_foreign_key_timing.py`.
