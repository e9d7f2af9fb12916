# BUG-41: A BEFORE trigger or volatile function missed its statement's earlier rows

**Found by** an independent tester (a model).

**How it showed.** An INSERT of three rows passed a trigger's limit of two. The writes that did run row by row checked foreign keys after
each row (part of BUG-58), and missed 21000.

**Cause.** The rewrite made a lateral join of single-row statements, and only for a few forms.

**Fix.** `WriteMode` makes the write operators submit each row as their input produces it, within one statement. That covers triggers,
conditions, joins, lateral calls, UNION ALL and a WITH query that feeds the write. A WITH query that cannot be inlined, because it has several references or writes, runs as a coroutine
(`Execution::Coroutine`) if a routine could tell the difference. Each reference resumes it for one row, and the end of the statement completes a
write. `InterleavingFinder` selects only the writes whose rows reach such a call without passing a sort or an aggregate: otherwise
`SELECT count(*), f() FROM moved` would take a round for each row.

**Failed attempt.** At first the main write tested for the WITH query's rows only in its input, before the coroutine had written them, and gave a false 27000.
A row-by-row write now tests again when it stores a row.

**Cost.** The rounds of the function's reads for each row. `WHERE id = f()` scans the table if `f` is VOLATILE and reads it; its result is
cached until the next write.

With a BEFORE trigger that counts rows by an index, in one run each on a busy machine with a round trip of 10 ms:

| Statement | 0.3.0, with wrong counts | Fixed |
|---|---|---|
| INSERT of 10,000 local rows | 0.53 s | 1.8 s |
| INSERT of 200 remote rows | 0.04 s | 2.3 s |
| UPDATE of 200 remote rows | 0.08 s | 4.4 s |
| The same on a mirrored table | 0.03 s | 0.04 s |

**Tests.** `tests/cluster/integrity/test_stored_rows.py` and `tests/cluster/sql/statements/row_by_row.sql`.
`function_after_writing_with` and `error_in_suspended_query` in `tests/cluster/sql/test_evaluation_order.py` cover the coroutines.
