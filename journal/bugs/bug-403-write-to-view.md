# BUG-403: a write to a view got 42809, where the manual says 0A000

**Found by** an independent tester (a model).

**Cause.** A write looked up its target like the commands for which PostgreSQL refuses a view too.

**Fix.** `INSERT`, `UPDATE` and `DELETE` report the missing feature.

**Test.** `test_write_to_view_is_not_supported` in `tests/cluster/sql/test_edge_cases.py`.
