# BUG-306: a prepared schema change delayed local writes of other tables

**Found by** the simulation's availability probe, at seed 203. The fix of [BUG-13](bug-13-outdated-catalog.md) caused it.

**How it showed.** A write within one healthy site took 3.4 s, while links between sites failed for under a second at a time and a `TRUNCATE` of another table was committing.

**Cause.** The catalog check waits for a prepared change until its decision arrives, or its site counts as unreachable. Such links delay both.

**Fix.** After 1 s the check treats the change as in doubt: it reads the prepared writes, and refuses only the names that they affect. It reads the committed version before and after that,
so that it misses no other change. That needs cluster version 4.

**Failed attempt.** The first version read the cluster version only before the check, so a restarted node's first statement used an unmarked catalog. `test_in_doubt_search_path.py` caught that.

**Tests.** `tests/unit/simulation/prepared_schema_change_test.cc`. Seed 203 also failed without the fix and passed with it, on one commit.

**Since 0.4.0** [the transaction's catalog](../transaction_catalog.md) replaces this fix, and closes what it left open.
