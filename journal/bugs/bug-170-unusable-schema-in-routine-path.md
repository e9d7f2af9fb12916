# BUG-170: a routine's search path did not skip a schema without USAGE

**Found by** an independent tester (a model). Release 0.3.0 has it too.

**How it showed.** A routine with `SET search_path = private, public` got 42501 for a name that both schemas have, if its caller may not use `private`. PostgreSQL takes the object in `public`.

**Cause.** Only the session's path was filtered. `ScopePredictor` and `ScopeTracker` resolved a routine's path without a role.

**Fix.** Both filter it, for the owner of a `SECURITY DEFINER` routine or else the current role. The current role's unusable schemas are part of its copy of the catalog, which identifies a cached plan.

**Cost.** If any routine mentions `search_path`, roles with different unusable schemas do not share plans, like roles with different search paths.

**Test.** `test_routine_path_skips_unusable_schema` in `tests/cluster/access/test_routine_privileges.py`.
