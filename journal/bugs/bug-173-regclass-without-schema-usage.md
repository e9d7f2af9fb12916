# BUG-173: a cast of text to regclass needed no USAGE on the schema

**Found by** a developer (a model), while testing the fix of BUG-171.

**How it showed.** `'private.numbers'::text::regclass` succeeded where PostgreSQL gives 42501. It returned the OID, which `pg_class` shows to every role.

**Cause.** The look-up checked no privilege.

**Fix.** The casts to `reg*` types and their arrays, and the `to_reg*` functions, check the schema of a qualified name. In a view, a default or another stored definition
they do not, because only its creator needs `USAGE`. That also exempts a name that such a definition computes, which PostgreSQL would check.

**Test.** `test_cast_to_regclass_needs_schema_usage` in `tests/cluster/access/test_routine_privileges.py`.
