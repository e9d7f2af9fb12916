# BUG-44: A validating trigger accepted every row, and one on a generated column did not fire

**Found by** an independent tester (a model).

**How it showed.** `parsed := NEW.body::jsonb; RETURN NEW` never failed. `UPDATE OF total` did not fire when the input of `total` changed.

**Cause.** Inlining kept only the expressions of the returned row. `UPDATE OF` was compared only with the assigned columns.

**Fix.** One column of the inlined row also evaluates each assignment and argument that may fail and that the row may not evaluate. Not
inlining was rejected, because an upsert would then refuse the trigger. A generated column counts as updated if an input is, or if the table
has a BEFORE UPDATE trigger, as in PostgreSQL.

**Cost.** Some expressions are evaluated twice.

**Tests.** `tests/cluster/routines/test_plpgsql_records.py`, `tests/cluster/sql/test_statement_visibility.py`,
`tests/cluster/sql/statements/inlined_trigger.sql` and `tests/cluster/sql/statements/row_by_row.sql`.
