# BUG-114: clock_timestamp() and a volatile operand of IN were evaluated too seldom

**Found by** a developer (a model), in [comparisons with PostgreSQL](wrong_answers.md). It is part of BUG-45. The fix comes from [the unreleased work](unreleased_work.md).

**How it showed.** `UPDATE t SET at = clock_timestamp()` stored one value for a site's rows. `w(1) IN (a, b)` made one call, where PostgreSQL makes one for each column.

**Cause.** An operation is deterministic, so its clock stands still. `IN` always evaluated its operand once.

**Fix.** The gateway computes the clock for outputs, aggregates and assignments. A volatile operand is copied for each item that has a column.
In a condition, an upsert or an UPDATE by unique key, the clock still has one value for an operation, which is a time within the statement.
Counting microseconds at the site was rejected, because it could run ahead of the real clock.

**Cost.** Any other UPDATE that assigns the clock takes one more round.

**Tests.** `tests/cluster/statements/unreached.sql`, `plpgsql_state.sql`, `test_k15_*` and `test_k12_in_list_*`.
`clock_in_upsert` in `tests/regression/test_open_sql_differences.py` shows the remainder, and is expected to fail.
