# BUG-208: the repair deleted rows that a lost migration had copied

**Found by** an independent tester (a model).

**How it showed.** Site 2 lost `INSERT INTO wagons_new TABLE wagons; DROP TABLE wagons`. The repair repeated only the `DROP`, so no table had the site's 20 rows. `TRUNCATE` and `DROP COLUMN` lost data alike.

**Cause.** The repair dropped every key space that the newest catalog lacks, although it cannot repeat the writes that preceded the drop.

**Fix.** It discards no rows. A table `recovered_*` takes over the key space of a dropped or truncated table that has rows at the site. For a dropped column it gets a copy of the rows, or their old key space if the table was also rewritten.
The recovered tables of several sites can share a key space, and dropping one emptied the others, so a schema change now keeps a key space that another table has.

**Cost.** The repair cannot tell whether the data was copied, so the operator must drop the tables that are not needed. A lost `DROP COLUMN` copies the site's rows before it serves.

**Tests.** `tests/cluster/recovery/test_forced_recovery_drops.py`.
