# BUG-420: a corrected file was imported twice after a rewrite by 0.3.0

**Found by** an independent tester (a model), in the fix of BUG-329. Earlier builds have it too.

**How it showed.** 0.3.0 imported a file and rewrote the table. After the upgrade one imported row of the file was corrected, and a second import duplicated every row.

**Cause.** `read_sample()` returned no rows if a recorded chunk had changed, which counted as "the table has none of them".

**Fix.** It then returns the first rows of the file. If the table has any of them, or the file has more than the sample's 20,000 values or 1 MiB, the import stops.
The first version did not stop for a larger file, and an independent tester (a model) duplicated rows with one.

**Rejected on paper.** Sampling only the chunks that still match: most files are one chunk.

**Cost.** If the table is not empty, one scan of it for a changed file that has chunks of an unknown table. A new file under such a path needs `--restart` if it is that large or the table has one of its rows,
and an invalid value among them is reported without its line.

**Tests.** `test_changed_file_of_an_orphaned_import_duplicates_no_row` and `test_large_changed_file_of_an_orphaned_import_is_refused` in `test_import_progress.py`.
