# BUG-05: the site column could become nullable, or get another type

Found by an independent tester (a model).

## Symptom

After `ALTER site DROP NOT NULL`, a row with a NULL site was acknowledged and unreadable. After `ALTER site TYPE numeric`,
an INSERT closed its connection.

## Cause

Only `set_site_column()` tested the column. Every other action could undo that, `ADD GENERATED` and `SET DEFAULT nextval()` too.
`SET (site_column)` also skipped NOT NULL for a former site column.

## Fix

`TableEditor::take_edit()` tests the result of every edit. A table that 0.3.0 left invalid still accepts edits that copy no row.

A rewrite used to discard the unreadable rows. It reads each site's whole key range as a table of its own, so this recovers them:

    ALTER TABLE t ALTER site TYPE integer USING coalesce(site, 1), ALTER site SET NOT NULL;

This was tried on a data directory that 0.3.0 had damaged.

## Cost

None measurable. A rewrite of 600,000 rows on 5 sites 80 to 120 ms apart, half of them at one site, took 1.22, 1.25 and 1.39 s
before, and 1.24, 1.32 and 1.28 s after, in alternating runs.

## Tests

`test_nullable_site_column_loses_no_row` and `test_numeric_site_column_gives_no_internal_error` in
tests/cluster/integrity/test_stored_rows.py; `test_site_column_keeps_its_properties` in test_type_changes.py.
