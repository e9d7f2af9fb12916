# BUG-209: the changelog's steps for duplicate keys lost rows

**Found by** an independent tester (a model).

**How it showed.** Deleting a duplicate of a global key deleted or cleared the children of the row that stayed, or got 23503. After 23505, the steps discarded the newer row without saying so. A view or a trigger gave the rewrite 0A000.

**Cause.** A foreign key assumes that its parent key is unique, and the steps ran with the keys in place.

**Fix.** The steps drop the referencing keys, triggers and views first, move rows to a table instead of deleting them, and end with a comparison of those rows.

**Tests.** `tests/cluster/integrity/test_duplicate_removal.py` runs the changelog's own statements on data of 0.3.0, with a duplicate, a `CASCADE` key and a hidden row. They also were run after an upgrade, on duplicates with `CASCADE`, `SET NULL` and `NO ACTION`, hidden rows, orphans, wrong values, a unique expression index and definitions that 0.3.0 had written.
