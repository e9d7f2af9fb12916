# Import stored other text than the file had

**Found by** an independent tester (a model).

| How it showed | Cause | Fix |
|---|---|---|
| A file that was rewritten in place gave rows of both versions and a fragment. A truncation gave SIGBUS | `MAP_PRIVATE` is no snapshot | The import maps a temporary copy. It also stops if the original's size or time changes, because a writer that was only paused during the copy leaves a cut last line |
| `""` became NULL below a quoted header | "The writer quotes everything" was inferred from the header | The records must agree. The stored hash of a chunk's conversion uses the new answer only if the chunk has a `""`, so other imports of 0.3.1 resume |
| CRLF inside a value became LF | It was deliberate, for files that an editor had converted | The text is kept, as `COPY` keeps it. Excel and Python write CRLF between records, and a cell's own line ending inside it |

**Rejected.** Comparing each chunk with its planned hash needs no copy, but a truncation still kills a process that maps the file, and the passes before the plan would see different versions.

**Test.** `test_import_source_files.py`.
