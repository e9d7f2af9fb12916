# BUG-195: a transaction that read pg_catalog and then changed the schema waited for itself

**Found by** an independent tester (a model). The fix of [BUG-26](bug-26-catalog-in-snapshot.md) caused it, so no release has it.

**How it showed.** One session repeated `BEGIN; SELECT ... FROM pg_class; CREATE TABLE ...; COMMIT`. From about the seventh, most got 40P01 on the table "catalog".
Afterwards any transaction that had read `pg_catalog` blocked other sessions' reloads of the catalog.

**Cause.** `UpgradePredictor` learned that the read of the catalog's version is upgraded, and took the exclusive lock at once. The schema change then reloaded the catalog
in another transaction, which waited for that lock.

**Fix.** Upgrades are learned only for operations with a version check, which are the statements on tables.

**Cost.** Of two concurrent transactions that read `pg_catalog` and then change the schema, one gets 40P01 instead of waiting.

**Tests.** `test_catalog_read_before_schema_change_takes_no_exclusive_lock` in `tests/cluster/schema/test_catalog_freshness.py`.
