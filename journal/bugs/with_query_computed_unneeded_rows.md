# Below `LIMIT`, a `WITH` query called `nextval()` for unneeded rows (K-12)

**Found by** an independent tester (a model), as the remainder of [BUG-190](bug-190-rounds-below-limit.md).

**How it showed.** With a scalar subquery that passed one row in five, `LIMIT 40` made 300 calls. PostgreSQL makes 200.

**Cause.** The subquery's read-ahead took chunks of the `WITH` query's rows, whose side effects had then happened.

**Fix.** If the subquery does not use the volatile columns, the `WITH` query is inlined, and the read-ahead takes the rows before their projection (`probe_before_side_effects()`).
The calls are exact, and the rounds stay logarithmic. A query without `MATERIALIZED`, which took a round for each row, gains the same.

**Not fixed.** If the subquery uses the call's result, each exact step needs the previous one's answer, which is a round for each row: BUG-190 itself. For a join, `EXISTS` or `IN`, PostgreSQL's own count depends on its plan.
At cluster version 4, which lasts only during an upgrade from 0.3.1, a cursor still runs a set-returning function whole, because those sites ignore statement numbers.

**Cost.** Such a query can read rows that it does not need, as other read-ahead does.

**Tests.** `test_limit_ends_side_effects` and `test_round_count_is_independent_of_row_count`.
