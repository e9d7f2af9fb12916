# BUG-171: without USAGE on a schema, an upgraded default took another sequence

**Found by** an independent tester (a model), in the fixes of BUG-52 and BUG-54. No release has it.

**How it showed.** A role could use `private.numbers`, but not its schema. A default that 0.3.0 had stored took `public.numbers`, and a view got 42501. So did `nextval(oid::regclass)`.

**Cause.** Such text has no bindings for its literals. So they were checked as the caller's own names, and resolved in a path that skips unusable schemas.

**Fix.** Defaults and routine headers without bindings use the session's unfiltered path. A literal of such text, and a `regclass` value, need only the sequence's privilege.

**Cost.** None.

**Tests.** `test_definitions_keep_their_sequence_without_schema_usage` in `tests/cluster/upgrades/test_upgraded_routines.py`, and `test_sequence_oid_needs_no_schema_usage` in `test_routine_privileges.py`.
