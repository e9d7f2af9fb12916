# BUG-344: `CREATE TABLE AS` merged a domain's column with its cast

**Found by** an independent tester (a model). The fix of BUG-242 caused it.

**How it showed.** In a copy of `SELECT p::int a, p b ... GROUP BY 1, 2`, `b` accepted 0. Likewise for `lag(p::int)` beside `lag(p)`.

**Cause.** Equality ignores `origin_mark`, so both shared one group key or window call, with the mark of the first.

**Fix.** A group key has no mark, and each use keeps its own. Keys and window calls whose arguments differ in a mark are computed separately.

**Tests.** `test_copy_keeps_domain_beside_cast` in `tests/cluster/sql/test_domain_copies.py`.
