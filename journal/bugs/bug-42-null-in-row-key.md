# BUG-42: A joined write skipped rows with NULL in a former site column

**Found by** an independent tester (a model).

**How it showed.** After `RESET (site_column)`, `UPDATE ... FROM` left such a row unchanged.

**Cause.** The column stays in the row's key. The gateway took a key with NULL for a row of EXPLAIN's dry run, and matched rows to their
earlier copies with `=`.

**Fix.** Only a dry run skips such keys, and a nullable key column is compared with IS NOT DISTINCT FROM.

**Cost.** None.

**Tests.** `tests/cluster/integrity/test_stored_rows.py` and `tests/cluster/integrity/test_nullable_row_keys.py`.
