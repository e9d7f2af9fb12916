# BUG-117: a session ran the plan of another search path

**Found by** a developer (a model), from a change of the plan cache in [the unreleased work](../unreleased_work.md).

**How it showed.** Two sessions of one role, with different search paths, sent the same statement of over 16 KiB. One called the other's function, and so could read or write the other's schema.
It needs a PL/pgSQL statement that the role may not run.

**Cause.** Such a role gets its own plan, which was cached by role and catalog version. A large statement is planned in slices, so the slower session stored its plan after the faster one.

**Fix.** The key is the catalog object, which includes the search path.

**Cost.** None.

**Tests.** `tests/cluster/access/test_role_plan_cache.py`.
