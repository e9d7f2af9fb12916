# BUG-312: a DO block that reached no schema change was not serializable

**Found by** an independent tester (a model). 0.3.0 has it too.

**How it showed.** The block found no table `saved` and inserted a row. A concurrent `CREATE TABLE saved AS TABLE t` lacked that row, and both committed.

**Cause.** A schema change reads `pg_catalog` without a lock, and relies on the version check of its change. This block made none.

**Fix.** A block that has looked at the catalog and holds no schema lock reads the catalog's version in its transaction when it ends. If that differs from the version of its plans, it is repeated under the schema lock. So is a block whose conditions saw another catalog than its plans, when it takes the lock or fails.

**Rejected without a trial.** A shared lock at the first read makes two concurrent blocks deadlock on the upgrade. The schema lock for every block makes one that changes nothing need site 1.

**Cost.** One round at the home site for such a block.

**Test.** `tests/cluster/schema/test_schema_blocks.py`, `test_block_that_reaches_no_change_is_serializable`.
