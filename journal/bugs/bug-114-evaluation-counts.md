# BUG-114: clock_timestamp() and a volatile operand of IN were evaluated too seldom

**Found by** a developer (a model), in [comparisons with PostgreSQL](../wrong_answers.md). It is part of BUG-45. The fix comes from [the unreleased work](../unreleased_work.md).

**How it showed.** `UPDATE t SET at = clock_timestamp()` stored one value for a site's rows. `w(1) IN (a, b)` made one call, where PostgreSQL makes one for each column.

**Cause.** An operation is deterministic, so its clock stands still. `IN` always evaluated its operand once.

**Fix.** The gateway computes the clock for outputs and aggregates, and for a condition that uses no column. Constant folding, which began at a filter's
32nd row, leaves the clock alone. A site advances it for each row of an UPDATE or upsert ([BUG-145](bug-145-bulk-clock-update.md)).
A volatile operand is copied for each item that has a column.

A condition that also used a column kept one value for an operation. That equals a scan that takes no time only if the rows are read at that time. After a lock wait they are not,
and even a deadline test then gave a wrong result: see [BUG-359](bug-359-clock-before-lock-wait.md).
`ClockConditions` leaves only a *deadline test* at the site: an order comparison with a column, which reads the clock once, at most shifted, scaled, rounded or converted, and does not use the statement's
start time. The gateway tests any other condition with the clock, and every one in a query with a volatile call, such as `pg_sleep()`, which can delay the next row.

**Rejected.** Testing every such condition at the gateway would read and lock every row for `expires_at < clock_timestamp()`. A microsecond for each scanned row would run seconds ahead
of the real clock, and the site's own clock would differ from the prediction that COMMIT verifies.

**Cost.** Such a condition sends the scanned rows to the gateway, unless one row is selected by unique key. A write then locks them all, and takes a second round.

**Tests.** `tests/cluster/sql/statements/unreached.sql`, `plpgsql_state.sql`, `test_k15_*`, `test_k12_in_list_*`, and the clock tests of `tests/cluster/sql/test_evaluation_order.py`.
