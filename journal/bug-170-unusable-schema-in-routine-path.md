# BUG-170: a routine's search path does not skip a schema without USAGE (open)

**Found by** an independent tester (a model). Release 0.3.0 has it too.

**How it shows.** A routine with `SET search_path = private, public` gets 42501 for a name that both schemas have, if its caller may not use `private`. PostgreSQL takes the object in `public`.

**Cause.** Only the session's path is filtered. `ScopePredictor` and `ScopeTracker` resolve a routine's path without a role.

**Attempt.** None, for lack of time. A fix must make the role's usable schemas part of a cached plan's identity.

**Test.** `test_routine_path_skips_unusable_schema` in `tests/regression/test_routine_privileges.py` is expected to fail.
