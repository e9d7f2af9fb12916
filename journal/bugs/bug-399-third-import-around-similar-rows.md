# BUG-399 (open): a third import is refused after rows were twice added around similar rows

**Found by** an independent tester (a model). It remains from BUG-321.

**How it showed.** In 2 of 47 random histories of files with two distinct rows, the import reported rows that "have changed since". 0.3.0 did so in 6. No run stored a wrong row.

**Likely cause.** `recorded_order` sorts chunks by the line numbers of different runs. No fix was tried.

**Test.** `test_import_accepts_rows_added_twice_around_similar_rows` in `tests/cluster/imports/test_import_progress.py`, expected to fail.
