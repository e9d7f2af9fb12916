# BUG-90: serial columns of release 0.2.0 repeated values

Found by an independent tester (a model).

## Symptom

After `SET` or `RESET (site_column)`, every new id was a duplicate. Also, `booking (item_id)` and `booking_item (id)` had one sequence
name, so `setval()` moved the wrong one.

## Cause

Such a column has no sequence row. Its layout was derived from the table's current placement, and its name was not checked for conflicts.

## Fix

A change of placement first stores the sequences. Conflicting names get a number, in the order of their ids, so that every node agrees. There is no cost.

## Tests

`test_implicit_sequence_keeps_its_layout_when_its_table_is_partitioned` in tests/cluster/upgrades/test_stored_releases.py;
`ImplicitSequencesHaveUniqueNames` in tests/unit/sql_site/catalog_test.cc.
