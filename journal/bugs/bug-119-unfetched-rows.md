# BUG-119: a cursor failed, or called nextval(), for rows that were not fetched

**Found by** a developer (a model), in [comparisons with PostgreSQL](../wrong_answers.md). It is part of BUG-45 and BUG-60. The fix comes from [the unreleased work](../unreleased_work.md).

**How it showed.** `DECLARE` got the division by zero of a later row. A write made an open cursor call `nextval()` for all its rows.

**Cause.** A site computes a page at a time, and a write first completed every cursor, so that the cursor would not see it.

**Fix.** A cursor has its own plan, which computes fallible outputs at the gateway and keeps an error behind the rows before it. A buffer (`sql/plan/cursor_buffer.h`) separates the reads from the
outputs with side effects. Before a write, or when a cursor that locks rows is opened, only the part below the buffer runs to its end.

Conditions with side effects are above the buffer too. A subquery in such an expression, or above it, is computed below the buffer, and its error is raised only if evaluation reaches it (`sql/plan/lazy_pipeline.h`).

**Left open in 0.3.1.** A side effect still runs for unfetched rows if it is inside a subquery that reads a table, if such a subquery uses its value, if it is below a join or a set operation, or if it is in the condition of a cursor that locks rows.

**Failed attempt.** A cursor with side effects read all its tables when it was opened, so that no write had to complete it. An independent tester (a model) showed that this was
worse than the bug, and it was undone. The reads of set-returning functions and of system tables stayed lazy, and saw later writes. The other reads lost their correlated
conditions and limits: a lookup by key locked a whole table, an unreached subquery failed, and the first row over 1.6 million took 3 s instead of 0.1 s.
Undoing it also dropped two cases from `unfetched.sql`, which the buffer has restored. The open case needs sites that can read a transaction's writes as of an earlier statement.

**Cost.** A cached query with a fallible output keeps its logical plan. A row limit on it ends the batch's round.

**Tests.** `tests/cluster/sql/statements/unfetched.sql`, `row_limit_computes_only_the_fetched_rows` in `test_protocol.py`, `test_k18_cursor_*` and `test_k12_write_*`.
`test_cursor_*` in `tests/cluster/sql/test_conditional_evaluation.py` show the attempt's regressions.
`write_during_cursor` and `locking_cursor` in `test_evaluation_order.py` and `test_cursor_evaluation.py` cover the buffer. `side_effect_in_subquery` in the latter
shows the remainder, and was expected to fail in 0.3.1.

**Closed since** by [statement numbers](../statement_numbers.md), which removed the buffer.
