# BUG-57: the chunks of a COPY were separate statements

Found by an independent tester (a model).

**How it showed.** Above 2 MiB, a row whose parent came later got 23503, an AFTER trigger counted part of the rows, and
`statement_timestamp()` varied. COPY TO and COPY FROM also lost a leading U+FEFF.

**Cause.** Each chunk began and completed a statement. The reader drops a byte order mark, and the writer did not escape one.

**Fix.** The chunks share one statement's time. A table with an AFTER INSERT trigger or a reference to itself gets all rows in one chunk.
COPY FROM keeps a leading U+FEFF, as PostgreSQL does, if the first column is a string or an enum with such a label. For any other type
it would be an error, so it is still dropped there: more programs that send a byte order mark keep working. COPY TO escapes or quotes
it, because `interlock import` drops a file's.

**Alternatives and failed attempts.** Deferring only the foreign key checks would leave the triggers wrong. The first version held the rows for any
trigger, so a large COPY into a table with an UPDATE trigger got 53200.

**Cost.** Such a COPY holds its rows in memory, and gets 53200 beyond the cursors' budget. 500,000 narrow rows and 40,000 rows of 1 KB
took the same time as before (one run each).

**Tests**. `test_copy_statement.py`, `test_copy_chunks.py`, and the tests of COPY in `test_session_semantics.py`.

An independent tester (a model) found that a `bytea` column still lost it. It is kept there too.
