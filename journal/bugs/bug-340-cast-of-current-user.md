# BUG-340: any user's `text(text)` took `text(current_user)`

**Found by** an independent tester (a model). Release 0.3.0 has it too.

**How it showed.** A user with `CREATE` on `public` defined `text(text)`, and read a superuser's table through a `SECURITY DEFINER` routine that called `text(session_user)`.

**Cause.** `current_user`, `session_user` and `current_database()` had the type `text`, so the routine was an exact match.

**Fix.** They count as `name` where a call is resolved. A subquery or record would hide them, so they also start the rule below. Giving them that type everywhere was tried first, and [cut stored text](bug-400-current-user-truncates-text.md).
A comparison of all system columns and functions with PostgreSQL found the same mistake in `table_privileges` and `role_table_grants`, which is fixed too.

**Types that Interlock lacks.** `text` stands for `inet`, `pg_lsn` and `pg_node_tree` in system tables, so `text(client_addr)` reached the routine too. Tracing such a column
through aggregates, views and records would miss some paths. So once a statement, routine or view has named a system table, itself or through another, a call of a string type's name
with one `text` argument is a cast. The rule is per text, so that a view's meaning does not depend on the statement that uses it.

**Cost.** There, a routine `text(text)` needs its schema even for a real `text` value. A copy of such a column in a user's table is `text`, and follows PostgreSQL's rule for that type.

**Tests.** The `test_cast_of_*` tests and the comparison with PostgreSQL in `tests/cluster/access/test_captured_calls.py`.
