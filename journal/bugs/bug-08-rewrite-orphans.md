# BUG-08: a rewrite discarded a deferred check

Found by an independent tester (a model).

## Symptom

`BEGIN; INSERT` of an orphan under a deferred NOT VALID key; `ALTER ... TYPE bigint USING parent + 1; COMMIT` succeeded.
`DROP CONSTRAINT` also discarded the check. PostgreSQL gives 55006.

## Cause

A deferred check holds key values, and the rewrite converted the rows but not those values.

## Fix

Every catalog change first runs the deferred checks of the keys that it removes, and gives 55006 if one fails. A rewrite gives a
converted key a new id, so it counts as removed, and its old checks return with `ROLLBACK TO`.

Refusing whenever a check exists, as PostgreSQL does, would be wrong here: a check is kept after it has passed, so
`SET CONSTRAINTS ... IMMEDIATE; ALTER TABLE` would fail. A statement whose pending checks all pass is therefore accepted.

## Cost

One round of lookups, in a transaction with such checks.

## Tests

`test_rewrite_keeps_pending_deferred_check` in tests/cluster/integrity/test_stored_rows.py; the `pending_check` cases of test_type_changes.py.
