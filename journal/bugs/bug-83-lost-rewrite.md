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

Rows that the lost rewrite moved to this site existed only on the lost disks.

All conversions shared one transaction, so several tables could exceed its 64 MiB. One that does not fit now gets a transaction of its own afterwards, which it fits because the lost
rewrite did. A replicated table gets several. The site admits no transaction meanwhile. If its leader fails between them, a rewritten table's rows stay in `recovered_*`.

A rewrite by 0.3.0 cannot be repeated. `ALTER x TYPE int USING x + 1`, the same with `x + 2`, and `TRUNCATE` all leave a descriptor that differs only in random key spaces, and the statement's
text is not logged. The repair used to drop the rows. It now keeps them in `recovered_*`, unless a marker shows a `TRUNCATE` of cluster version 4.
Reads of the table lack those rows meanwhile. Refusing the table was considered: it would also refuse the `INSERT` that brings them back, and every table whose `TRUNCATE` by 0.3.0 was lost.

## Cost

The descriptor of a rewritten table is larger. The copy runs on the main thread of a leader.

## Tests

`test_repair_of_table_rewrite_keeps_earlier_rows` and `test_repair_repeats_every_kind_of_lost_rewrite` in tests/cluster/recovery/test_forced_recovery_repair.py.
`test_repair_exceeds_the_size_of_a_transaction` and `test_rows_survive_the_loss_of_a_rewrite_by_an_earlier_release` in test_forced_recovery_rows.py.
