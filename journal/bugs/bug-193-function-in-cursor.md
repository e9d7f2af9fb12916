# BUG-193: a cursor's VOLATILE function misses writes between fetches

**Found by** an independent tester (a model). Release 0.3.0 has it too.

**How it showed.** A function that counts a table's rows returned the old count after an INSERT.

**Cause.** A write first completes the reads of each open cursor ([BUG-119](bug-119-unfetched-rows.md)), including those of its functions.

**Fix.** The reads of a VOLATILE routine no longer count as the query's. Its calls in outputs and conditions run above the cursor's buffer, for the rows that are fetched (`sql/plan/lazy_pipeline.h`).
A cursor that reads only in such routines does not start before its first fetch. A write or `ROLLBACK TO` discards their cached results.

A round for each remote call would make a large fetch reach the deadline. So the buffer reads ahead, discards that after a write, and starts again with chunks of 1, 4, 16 and more rows.
A stale plan can be replaced only while the cursor opens. So a portal computes its first rows then, and `DECLARE` checks the versions of all its tables.

**Left open in 0.3.1.** A write still completes a call below a join, sort, grouping or set operation, in a subquery that reads a table itself, or in an expression that does. A call without a column among its arguments runs once in a
condition: testing it for each row would make `WHERE id = f()` read the whole table for any client that sets a row limit, as asyncpg's `fetchrow()` does. It also completes a call that is an argument of a `STABLE` function, a set-returning call beside such a function, and a call beside a subquery or `STABLE` function of a computed column: the query's own reads must precede the write, and they lie above the call or its input. No fix of these was tried. `RENAME` completes all calls, whose plans it makes stale.

**Cost.** A write makes a cursor with such a condition keep all the rows that it has yet to test, also below `LIMIT`. A row limit on such a query ends the batch's round.

**Tests.** `tests/cluster/sql/test_cursor_evaluation.py`. Its `OPEN_CASES` show the remainder, and were expected to fail in 0.3.1.

**Closed since** by [statement numbers](../statement_numbers.md), which removed the buffer.
