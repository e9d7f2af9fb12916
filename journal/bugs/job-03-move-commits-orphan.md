# JOB-3, JOB-7: `--move-to` committed an orphan, or failed on a large key

An independent tester (a model) retired a site whose row had NULL in a former site column, which stays in the row key. Its parent moved, it stayed, and the command never ended.
A `bigint` parent key beyond the range of its `integer` child canceled the removal.

`RowMover` dropped each key with a NULL, which is right only for foreign keys, and compared columns with untyped strings. It now keeps keys as lists of literals, matches NULL with `IS NULL`,
and leaves integers unquoted. A batch also fails unless it has moved every row that it found, since it does not enforce the binding keys.

The check of foreign keys after a recovery had the same mistake: its pages skipped rows with such a NULL. It now takes its bounds from the stored keys, as other jobs do.
Neither costs a round trip. The tests are `test_rows_with_null_in_a_former_site_column_move_together`, `test_keys_of_each_type_move` and `test_orphan_with_null_in_a_former_site_column_is_reported`.
