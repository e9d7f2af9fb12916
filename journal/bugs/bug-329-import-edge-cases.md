# BUG-329: import misread a title, skips empty strings, and can repeat an import of 0.3.0

**Found by** an independent tester (a model).

| How it showed | Cause | State |
|---|---|---|
| With the title `name` above `name;b`, each whole line was stored in one column | The first record that names a column was the header | Fixed: the file is refused, since it can also be a file of one column |
| A row of only `""` fields is skipped | The reader drops blank records before it knows the columns' types and the writer's quoting | Fixed: the converter tells the reader which blank records have a string. That changes the hashes of chunks, so a chunk of an earlier release, which has no conversion hash, is matched without such records. They then become chunks of one row |
| A repeated import duplicates its rows if 0.3.0 rewrote the table in between | The log has the table's id from before the rewrite | 0.3.0 stored no link between the two ids, so the import looks for the rows in the table. It resumes if all are there, and stops if that is uncertain. Open if every compared row has other values than the file: that state equals one after `TRUNCATE` and `INSERT` |

`--table schema.table` names a table with a dot in its name. `docs/import.md` says how to choose a schema.

**Rejected.** Refusing every file that has chunks of an unknown table: that would stop each job that truncates a table and imports several files.

**Cost.** One scan of the table, if the file has such chunks and has not changed. A table that got equal rows in another way counts as imported, or needs `--restart`.

**Test.** `test_import_progress.py`, from `test_import_refuses_a_title_that_names_a_column` on. That of the open case was expected to fail in 0.3.1.

**Also open.** An independent tester (a model) loaded a file into nodes of 0.3.0 with this release's `import`. After a rewrite there, a repeated import duplicated the rows. `list_orphaned_logs()` skips
the logs of this release, which show the importer's release and not the nodes'. No fix was built. `test_import_is_recognized_after_a_rewrite_by_earlier_nodes` was expected to fail in 0.3.1.

**Later.** The search for the rows was deleted: it could not be right once a rewrite had changed the values. Any chunk of 0.3.0 under an unknown table now stops the import until the operator decides. The objection above holds only once for each file,
because `--restart` deletes those chunks, and later releases' chunks never count. The case of this release's importer with nodes of 0.3.0 needs that old release, and is an upgrade step.
