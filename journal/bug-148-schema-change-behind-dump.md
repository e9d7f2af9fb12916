# BUG-148: a schema change that waits for a dump blocks other work

**Found by** an independent tester (a model).

**How it showed.** `ALTER TABLE` waited for the lock of a `pg_dump`. Meanwhile 4 of 4 updates of that table got 40P01, as did an unrelated `CREATE TABLE`.
A new connection's first statement on another table took 0.6 s.

**Cause.** Suspected: the change holds the catalog's lock at every site while it waits. Before the fix of [BUG-48](bug-48-explicit-locks.md), a dump held no lock.

**Open.** No fix was attempted yet.

**Tests.** `test_schema_change_behind_a_dump_does_not_block_other_tables` in `tests/regression/test_open_session_defects.py`, expected to fail.
