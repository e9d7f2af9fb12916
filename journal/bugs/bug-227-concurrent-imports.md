# BUG-227: concurrent imports into an empty table deleted each other's progress

**Found by** an independent tester (a model).

**How it showed.** Two files were imported at once into an empty table. Repeating one import then added its 20,000 rows again, and exited 0.

**Cause.** One transaction found the table empty, and another then deleted the table's progress records. The other import's first chunks committed between them.

**Fix.** The `DELETE` itself tests that the table is empty, and the records are read after it. The steps before the first chunk are retried after an abort.

**Test.** `tests/cluster/imports/test_concurrent_imports.py`.
