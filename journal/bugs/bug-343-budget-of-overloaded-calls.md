# BUG-343: flat statements got 54001 beside a routine named as in `pg_catalog`

**Found by** an independent tester (a model). The fix of BUG-234 caused it.

**How it showed.** An `INSERT` of 600 rows with `round(1.555, 2)` failed once a routine `round(float8, int)` existed. So did 10 nested calls.

**Cause.** An argument is bound once more to find its type, which doubled the work at each level of nesting. To bound that, each argument counted as one of a statement's 1,000 subqueries.

**Fix.** The types are kept while the outermost call is bound, so the work is quadratic in the depth. It counts toward the limit of 1,000,000 copied nodes.

**Tests.** `test_many_calls_beside_catalog_function` in `tests/cluster/access/test_captured_calls.py`.
