# BUG-95: after an upgrade, a view of a system table returned other columns

Found by an independent tester (a model). A view of `SELECT * FROM pg_class`, created by e16a5e8, showed other values under
its old column names. A user's table `pg_locks` was hidden by the new system view, even in a `BEGIN ATOMIC` body.

`*` was expanded again over the wider table, and the view's names were applied by position. `select_view_columns()` finds
the view's columns by name. One that the system table has lost is left out, and a reference to it gets 42703; failing the
whole view was tried first, and broke every such view of `pg_class`. A view that renames its columns and has changed its width fails with 42703, and must be created
again. A relation that stored bindings record takes precedence over a system view.

The fix has no cost. `tests/cluster/upgrades/test_upgraded_routines.py` shows both cases on data that e16a5e8 wrote.
