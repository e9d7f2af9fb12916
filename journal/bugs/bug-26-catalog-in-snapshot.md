# BUG-26: pg_dump beside a migration lacked rows

Found by an independent tester (a model).

**How it showed.** A transaction created a table and moved rows into it after pg_dump had listed the tables. The dump had neither copy
of those rows, and exited with 0.

**Cause.** `pg_catalog` showed the gateway's cache, which is no part of the transaction.

**Fix.** The first read of a `pg_catalog` table, those of roles and privileges included, reads the catalog's version row in the transaction, under a lock or on its
snapshot like any row. If the cache has another version, the transaction reads the whole catalog too. Later statements see
that catalog until the transaction changes the schema itself. COPY TO in a long read uses the pinned definitions.

**Alternatives and failed attempts.** A version check in place of the read would abort a dump after any unrelated schema change.

**Cost.** One round at the home site for such a transaction. If it also writes, schema changes wait for its end.

**Tests**. `test_dump_during_migration_has_every_row` in `test_dump_restore.py`, and
`test_listed_tables_and_rows_are_of_one_snapshot` and `test_roles_and_privileges_are_read_on_the_snapshot` in `test_catalog_freshness.py`.
