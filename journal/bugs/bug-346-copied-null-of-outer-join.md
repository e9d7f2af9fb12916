# BUG-346: a copy of an outer join's NULL got 23502

**Found by** an independent tester (a model). The fix of BUG-242 caused it.

**How it showed.** In a `CREATE TABLE AS` copy with a `NOT NULL` domain, `SET c = coalesce(c, c)` failed, and so did a subquery or a record's field as the value.

**Cause.** `SET` recognized only a table's column as a value of the domain, and `VALUES` recognized none.

**Fix.** `SET`, `VALUES` and `INSERT ... SELECT` all ask `OriginTracer`.

**Tests.** `test_null_of_outer_join_can_be_copied` in `tests/cluster/sql/test_domain_copies.py`.
