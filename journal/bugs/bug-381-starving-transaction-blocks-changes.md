# BUG-381: a transaction that counted as starving kept all schema changes out

**Found by** an independent tester (a model). The fix of [BUG-331](bug-331-retries-beside-schema-changes.md) caused it; no release has it.

**How it showed.** A user without privileges changed its own password 8 times, and failed a transaction after each. Three of its connections then made a superuser's `CREATE TABLE`, `REVOKE`
and `ALTER USER` fail for over 70 s. In plain use, six clients each met one migration. A long read with the same first statement then gave `CREATE TABLE` 40P01.

**Cause.** After six such failures, `SchemaGuard` shared the schema lock with the precedence of a schema change, and queued with the age of the failures. Any user can cause those failures.

**Fix.** The lock always has the precedence of a user without privileges, and no age. The second level was redundant: after a change has taken the lock away, the coordinator recognizes the next request as an older retry,
and keeps it. A `READ ONLY` long read takes no such lock.

**Failed attempt.** The first version exempted every transaction with a long timeout. An independent tester (a model) showed that such a writer then starved.

**Cost.** None was found: the cases of BUG-331 still commit. A transaction with the same first statement as a starving one can delay a change by 2 to 4 s.

**Tests.** `ChangeCommitsBesideTransactionsThatAlwaysFail` and `LongReadDelaysNoChange` in `tests/unit/simulation/schema_starvation_test.cc`.
