# BUG-34: a view over a table function returned the wrong column, or crashed the node

Found by an independent tester (a model). After `ADD COLUMN`, a view above `SELECT * FROM f()` returned the new column's
values. After `DROP COLUMN` or `CREATE OR REPLACE FUNCTION`, reading it ended the node.

## Cause

Only the columns of tables and views were recorded, so `*` expanded again. A replacement could change a function's
results. Positions were used without a bounds check.

## Fix

The rows of a function that returns a relation's type are bound as that relation is
(`BindContext::list_result_columns()`). `check_replacement()` has PostgreSQL's rules. `bind_view()` always returns the
view's stored columns: for a view that 0.3.0 let drift it finds them by name, or fails with 42703.

## Cost

Schema changes that PostgreSQL refuses get 2BP01, 0A000 or 42P13.

## Tests

`tests/cluster/routines/test_stored_definitions.py`, `test_upgraded_routines.py`, and
`tests/cluster/sql/statements/stored_names.sql`.
