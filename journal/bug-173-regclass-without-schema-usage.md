# BUG-173: a cast of text to regclass needs no USAGE on the schema (open)

**Found by** a developer (a model), while testing the fix of BUG-171.

**How it shows.** `'private.numbers'::text::regclass` succeeds where PostgreSQL gives 42501. It returns the OID, which `pg_class` shows to every role.

**Cause.** The look-up checks no privilege.

**Attempt.** None, for lack of time. Literals of stored definitions use the same look-up, and must stay unchecked.

**Test.** `test_cast_to_regclass_needs_schema_usage` in `tests/regression/test_routine_privileges.py` is expected to fail.
