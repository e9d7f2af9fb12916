# BUG-04: An upsert on a global key stored a row at the wrong site

**Found by** an independent tester (a model).

**How it showed.** Two rows proposed one key, the first one's DO UPDATE released it, and no query found the second. A generated key, or a
row that moved twice, gave 23505.

**Cause.** The gateway chose all sites from the entries as they were before the statement, and before generated columns had values.

**Fix.** `UpsertBatches` computes generated columns first, and ends a batch before each row whose site an earlier row may change. It keeps
the keys that earlier batches wrote, and gives 21000 for them. That also covers a row-by-row upsert, whose rows a site sees one at a time. A
batch for each conflict was rejected, because it takes three rounds for each row.

**Cost.** Up to three rounds for each further batch. An upsert with distinct keys that leaves them unchanged has one batch.

**Tests.** `tests/cluster/integrity/test_write_completion.py`, `tests/cluster/integrity/test_stored_rows.py`,
`tests/cluster/sql/statements/write_completion.sql` and `tests/cluster/sql/statements/row_by_row.sql`.
