# BUG-190: a WITH query with side effects took a round for each row below LIMIT

**Found by** an independent tester (a model), as a regression of the fix of [BUG-45](bug-45-repeated-sources.md).

**How it showed.** A join of 300 numbered rows with a remote table got 40001 below `LIMIT 1000`. Correlated subqueries had the same cause.

**Cause.** To compute no unneeded row, the join looked up one row at a time, and subqueries did not read ahead.

**Fix.** `ChunkSizer` takes as many rows as the LIMIT still needs. After 8 chunks, each further one quadruples the rows read.

**Open.** If a join or condition rejects or multiplies rows, the last chunk can exceed the need, and its side effects happen. Only a round for each row avoids that, which is this bug.

**Tests.** `tests/regression/test_with_query_rounds.py`. One case of `test_limit_ends_side_effects` shows the remainder, and is expected to fail.
