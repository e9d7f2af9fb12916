# BUG-340: any user's `text(text)` took `text(current_user)`

**Found by** an independent tester (a model). Release 0.3.0 has it too.

**How it showed.** A user with `CREATE` on `public` defined `text(text)`, and read a superuser's table through a `SECURITY DEFINER` routine that called `text(session_user)`.

**Cause.** `current_user`, `session_user` and `current_database()` had the type `text`, so the routine was an exact match.

**Fix.** They have PostgreSQL's type, `name`. A view of an earlier release keeps its `text` column. Treating them as `name` only in a call was rejected, because a subquery or record would hide them.
A comparison of all system columns and functions with PostgreSQL found the same mistake in `table_privileges` and `role_table_grants`, which is fixed too.

**Open.** `text` stands for the types `inet`, `pg_lsn` and `pg_node_tree`, which Interlock lacks, so `text(client_addr)` still reaches a routine `text(text)`. So does `text()` of any
`text` value, as in PostgreSQL. A fix needs those types.

**Tests.** `test_cast_of_system_column_is_not_captured`, whose `client_addr` case is expected to fail, `test_cast_of_name_is_not_captured` and the comparison with PostgreSQL in `tests/regression/test_captured_calls.py`.
