# BUG-15: IF NOT FOUND passed after a write of no row

**Found by** an independent tester (a model).

**How it showed.** `UPDATE ... FROM unnest(prices)` changed nothing, `FOUND` was true, and the booking committed. `STRICT` gave a false P0003 under nested limits.

**Cause.** A site checks the row count of a statement's only operation. A joined write without targets submitted none, so the only one was a read of its input.
For reads, the gateway may apply a limit that the site never sees.

**Fix.** A write that submits nothing withdraws the last operation as a candidate. A site counts for a read only if its limits are positive constants without ties, and does not look
for a second row under `LIMIT 1`.

**Cost.** A checked read whose limit is a variable ends the round.

**Tests.** `tests/cluster/routines/test_row_count_checks.py` and `tests/cluster/sql/statements/row_count.sql`.
