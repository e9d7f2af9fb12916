# BUG-31: a long read could call a dropped SECURITY DEFINER routine

Found by an independent tester (a model).

**How it showed.** In `BEGIN READ ONLY DEFERRABLE`, a user without EXECUTE called a routine after its DROP. A grant on a narrowed
view applied to the old definition.

**Cause.** The plan came from the pinned catalog and the privileges from the current one, where a missing access row
means the initial access.

**Fix.** The current privileges are always needed, so a REVOKE applies at once. If any definition of the plan has changed, so
are those of the pinned catalog. A dropped object is refused, because a REVOKE before the DROP has left no trace.
An argument of EXECUTE was first tried without a check, and has one; no input that used that gap was found.
The pinned catalog also ignored a later `SET search_path`.

**Alternatives and failed attempts.** Always requiring both catalogs would keep a GRANT from applying to the next statement.
Comparing only the granted object would miss a view over a narrowed view.

**Cost.** A long read of a user who is no administrator gets 42501 for a view or routine that was dropped or renamed during it.

**Tests**. `test_dropped_routine_does_not_become_public` in `test_privilege_checks.py`, and `test_long_read_privileges.py`.
