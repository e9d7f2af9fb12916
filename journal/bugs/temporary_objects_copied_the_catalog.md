# Each session with a temporary object copied the whole catalog (GRD-15)

**Found by** an independent tester (a model), on 0.4.0.

**How it showed.** Beside 2,000 tables, 800 idle sessions with one temporary table took 2,884 MiB.

**Cause.** Any change of a `Catalog` copied its maps, and such a session keeps two changed catalogs.

**Fix.** The maps are `SharedMap`s, whose copies share chunks of up to 64 entries. A change copies the list of chunks and the chunks that it touches.
Charging the copies to the budget was rejected: it would have refused the 150th session, and a catalog can grow after the charge.

**Cost.** Loading a catalog copies a chunk for each row, and a look-up follows one more pointer.

**Tests.** `test_sessions_with_temporary_tables_share_the_catalog` and `shared_map_test.cc`.
