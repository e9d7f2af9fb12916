# BUG-119: a cursor failed, or called nextval(), for rows that were not fetched

**Found by** a developer (a model), in [comparisons with PostgreSQL](wrong_answers.md). It is part of BUG-45 and BUG-60. The fix comes from [the unreleased work](unreleased_work.md).

**How it showed.** `DECLARE` got the division by zero of a later row. A write made an open cursor call `nextval()` for all its rows.

**Cause.** A site computes a page at a time, and a write first completed every cursor, so that the cursor would not see it.

**Fix.** A cursor has its own plan, which computes fallible outputs at the gateway and keeps an error behind the rows before it. One with side effects reads its tables when it is
opened, so no write needs to complete it. With `SKIP LOCKED` that would claim every row, so such a cursor still runs to its end at once.

**Cost.** A cached query with a fallible output keeps its logical plan. A row limit on it ends the batch's round.

**Tests.** `tests/cluster/statements/unfetched.sql`, `row_limit_computes_only_the_fetched_rows` in `test_protocol.py`, `test_k18_cursor_*` and `test_k12_write_*`.
`cursor_with_skip_locked` in `tests/regression/test_open_sql_differences.py` shows the remainder, and is expected to fail.
