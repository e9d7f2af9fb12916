# Tombstones

## Problem

The head of a queue table took 1.2 s after 10 million deletions, and deleting all rows freed no disk space.
RocksDB compacts by size. Tombstones are small, and those that overlap no file are ingested into the last level,
where no automatic compaction reaches them.

## Options

| Option | Why not, or what it gains |
|---|---|
| `CompactOnDeletionCollector` | It does not mark ingested files |
| Range tombstones | RocksDB 7.8 can lose a read error in scans that support them |
| Compaction alone | Frees the space. But a running queue always has the tombstones since the last compaction, and those in memory |
| **A cache of empty ranges** | With 1 million tombstones, the head took 110 to 140 ms without it and 0.3 to 1 ms with it |

Both the cache and the compaction are used. The cache is 16 ranges, which each put is compared with. It is empty
unless a scan has stepped over 128 tombstones before its first row.

## What failed

- The first cache served only scans of the current rows. A plain `SELECT` reads pinned rows, and stayed at 130 ms.
  Each range now records since which write batch it is empty, so later pins can use it.

Descending scans, and tombstones after a scan's first row, rely on the compaction alone.
