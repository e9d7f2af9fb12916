# BUG-234: a user's routine took other users' calls of a built-in function

**Found by** an independent tester (a model).

**How it showed.** A user with `CREATE` on `public` defined `current_setting(text, int DEFAULT 0, int DEFAULT 0)`. It then ran for `current_setting('x')` in a superuser's
`SECURITY DEFINER` routine. Likewise `text(boolean)` ran for `text(true)`, also in an existing view.

**Cause.** The fix of [BUG-46](bug-46-routine-named-as-builtin.md) takes a routine with a built-in function's name to be older than that function. But a session function's name is
refused only with its own number of parameters. A type's name is not refused at all, also in 0.3.0.

**Fix.** A routine counts as older only if its creation would now be refused. Any other competes with the signatures of PostgreSQL's `pg_catalog`, by PostgreSQL's rules:
an exact match, then a cast, then the best match, and `pg_catalog` wins a tie. The built-in functions could not stand in for that list, because they have wider overloads.
Stored text calls a routine only if it did when it was stored.

**Options rejected.** Refusing every name of a type would break `name(integer)`, which PostgreSQL gives to the routine. Giving `pg_catalog` every function that Interlock lacks would break
substitutes for them. Ignoring those functions would let any user's `pg_reload_conf()` run in a ported `SECURITY DEFINER` routine. So a substitute works if a superuser owns it.

**Deliberate differences.** A routine of 0.2.0 keeps the calls of a built-in function that came later, as BUG-46 requires. `text($1)` with an untyped parameter is a cast even beside `text(text)`, because the cast
may be what gave the parameter its type. A stored definition that calls a routine from before this rule gives it every call that it accepts.

**Cost.** The arguments of a call are bound twice if `pg_catalog` has its name and number of arguments, and a subquery or routine in them counts twice toward the statement's limit (54001). The list has 87 kB.

**Tests.** `tests/cluster/access/test_captured_calls.py`, which compares 4,620 calls with PostgreSQL. Later corrections: [BUG-340](bug-340-cast-of-current-user.md),
[BUG-341](bug-341-upgraded-catalog-names.md), [BUG-342](bug-342-literal-as-exact-match.md) and [BUG-343](bug-343-budget-of-overloaded-calls.md).
