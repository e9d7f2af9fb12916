# BUG-355: a user without privileges aborted a superuser's transactions

**Found by** an independent tester (a model). The fix of [BUG-146](bug-146-open-alter-user.md) caused it; no release has it.

**How it showed.** A user committed `ALTER DEFAULT PRIVILEGES`, and then sent `DROP OWNED BY` its own name. After 2 s, a superuser's writing transaction that had read `pg_catalog` got 40001.
Left open, the two statements also gave a superuser's `CREATE TABLE` 40P01.

**Cause.** `choose_precedence()` gave `DROP OWNED` the precedence of a schema change, although any user can make it write the catalog.

**Fix.** It has the lowest precedence unless a superuser sends it.

**Cost.** An owner's `DROP OWNED` gets 40P01 behind an open writer that has read `pg_catalog`, and another change can abort it.

**Tests.** `test_user_without_privileges_aborts_nobody` in `tests/cluster/schema/test_catalog_lock_queue.py`, and `test_change_aborts_the_holder` in `test_catalog_preemption.py`.
