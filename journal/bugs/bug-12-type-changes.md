# BUG-12: `ALTER COLUMN TYPE` corrupted indexes and checks

Found by an independent tester (a model).

## Symptom

After a widening, reads missed rows and unique indexes accepted duplicates. A CHECK changed its meaning with the time zone or a renamed
enum label, and failed if its table was renamed. A rewrite gave an added column the statement's last default.

Also part of BUG-58: a rewrite enforced a NOT VALID check, `USING` did not see a column that the statement drops, and a domain's NOT NULL
outlived the type change.

## Cause

The user's text was bound again in the new session, and no row was looked at.

## Fix

- As in PostgreSQL, the bound expression is printed and bound again, after all type changes of the statement.
- Unless the two expressions provably agree, the index is rebuilt or the check is validated. Always rebuilding was rejected: widening
  a `varchar` under `lower(email)` would then be limited to tables that fit a transaction.
- The printed form has explicit casts, which a query's expression lacks. `are_equal_expressions()` ignores that difference, so the index
  stays an arbiter of `ON CONFLICT`. A restored dump had the same problem.
- The copy uses each added column as it was added, and suspends NOT VALID checks.
- From cluster version 4, a column records that only its domain makes it NOT NULL. An older column keeps NOT NULL, since it may have been declared.

## Cost

Widening an integer under an expression such as `a + b > 0` scans the table. As in PostgreSQL, `CHECK (state IN ('a'))` on a `text`
column must be dropped before the column becomes an enum.

## Tests

The tests of type changes and rewrites in tests/cluster/integrity/test_stored_rows.py; test_type_changes.py.

## More of the kind

Found while reading the code, and shown by test_type_changes.py:

- `WHEN (OLD.* IS DISTINCT FROM NEW.*)` kept the columns of its creation, so the trigger missed updates of later ones. Each edit now binds the
  operations on whole rows again. A trigger that 0.3.0 left outdated must be created again.
- `to_jsonb(NEW)` in `WHEN` read the old row.
- `DROP TYPE` ignored expressions that use the enum, and `DROP CONSTRAINT` ignored a view that groups by the key.

A second independent tester (a model) found that a quoted default stayed rounded after a widening, and that a `BEGIN ATOMIC` body did not follow
the renaming of the key that its `ON CONFLICT` names. The same file tests both.
