# BUG-84: a repaired global key lacked the recovered site's entries

Found by an independent tester (a model).

## Symptom

After a site lost `ADD UNIQUE (code)`, lookups missed 20 of 40 rows, and duplicates of them were accepted.

## Cause

The repair rebuilt only the local index, and not the entry table.

## Fix

The repair's transaction empties and fills every entry table that a site lacks.

Entries of an older key that lost row writes had put at the site are not restored: they are part of those lost transactions. Refilling every
key would lock all such tables, and exceed a transaction's limits for large ones. Dropping and creating the key restores them.

## Cost

The repair blocks the table for as long as the lost statement did.

## Tests

`test_repaired_global_key_has_all_rows` in tests/regression/test_forced_recovery_repair.py.
`test_global_key_covers_rows_that_survive_at_another_site` in test_forced_recovery_remainders.py shows the remainder, and is expected to fail: 20 of 40 duplicates are accepted.
