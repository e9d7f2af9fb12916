# BUG-25: a repeated import duplicated rows, skipped a file or mixed columns

**Found by** an independent tester (a model).

**How it showed.** It exited with 0 after a table rewrite, for tables of one name in two schemas, and after two headers were exchanged.

**Cause.** Progress was keyed by a `relfilenode` that a rewrite changed, and that was looked up by the bare name. Only the records' text was hashed.
Two more of the kind: `import_progress` itself followed the search path, and another `--date-order` or `--decimal-mark` was accepted.

**Fix.** A table keeps its `relfilenode` through a rewrite, so recorded progress stays valid. Keying by OID could not tell a rewrite from TRUNCATE. The table is resolved as
COPY resolves it, and the log is in its schema. A second tester showed that this refused
loaders without `CREATE` there, so those use the search path. Each chunk records a hash of the column numbers and of the conventions that its cells depend on. A hash of the
converted values was rejected: changing a column from integer to numeric turns `1` into `1.0`, which would refuse the usual repair.

**Tests.** `tests/cluster/imports/test_import_resume.py` and `test_import_progress.py`.
