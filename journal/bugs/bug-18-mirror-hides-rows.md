# BUG-18: a mirror that was copied again hid rows

Found by an independent tester (a model).

**How it showed.** After `SET (mirrored = false)` and `true`, ascending scans of a ready mirror lacked rows that lookups found.

**Cause.** `RowStore::load_rows()` ingested pages directly into RocksDB, below the layers. The cache of empty ranges never saw them, and an
unflushed erasure of the range could hide or delete them. The simulation's store used the default `load_rows()`, so it never ran that code.

**Fix.** `load_rows()` is deleted, and pages use `apply_writes()`. Teaching the bypass about each cache and each queued flush was rejected: it had
already missed three. A mirror's state has version 2, and a store of another version is deleted and rebuilt, because an earlier release may have built it wrongly.

A pin that follows an unflushed range erasure used to fail with 40001 once that erasure was flushed, although it never reads the deleted files.
Copies under load meet this more often without the write filter (BUG-20), so such a pin stays readable.

**Cost.** Every node copies its mirrors once after the upgrade, and reads go to the rows' site meanwhile. Pages are flushed together with other
writes, so a copy under load causes more compaction. A copy of 1.5 million rows beside one writer took 1.25, 0.84 and 0.78 s before, and
0.94, 0.63 and 0.78 s after, in alternating runs on a busy machine. Copies of many gigabytes were not measured.

**Tests.** `tests/cluster/mirrors/test_mirror_copies.py` and `test_rebuilt_mirror.py`. `tests/unit/mirror` runs a mirror on the real store against a model, with seeded
operations. `RowStoreTest.PinnedRowsMatchModelAcrossErasedRanges` covers the pins.
