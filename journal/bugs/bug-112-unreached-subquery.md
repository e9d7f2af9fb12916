# BUG-112: a subquery failed although no row reached it

**Found by** a developer (a model), in [comparisons with PostgreSQL](../wrong_answers.md). It is part of BUG-60. The fix comes from [the unreleased work](../unreleased_work.md).

**How it showed.** An upsert without a conflict got the error of a subquery in `DO UPDATE`. So did an UPDATE of no row, if its subquery divided by zero or overflowed at a site.

**Cause.** An uncorrelated subquery runs in advance, to share a round. A site's error ended the attempt, and an upsert had no second plan.

**Fix.** A site returns the error of a value as the result of such a read. An upsert's second plan passes the error as a parameter, and its site raises it when it reaches that expression.
Both need cluster version 4. A savepoint for each such subquery was rejected, because it ends the round of the batch's earlier statements.

**Cost.** Two fields of the peer protocol.

**Tests.** `tests/cluster/sql/statements/unreached.sql`, and `test_k18_upsert_without_conflict_skips_subquery`.
