# BUG-111: a long VALUES list exceeded the limit on calls

**Found by** a developer (a model), during [the unreleased work](../unreleased_work.md).

**How it showed.** An INSERT of 1,200 rows got 54001 if a default called a session function, as `10 * nextval('s')` or `current_user` does.

**Cause.** Each row bound the default again, and each call counted toward the statement's limit of 1,000.

**Fix.** The rows share one bound default, which is still evaluated for each.

**Cost.** None.

**Tests.** `test_defaults_of_many_rows_are_each_evaluated` in `tests/cluster/sql/test_sql_statements.py`.
