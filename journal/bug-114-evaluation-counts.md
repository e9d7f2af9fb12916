# BUG-114: clock_timestamp() and a volatile operand of IN were evaluated too seldom

**Found by** a developer (a model), in [comparisons with PostgreSQL](wrong_answers.md). It is part of BUG-45. The fix comes from [the unreleased work](unreleased_work.md).

**How it showed.** `UPDATE t SET at = clock_timestamp()` stored one value for a site's rows. `w(1) IN (a, b)` made one call, where PostgreSQL makes one for each column.

**Cause.** An operation is deterministic, so its clock stands still. `IN` always evaluated its operand once.

**Fix.** The gateway computes the clock for outputs and aggregates, and for a condition that uses no column. Constant folding, which began at a filter's
32nd row, leaves the clock alone. A site advances it for each row of an UPDATE or upsert ([BUG-145](bug-145-bulk-clock-update.md)).
A volatile operand is copied for each item that has a column.

**Open.** In a condition that also uses a column, the clock has one value for an operation, which is a time within the statement. Testing it at the
gateway would read and lock every row for `expires_at < clock_timestamp()`. A microsecond for each scanned row would run seconds ahead of the real clock,
and the site's own clock would differ from the prediction that COMMIT verifies.

**Cost.** A condition without a column sends the scanned rows to the gateway, unless they are selected by unique key.

**Tests.** `tests/cluster/statements/unreached.sql`, `plpgsql_state.sql`, `test_k15_*`, `test_k12_in_list_*`, and the clock tests of `tests/regression/test_evaluation_order.py`.
`clock_beside_column` in `tests/regression/test_open_sql_differences.py` shows the remainder, and is expected to fail.
