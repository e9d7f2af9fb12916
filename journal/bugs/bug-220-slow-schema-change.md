# BUG-220: a slowly bound schema change gets 40001 beside other schema changes

**Found by** an independent tester (a model). Release 0.3.0 has it if the sessions use different threads. Since the fix of [BUG-67](bug-67-unbounded-planning.md), one thread had it too.

**How it showed.** `CREATE VIEW` and `CREATE TABLE AS` over large views got 40001, while another session truncated an unrelated table every 100 ms.

**Cause.** A schema change binds without a lock, and is repeated five times if the catalog has changed meanwhile.

**Fix.** From the third attempt, `CREATE VIEW`, `CREATE TABLE AS` and the creation of a routine lock the catalog's version at every site before they bind.
They then race with other changes only as a quick change does. `DO` blocks and changes of existing tables do not lock first: they may wait for a table lease,
which under that lock would bring back [BUG-148](bug-148-schema-change-behind-dump.md).

**Cost.** Such an attempt takes one more round trip, and other schema changes wait while it binds.

**Replaced** by the schema lock of [BUG-233](bug-233-table-locker-livelock.md), which covers every change.

**Test.** `test_slow_schema_change_ends_beside_unrelated_schema_changes` in `tests/cluster/limits/test_long_planning.py`.
