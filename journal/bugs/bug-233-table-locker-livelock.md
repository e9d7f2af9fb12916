# BUG-233: transactions that lock whole tables aborted each other without end

**Found by** an independent tester (a model). Release 0.3.0 has it too.

**How it showed.** One client at each of 8 sites repeated `LOCK TABLE`, a `DELETE` without an index, or `ADD COLUMN` on its own table. Together they committed a few times in 40 s, and several never did.

**Cause.** Each takes its home site's lock first, so they form a cycle. Every table locker had the longer timeout, whatever its rank, so all members aborted together.

**Fix.** One that waits for a table locker of higher rank aborts after half of that timeout. In the tester's script, each client then committed 40 to 42 times with `LOCK TABLE` or `DELETE`.
The ordinary timeout was not used, because a locker that only queues behind another would then abort far more often.

**Cost.** A schema change behind an older one that stays open gets 40P01 after 1 s instead of 2 s.

**Schema changes.** After that fix they committed about once a second, and 4 of the 8 clients had no commit in 40 s. A change was planned before it had the catalog's lock, so each commit made all
waiting ones stale. They loaded the catalog again, under a shared lock without priority, and the last winner was ready first.

A change now takes one lock at site 1 before its first write to the catalog, checks the catalog's version, and plans again in the same attempt if it differs. So it keeps its rank and the
transaction's earlier work. That replaces the special case of [BUG-220](bug-220-slow-schema-change.md). The lock is not the catalog's own, so that gateways can load the catalog between two changes.
A retry does not request its remembered locks, which would lock the catalog out of turn. The last step of an online index build and a repair do not queue; they repeat by themselves.

Three things still starved a migration that had read `pg_class` and written. The lock's holder did not yield to it, because it was no table locker at its own site yet. The holder's wait was
extended for an abort that the coordinator refused. And its retry lost its age whenever its table changed, so the coordinator now keeps an aborted change's rank by connection.
Ordinary writers commit between two changes of their table, but a retry's age still starts again with each new definition.

The added round shifted the simulation's random numbers, which showed two tests that passed only with their seed. One needed its client at the leader, because a follower's mirrors go on standby.
In the other, the simulated client took `$$` for a parameter.

**Alternatives.** Locking before any planning would make `CREATE TABLE IF NOT EXISTS` of an existing table need site 1, and block other changes until its transaction ends. Only a `DO` block that is being
repeated does so ([BUG-357](bug-357-schema-block-locks-first.md)). A lock in a separate transaction would hide its deadlocks with table locks from the ranks.

**Cost.** A transaction's first change takes one more round trip, to site 1, and one more check at its own site. It is planned twice after a wait. With the 8 clients, each committed 4 or 5 times in 14 s, without an error.

**Tests.** `TableLockerCycleTest` in `tests/unit/simulation/table_lock_test.cc`, and `tests/cluster/schema/test_concurrent_schema_changes.py`.
