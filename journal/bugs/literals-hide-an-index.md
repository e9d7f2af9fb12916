# A simple query did not use the index that EXPLAIN showed

**Found by** an independent tester (a model).

**How it showed.** `WHERE labels ->> 'barcode' = 'B7'` scanned the table beside an index on `(labels ->> 'barcode')`. So did the condition of a partial index.

**Cause.** The literals of a simple query become parameters, so that its plan is cached. `labels ->> $1` matches no index. `EXPLAIN` kept its literals, and so showed another plan.

**Fix.** A plan lists the parameters that would make it match an index, with their values. If a query has such a value, it runs with that literal in its text, which is
cached too. `EXPLAIN` takes the same path as its statement.

**Rejected without a trial.** Planning the original text whenever the table has such an index costs a parse and a plan for each query. Keeping a literal whatever its value
would plan `id > n` once for each `n`, beside an index with `WHERE id > 1000`.

**Test.** `tests/cluster/sql/test_index_constants.py`.
