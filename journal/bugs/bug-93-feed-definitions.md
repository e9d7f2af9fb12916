# BUG-93: the feed's definitions ignored renames

**Found by.** An independent tester (a model).

**Symptom.** After a rename, `definitions[].sql` created a view of the old name, or read another table.

**Cause.** The feed printed the stored text without applying its bindings.

**Fix.** It keeps the catalog's rows, and formats views and routines as `pg_get_viewdef` and `pg_get_functiondef` do.

**Cost.** The feed builds a catalog for each transaction that defines a view or a routine. A routine's `sql` is
normalized.

**Tests.** tests/cluster/backup/test_feed_definitions.py.

**A resumed feed.** The catalog history had only tables. Formatting against a catalog that lacked a later dropped schema gave
`public."yard.f"(s ???)`, so a resumed feed printed the stored text there, which is wrong after a rename. From cluster version 4 the
history also has views, routines, types, sequences and schemas. A statement that replaces over 8 MiB of them stores only its tables, so that
it still fits a transaction. The stored text remains the fallback for those, and for changes of version 3, whose earlier definitions were never stored.
