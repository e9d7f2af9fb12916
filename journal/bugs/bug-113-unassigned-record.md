# BUG-113: PL/pgSQL read unassigned records, and missed a row count

**Found by** a developer (a model), in [comparisons with PostgreSQL](../wrong_answers.md). It is part of BUG-60. The fix comes from [the unreleased work](../unreleased_work.md).

**How it showed.** A field of a record that no statement had assigned was NULL instead of 55000. `ROW_COUNT` was unchanged after `x := (SELECT ...)`.

**Cause.** Only a record that no path assigns was refused, and only statements set the count.

**Fix.** A record's flag is NULL until it is assigned. A statement checks it if some path skips the assignment. An expression with a subquery sets the count.

**Cost.** None.

**Tests.** `tests/cluster/sql/statements/plpgsql_state.sql`, and `test_k11_*`.
