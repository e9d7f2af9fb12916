# CLI-8, CLI-9: a failed index build left its object record, and a commit then never answered

**Found by** an independent tester (a model).

**How it showed.** After `CREATE UNIQUE INDEX` had failed, a temporary table needed every site, and a renamed index took the failed one's OID and lost its comment (CLI-9).
A commit beside a table with `ON COMMIT DELETE ROWS` then never answered if another schema change committed meanwhile, and ignored a cancel (CLI-8).

**Cause.** The build's rollback did not erase the index's object record. The next change of any kind did, which is a write of the shared catalog, and a rename took it for its own.
So the truncation at the commit waited for the schema lock, and got `OutdatedSchemaChange`. Nothing on that path caught it, and it is no `std::exception`, so the connection's coroutine ended silently.

**Fix.** The rollback erases the record. `update_object_records()` separates the records that its own change drops from those that were unused before, which 0.4.0 may have left. A session with temporary objects leaves those alone.
The cleanup at a commit reports an outdated catalog as 40001, and a connection ends with XX000 after any other exception.

**Test.** `test_temporary_cleanup_after_failed_index.py`. With the record gone, no test reaches the two new handlers.
