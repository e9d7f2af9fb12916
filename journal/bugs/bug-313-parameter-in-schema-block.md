# BUG-313: `$1` was NULL in a DO block that changes the schema

**Found by** an independent tester (a model). 0.3.0 has it too.

**How it showed.** `UPDATE t SET a = $1` cleared the column. PostgreSQL gives 42P02.

**Cause.** `SchemaContext::run_query()` passes no parameters, and did not check that the statement has none.

**Fix.** It gives 42P02.

**Cost.** None.

**Test.** `tests/cluster/schema/test_schema_blocks.py`, `test_parameter_is_undefined`.
