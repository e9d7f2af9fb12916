# BUG-436: a user's routine took a superuser's call with a copy of `current_user`

**Found by** an independent tester (a model). 0.3.0 has it, and the fix of [BUG-400](bug-400-current-user-truncates-text.md) brought it back.

**How it showed.** A user's `text(text)` ran as the superuser for a `%TYPE` parameter or a column of `CREATE TABLE AS SELECT current_user`. `has_language_privilege(text, text, text)` took any copy.

**Cause.** Such a copy is `name` in PostgreSQL and `text` here, and only calls of `current_user` in the same text were noticed.

**Fix.** Any `text` argument but an explicit cast may be such a copy. If `pg_catalog` would take the call with `name` in their place, the routine's owner must be able to act as the caller. Otherwise the call gets 42725. No type changes, so no text is cut.

**Rejected without a trial.** Calling `pg_catalog` there gives a wrong result for real `text`. Tracing the copies cannot cover tables that 0.3.0 created.

**Left open in 0.3.1.** PostgreSQL runs the calls that get 42725, including another role's `path(column)` for an ordinary user's `path(text)`, which 0.3.0 ran too. A trusted owner's routine still takes a copy.

**Tests.** `test_untrusted_routine_does_not_take_possible_name` in `tests/cluster/access/test_captured_calls.py`. `test_other_user_calls_routine_with_type_name` shows the remainder.

**Later.** In 0.4.0 these functions return `name`, and only older definitions keep `text`: see [binder versions](../binder_versions.md). The tests of old definitions are in `test_upgraded_routines.py`.
