# BUG-20: a mirror kept rows that were deleted during its copy

Found by an independent tester (a model).

**How it showed.** After an UPDATE of 1.5 MB and a DELETE of 10 of its rows, the ready mirror still counted those rows.

**Cause.** A filter dropped writes to keys that no page had covered yet. Commits of 1 MiB or more bypassed it, so their rows were stored, the small
DELETE was dropped, and a page only adds rows. Index entries had the same fault.

**Fix.** The filter is deleted, so the store gets every write. It existed only to keep the ranges of `load_rows()` empty.

**Cost.** A row that is written before its page arrives is stored twice.

**Tests.** `test_mirror_lacks_rows_that_were_deleted_during_its_copy` in `tests/cluster/mirrors/test_mirror_concurrent_writes.py`; `tests/unit/mirror`.
