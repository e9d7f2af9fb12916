# BUG-93: the feed's definitions ignored renames

**Found by.** An independent tester (a model).

**Symptom.** After a rename, `definitions[].sql` created a view of the old name, or read another table.

**Cause.** The feed printed the stored text without applying its bindings.

**Fix.** It keeps the catalog's rows, and formats views and routines as `pg_get_viewdef` and `pg_get_functiondef` do.

**Cost.** The feed builds a catalog for each transaction that defines a view or a routine. A routine's `sql` is
normalized.

**Tests.** tests/regression/test_feed_definitions.py.

**Open.** The catalog history has only tables. Formatting against a catalog that lacked a later dropped schema gave
`public."yard.f"(s ???)`, so a resumed feed prints the stored text there, which is wrong after a rename. A complete fix needs a
history of all definitions, whose rows could reach the size of the catalog.
