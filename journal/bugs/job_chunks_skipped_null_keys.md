# A job's chunks skipped rows whose key has a NULL

`RESET (site_column)` leaves the former site column in the row key, and `DROP NOT NULL` then lets it hold NULL. A job
cuts a table at stored keys, and turns each range into a SQL condition. That condition compared the columns with `<`
and `>`, which no NULL satisfies, although NULL is last in the order of keys.

With default settings and one such row among 51,001, `SET (site_column)` succeeded and lost the row, and `ADD FOREIGN KEY`
accepted it as an orphan. A partitioned `UPDATE` missed it. If a chunk's bound itself had a NULL, the job failed with 22P02.
No release had the bug.

An independent tester (a model) found it by asking which keys do not survive the way through text and a comparison.
The other key types that it tried did, among them enums with renamed labels, NaN and dates before Christ. The simulation's tables have no such key.

`format_key_comparison()` now follows the order of keys. A nullable column's lower bound is a disjunction, so a chunk of
such a table may read more than its range. The test is `test_job_visits_rows_with_null_in_key`.

The same NULL had a second effect. During a change of the site column, a write erased a row's copy by comparing its key, so a deleted row came back at the switch.
`ShadowPlan` now erases by the encoded key. The test is `test_row_with_null_in_its_key_is_deleted_during_a_move`.
