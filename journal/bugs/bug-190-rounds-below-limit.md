# BUG-190: a WITH query with side effects took a round for each row below LIMIT

**Found by** an independent tester (a model), as a regression of the fix of [BUG-45](bug-45-repeated-sources.md).

**How it showed.** A join of 300 numbered rows with a remote table got 40001 below `LIMIT 1000`. Correlated subqueries had the same cause.

**Cause.** To compute no unneeded row, the join looked up one row at a time, and subqueries did not read ahead.

**Fix.** `ChunkSizer` takes as many rows as the LIMIT still needs. After 8 chunks, each further one quadruples the rows read.

A subquery in a condition did not know the LIMIT, and so overshot it even if every row passed. Its read-ahead now counts the rows that pass (`place_limited_filter()`).

**Joins.** PostgreSQL does not specify the count there. Its manual says of a `LIMIT` that ends a `WITH` query early (section 7.8): "it usually won't work if you make the outer query sort the
recursive query's results or join them to some other table, because in such cases the outer query will usually try to fetch all of the WITH query's output anyway."
For one query with `LIMIT 40`, PostgreSQL 15 makes 40 calls with a nested loop and 300 with a merge join (`test_postgresql_side_effects_below_limit_depend_on_plan`).

**A documented difference.** If a condition with a subquery rejects so many rows that 7 chunks do not fill the LIMIT, the last chunk can exceed the need, and its side effects happen. PostgreSQL stops exactly for a scalar subquery.
A round for each row would too, which is this bug. Probing the rows before their side effects are computed would avoid both, unless the subquery uses their values. That was [built later](with_query_computed_unneeded_rows.md).

**Tests.** `tests/cluster/sql/test_with_query_rounds.py`. `test_selective_condition_below_limit_skips_no_row` asserts the documented behaviour.
