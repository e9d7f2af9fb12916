# BUG-314: `EXCEPTION WHEN` lacked most of PostgreSQL's condition names

**Found by** an independent tester (a model). 0.3.0 has it too.

**How it showed.** `WHEN duplicate_schema` got 42704. A `DO` block that changes the schema accepted any name, and never matched an unknown one.

**Cause.** The table had 74 of 245 names, and such a block did not look them up before it ran.

**Fix.** The table has every error name of PostgreSQL 15's `errcodes.txt`, and `resolve_condition()` checks a name for every kind of block. The four names that have two codes stand for one of them.

**Cost.** None.

**Test.** `tests/cluster/schema/test_schema_blocks.py`, `test_condition_names`.
