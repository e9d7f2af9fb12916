# BUG-220: a slowly bound schema change gets 40001 beside other schema changes

**Found by** an independent tester (a model). It is open.

**How it showed.** `CREATE VIEW` and `CREATE TABLE AS` over large views got 40001, while another session truncated an unrelated table every 100 ms.

**Cause.** A schema change binds without a lock, and is repeated five times if the catalog has changed meanwhile.

**Test.** `test_slow_schema_change_ends_beside_unrelated_schema_changes` in `tests/regression/test_long_planning.py`.
