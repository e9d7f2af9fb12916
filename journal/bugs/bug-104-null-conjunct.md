# BUG-104: a NULL conjunct did not guard the next one

**Found by** a generator of queries, during [the unreleased work](../unreleased_work.md).

**How it showed.** `WHERE kind = 'number' AND value::integer > 0` got 22P02 for a row whose `kind` was NULL.

**Cause.** A site evaluated its filter as one `AND`, which continues after NULL. PostgreSQL rejects the row at the first conjunct that is not true.

**Fix.** `evaluate_condition()` does the same. `CASE` keeps the three-valued evaluation, as in PostgreSQL.

An independent tester (a model) found the same mistake in a partial index's predicate and a trigger's `WHEN`. They, and the query that fills a partial global key, stop there too.

**Cost.** None.

**Tests.** `tests/cluster/sql/test_null_conjuncts.py`, and `test_null_conjunct_*` in `test_conditional_evaluation.py`.
