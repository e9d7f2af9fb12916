# BUG-83: the repair after a forced recovery deleted a site's rows of a rewritten table

Found by an independent tester (a model).

## Symptom

A site lost the transaction of `ALTER COLUMN TYPE`. After the repair it had 0 of its 20 rows, all of which its disk had held.

## Cause

The repair dropped every key space that the newest catalog lacks, so it took a rewrite for a TRUNCATE.

## Fix

A table records the conversions of its last 8 rewrites. The repair keeps the site's old rows as a table, composes the lost conversions,
and copies the rows in the transaction that repairs the catalogs. A replicated table is copied from another site.

If the copy fails, as for a row whose deletion was lost too, the next attempt leaves that table in the catalog and logs its name. Doing only
that was the simpler option, but every read of the table would then miss rows until an operator acted.

Rows that the lost rewrite moved to this site existed only on the lost disks. A rewrite that 0.3.0 ran cannot be told from a TRUNCATE.

## Cost

The descriptor of a rewritten table is larger. The copy runs on the main thread of a leader.

## Tests

`test_repair_of_table_rewrite_keeps_earlier_rows` and `test_repair_repeats_every_kind_of_lost_rewrite` in tests/regression/test_forced_recovery_repair.py.
