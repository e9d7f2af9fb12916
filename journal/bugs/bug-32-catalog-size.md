# BUG-32: a catalog above 64 MiB made every table unreadable

**Found by** an independent tester (a model).

**How it showed.** After nine views of 8 MB, every schema change got 54000, and after a restart so did every statement.

**Cause.** Nothing limited the catalog, but it was read in one round, whose result is limited.

**Fix.** A change that enlarges the catalog beyond 48 MiB gets 54000, and one that shrinks it is always accepted. A larger catalog, which 0.3.0 could write, is read in pages under one
lock, so `DROP` repairs it.

**Tests.** `tests/cluster/schema/test_catalog_size.py`.
