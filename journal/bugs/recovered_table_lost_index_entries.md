# SIT-1: after a second restore, the indexes of a `recovered_*` table missed its rows

**Found by** an independent tester (a model), who read the fix of OPS-17.

**How it showed.** A site was restored, and its rows of a truncated table went to `recovered_*`. That table got a unique key, and the site was restored from the same backup again. A lookup then missed rows, and a duplicate committed.

**Cause.** The recovery skipped rows that an earlier recovery had saved, although their table had changed since.

**Fix.** Such rows count as written under the recovered table's definition without any index or constraint, so the recovery builds and checks those.

**Test.** `test_recovered_table_after_second_restore.py`.
