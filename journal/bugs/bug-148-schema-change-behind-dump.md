# BUG-148: a schema change that waits for a dump blocks other work

**Found by** an independent tester (a model).

**How it showed.** `ALTER TABLE` waited for the lock of a `pg_dump`. Meanwhile 4 of 4 updates of that table got 40P01, as did an unrelated `CREATE TABLE`.
A new connection's first statement on another table took 0.6 s.

**Cause.** The dump held a shared lock on the table's version. The change queued for it with priority, so the table's statements queued behind the change, which
already held the catalog's lock. Before the fix of [BUG-48](bug-48-explicit-locks.md), a dump held no lock.

**Fix.** A read-only transaction holds a table lease instead (`src/sql/session/table_leases.h`). A schema change polls the leases of its tables, without locks, until there are none.
Its own round then locks their rows, and fails with `stale_catalog` if a lease has appeared, which repeats the statement.

**Cost.** A transaction's first change of an existing table takes one more round trip. New leases [wait behind it](bug-232-schema-change-among-leases.md).
A transaction that already holds locks keeps them during its wait, which is then at most 2 s by default.

**Tests.** `test_schema_change_behind_a_dump_blocks_nobody` in `tests/cluster/locks/test_weak_table_locks.py`.
