# BUG-240: `SET (a, b) = (SELECT ...)` mixed two source rows

**Found by** an independent tester (a model).

**How it showed.** With `FOR UPDATE SKIP LOCKED` and concurrent claimers, 21% of the updates stored `a` of one row and `b` of another.
`clock_timestamp()` had the same effect without concurrency.

**Cause.** Each column had its own copy of the subquery. A refusal of volatile subqueries missed those two forms.

**Fix.** The subquery is bound once and returns all its fields in one value, an array of mixed types, from which each assignment takes its
field. A correlated one is computed once for each input row. The refusal is gone, so volatile subqueries work too.

**Options rejected.** A longer list of refused forms would miss the next one, such as `LIMIT` without `ORDER BY`. A `WITH` query would keep
the statement from running at its site. New functions for rows would not exist at the sites of an earlier release.

**Tests.** `tests/cluster/sql/test_multiple_column_assignment.py`.
