# BUG-341: an upgrade changed or broke the calls of a routine of 0.3.0

**Found by** an independent tester (a model). The fix of BUG-234 caused it.

**How it showed.** `name(5)` beside `name(bigint)` became the cast, so a trigger stored `2` instead of `user2`. Calls of `path(text)` and `to_number(text, text)` got 42883.

**Cause.** Only a routine with the name of a supported function counted as older than the rule.

**Fix.** Such a routine keeps each call that it accepts. Where PostgreSQL would choose `pg_catalog`, the plan requires that the routine's owner can act as the author of the call:
the owner of the calling routine, or else the current role. Otherwise the call gets 42725. It is a `RequiredPrivilege`, because all roles share a plan.

**Options rejected.** Keeping every call would keep a capture that was planted on 0.3.0. Giving the other calls to `pg_catalog` would silently change their results.

**Cost.** Other users' calls fail until they are qualified, or a superuser owns the routine. A restored dump creates a new routine, which follows PostgreSQL's rule.

**Tests.** `test_routine_named_as_in_catalog_keeps_trusted_calls` in `tests/cluster/upgrades/test_upgraded_routines.py`, on data that 0.3.0 wrote.
