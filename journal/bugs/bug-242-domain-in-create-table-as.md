# BUG-242: `CREATE TABLE AS` dropped a column's domain

**Found by** an independent tester (a model).

**How it showed.** The copy accepted -1 and NULL, and had no default.

**Cause.** An expression has only its base type.

**Fix.** `trace_column_origins()` follows each output through the plan by PostgreSQL's rules: subqueries, views, `WITH`, grouping, and set
operations, `CASE` or `COALESCE` whose inputs all have the domain. A cast gives the domain that it names, or none.

A key of grouping sets keeps its domain, and so does a function's result whose domain has only a default. A routine of an earlier release needs `CREATE OR REPLACE` for that.

PostgreSQL stores an outer join's NULL in a `NOT NULL` domain, and refuses later ones. So such a column is nullable, and each `INSERT`, `UPDATE` and `COPY` checks a value
that does not already have the domain. A constraint was rejected: it would refuse an update of another column of such a row.

**Cost.** An increment of such a column takes no reservation.

**Tests.** `tests/cluster/sql/test_column_origins.py`.

An independent tester (a model) then found two false errors, which are fixed: 23502 for a copy of a table that an outer join had filled, and 23514 for the default of `lag()`.
