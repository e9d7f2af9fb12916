# BUG-242: `CREATE TABLE AS` dropped a column's domain

**Found by** an independent tester (a model).

**How it showed.** The copy accepted -1 and NULL, and had no default.

**Cause.** An expression has only its base type.

**Fix.** `trace_column_origins()` follows each output through the plan by PostgreSQL's rules: subqueries, views, `WITH`, grouping, and set
operations, `CASE` or `COALESCE` whose inputs all have the domain. A cast gives the domain that it names, or none.

**Remaining differences.** PostgreSQL stores an outer join's NULL in a `NOT NULL` domain, and refuses later ones. Here a column that may
have such a NULL gets the domain without `NOT NULL`, since the statement would otherwise fail. A key of
grouping sets has its base type, and so has a function's result whose domain has only a default.

**Tests.** `tests/regression/test_column_origins.py`.

An independent tester (a model) then found two false errors, which are fixed: 23502 for a copy of a table that an outer join had filled, and 23514 for the default of `lag()`.
