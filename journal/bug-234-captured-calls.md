# BUG-234: a user's routine took other users' calls of a built-in function

**Found by** an independent tester (a model).

**How it showed.** A user with `CREATE` on `public` defined `current_setting(text, int DEFAULT 0, int DEFAULT 0)`. It then ran for `current_setting('x')` in a superuser's
`SECURITY DEFINER` routine. Likewise `text(boolean)` ran for `text(true)`, also in an existing view.

**Cause.** The fix of [BUG-46](bug-46-routine-named-as-builtin.md) takes a routine with a built-in function's name to be older than that function. But a session function's name is
refused only with its own number of parameters. A type's name is not refused at all, also in 0.3.0.

**Fix.** A routine counts as older only if its creation would now be refused.

**Open.** The call that is a cast; no fix was attempted yet. PostgreSQL prefers its own function for 55 such signatures, and the routine for others, such as `name(integer)`.

**Tests.** `tests/regression/test_captured_calls.py`. Its case `cast` is expected to fail.
