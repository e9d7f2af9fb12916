# BUG-329: import misread a title, skips empty strings, and can repeat an import of 0.3.0

**Found by** an independent tester (a model).

| How it showed | Cause | State |
|---|---|---|
| With the title `name` above `name;b`, each whole line was stored in one column | The first record that names a column was the header | Fixed: the file is refused, since it can also be a file of one column |
| A row of only `""` fields is skipped | The reader drops blank records before it knows the columns' types and the writer's quoting | Open, not attempted. Keeping them changes the recorded hashes of chunks, so earlier imports would be refused |
| A repeated import duplicates its rows if 0.3.0 rewrote the table in between | The log has the table's id from before the rewrite | Open. 0.3.0 stored no link between the two ids |

`--table schema.table` names a table with a dot in its name. `docs/import.md` says how to choose a schema.

**Test.** The last three tests of `test_import_progress.py`. Those of the open cases are expected to fail.
