# A set-returning SQL function in a select list ran to its end

**How it showed.** `SELECT list_numbers()` with a row limit of 1 called `nextval()` for every row of the function. `LIMIT` and `FETCH` did the same, a function that writes for each row
wrote them all, and the error of a later row was raised.

**Cause.** Every set-returning call with side effects was materialized. PostgreSQL does that in `FROM`, for PL/pgSQL, and if the last statement is a write. Otherwise it suspends the last statement after each row.

**Fix.** `is_incremental_call()` names that case. Its last statement gets the caller's row bound, and is suspended.

- A suspended statement of a `VOLATILE` function must not see its caller's later writes, nor those beside a cursor. So its scans get a [statement number](../statement_numbers.md), which in a cursor also applies to the session's later writes.
- A number for every such call was rejected: each run would have another one, so the results of read-ahead could not be reused, and `SELECT list(id) FROM t` would take a round for each row.
  A function without side effects is still materialized where a write can follow, and its error waits behind its rows. That cannot be told from suspending it.

Several sets of one select list were numbered and joined, so each ran to its end in turn. If one is a routine, they now advance together on coroutines (`logical::Zip`).
Built-in sets keep the join, which can run at a site.

A PL/pgSQL loop or cursor had the same fault if its query wrote through a function. It is now suspended too, and prefetches as PostgreSQL does.

**Open.** At cluster version 4 a `VOLATILE` function in a cursor is still materialized.

**Tests.** `set_returning_call_*` in `tests/cluster/sql/test_cursor_evaluation.py`, with PostgreSQL as the control, and `test_row_limit_skips_later_rows`.
