# BUG-19: a mirror lost updates that were made during its copy

Found by an independent tester (a model).

**How it showed.** A ready mirror lacked up to 3% of the updates that clients had made while it was built.

**Cause.** `load_rows()` queued a page on the flush thread. A flush that was queued before it had not sealed the write buffer, so it also wrote
later updates of the page's rows. The page then replaced them.

**Fix.** As for [BUG-18](bug-18-mirror-hides-rows.md): pages take the ordinary write path, which orders them with all other writes.

**Cost.** That of BUG-18.

**Tests.** `tests/cluster/mirrors/test_mirror_concurrent_writes.py`; `tests/unit/mirror`.
