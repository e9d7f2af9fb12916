# BUG-382: a cursor made its calls with revoked privileges

**Found by** an independent tester (a model). The fix of [BUG-193](bug-193-function-in-cursor.md) caused it. Release 0.3.0 made the calls at `DECLARE`.

**How it showed.** A cursor called a function that reads a table. After a `REVOKE` and an `UPDATE`, `FETCH` returned the new value. PostgreSQL gives 42501.

**Cause.** The calls run when their rows are fetched, but only `DECLARE` checked privileges.

**Fix.** A cursor that defers calls confirms the catalog before each page. If the catalog has changed since it was opened, it checks its plan's privileges again, for the role that opened it.

**Failed attempt.** The first version used the current role, and gave 42501 for a renamed view. An independent tester (a model) found both. Such a view now gives 40001.

**Cost.** One check of the catalog for each page of such a cursor. A `REVOKE` on a table that its query reads directly also ends it, where PostgreSQL continues.

**Test.** `test_cursor_makes_no_call_after_revocation` in `tests/cluster/access/test_revocation_in_transactions.py`.
