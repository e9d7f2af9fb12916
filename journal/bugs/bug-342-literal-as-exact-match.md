# BUG-342: `int4(1)` missed the routine `int4(integer)`

**Found by** an independent tester (a model). The fix of BUG-234 caused it.

**How it showed.** It gave 1, where PostgreSQL, a view with the same text and `int4(column)` gave the routine's result.

**Cause.** A literal becomes a parameter, and every parameter counted as one that the cast may have typed. The case had been removed from the comparison with PostgreSQL.

**Fix.** The binder records which parameters had no declared type, and only those count. The comparison has `int4`, `factorial` and an argument of the type `name` again.

**Tests.** `test_only_typed_parameter_is_exact_match` and the comparison in `tests/cluster/access/test_captured_calls.py`.
