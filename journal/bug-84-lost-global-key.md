# BUG-84: a repaired global key lacked the recovered site's entries

Found by an independent tester (a model).

## Symptom

After a site lost `ADD UNIQUE (code)`, lookups missed 20 of 40 rows, and duplicates of them were accepted.

## Cause

The repair rebuilt only the local index, and not the entry table.

## Fix

The repair's transaction fills every entry table that a site lacks.

Lost row writes also left older keys wrong: a surviving row lacked its entry, or a surviving entry its row. So after each forced recovery the site compares every global key with its
table, and writes only the differences. Emptying and refilling would exceed a transaction's 64 MiB. Until then the site also refuses the transactions of other sites, which could enter a duplicate.

If a third site is down, or the comparison fails, the site serves and tries again, up to 10 times while all sites answer. It then logs the key. Duplicates are possible in that time.
Snapshot reads from other sites are not refused, and can miss such a row until the comparison commits. A lost deletion can bring back a row whose key another row has taken; both stay.

## Cost

The repair blocks the table for as long as the lost statement did. The comparison scans each such table and its entries twice, within one transaction's deadline.
With a million rows at two sites, four clients inserting and a busy machine, the site served 10.6 s after its restart (one run).

## Tests

`test_repaired_global_key_has_all_rows` in tests/regression/test_forced_recovery_repair.py, and the four tests of global keys in test_forced_recovery_rows.py.
`test_global_key_finds_rows_while_a_site_is_missing` there shows the remainder, and is expected to fail.
