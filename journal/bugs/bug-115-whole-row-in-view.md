# BUG-115: a whole row in a view kept its old columns

**Found by** an independent tester (a model), as part of BUG-60. The fix comes from [the unreleased work](../unreleased_work.md).

**How it showed.** In a view, `to_json(v)` of another view lacked a column that was added later, and so did `t IS NOT NULL` of a table. The latter also kept the table's columns from being dropped.
The row of a function that returns a table of one column was a scalar.

**Cause.** Stored text sees only the columns that it named when it was defined, and a whole row used that list.

**Fix.** A range also keeps its relation's present columns, which every use of a whole row takes.

**Cost.** None.

**Tests.** `tests/cluster/sql/statements/row_type.sql`, and `test_edge_cases.py`.
