# BUG-398 (open): an import whose `--url` options name two clusters divides its rows between them

**Found by** a developer (a model), while looking for the mistake of [BUG-390](bug-390-urls-of-two-clusters.md) elsewhere.

**How it showed.** Both clusters had the table and an earlier import. The second cluster got 760 of 2,000 rows.

**Cause.** The jobs' connections are not compared. BUG-390's site call needs `REPLICATION`, which an importing user lacks. No fix was built.

**Test.** `test_import_writes_to_one_cluster` in `tests/regression/test_open_operator_defects.py`, expected to fail.
