# JOB-4: a partitioned statement changed a row twice if its trigger gave the row a later key

**Found by** an independent tester (a model).

**Cause.** Only the statement's own assignments were compared with the key.

**Fix.** `KeyWriteChecker` visits every write of the plan, and follows the actions of foreign keys. If one may insert into the visited table or assign its key, the statement gets 0A000 before its job starts.
Expiry is exempt, because it names its rows.

**Cost.** Such a statement is refused even if the write never runs.

**Test.** `test_partitioned_writes.py`.
