# BUG-152: RETURNING saw what the triggers of later rows wrote

**Found by** an independent tester (a model), with `tests/cluster/harness/write_generator.py`.

**How it showed.** A BEFORE trigger inserted missing parents, and a function in RETURNING counted those of all rows for the first row.

**Cause.** A write streamed only if a routine of RETURNING used the written table itself.

**Fix.** It also streams if a routine of RETURNING depends on a write of a routine of its input, or the reverse.

**Cost.** Such a statement writes row by row (BUG-41).

**Tests.** `returning_and_input_alternate` in `tests/cluster/sql/test_statement_own_writes.py`.
