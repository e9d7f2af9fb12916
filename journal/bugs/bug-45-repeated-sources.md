# BUG-45: uncorrelated sources ran for each outer row, and recursion was computed whole

**Found by** an independent tester (a model).

**How it showed.** A writing function in a WITH query or in FROM, inside a correlated subquery, ran for each outer row. A cyclic recursive query that a subquery read under EXISTS never ended.

**Cause.** `With` and `Call` start again whenever the query around them does. A WITH query that is not inlined was stored whole before its first reader got a row.

**Fix.** `hoist_invariant_sources()` moves a volatile source that uses no outer row out of correlated subqueries, lateral queries and recursive terms, to a lazy `With` at the top of its statement.
A reader that may stop early computes 16 rows of a recursive WITH query, and runs it again for 8 times as many when it needs more. Known rows are matched by value, so the order of a later run does not matter.

**Options rejected.** Inlining the recursive query into its subquery covers only one uncorrelated reader. Suspending it needs a second fiber, because operators push their rows.

**Cost.** A recursive query with more than 16 rows that EXISTS or LIMIT reads to its end does up to about twice its work and rounds.

**Later fixes.** A recursive query that cannot be repeated, and any WITH query with side effects, now runs on that second fiber (BUG-41) for a reader that may stop early.
A built-in function in FROM with volatile arguments is bound as a WITH query, and a volatile WITH query in a correlated subquery is not inlined, so both are hoisted.

**Not fixed.** A repeatable recursive query is still computed whole once 8 MiB of it are needed. So is one that cannot be repeated and reads tables, in a
correlated subquery whose reads are probed.

**Tests.** The `volatile_*` cases of `tests/cluster/sql/test_evaluation_order.py`, `tests/cluster/sql/test_correlated_subqueries.py`, `tests/cluster/sql/statements/repeated_source.sql`.
