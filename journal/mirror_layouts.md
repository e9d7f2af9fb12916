# Where a mirror keeps its rows

## Problem

All 21 nodes of the other sites store every write. The profile of 0.3.1 gave mirrors 500 to 800 µs of a booking, compactions came on top, and
[copies under load](mirrored_slowdown.md) caused more of them. Each mirror was a site's own row store: write buffers above RocksDB.

A booking writes 8 rows. Three are among 3,000 wagons a site, but the others follow a long tail or are inserts, so about half are still distinct after 20 s.
The first guess, that a larger overlay in memory would absorb nearly all writes, is therefore wrong: it can only halve them. What matters is the cost of a distinct row.

## Options

| Option | Verdict |
|---|---|
| RocksDB under write buffers, as before | Built again behind the new interface, and measured below. Commit "Add a benchmark of a mirror's store, in both layouts" has it, and the next one removes it |
| **Sorted runs in files of the mirror's own, in partitions by key** | Chosen. A mirror has one writer and can be rebuilt, so it needs no sequence numbers, no snapshots inside files and no recovery. A pin is a pointer and an offset |
| The source's finished files, with an overlay | Not built. It saves the flush, but each of the source's compactions would cross seven WAN links, its files mix mirrored tables with others, and all files differ after its failover |
| The source sorts one delta file for all readers | Not built. A standby would be seconds behind, or need the stream as well, and every node would still merge |
| Followers copy their leader's runs | Not built. It is the next step: it would remove two thirds of the remaining flushes and merges. A follower that gets clients, or a new leader, would then have runs that differ from the others' |
| A B-tree that is updated in place | Not built. A scattered write would cost a page of 4 KiB |
| Memory-mapped runs | Rejected: a failed read would be a SIGBUS, and a mirror must not stop its node |

## Comparison

`mirror_benchmark`: one store with the default share of memory, one site's writes. Single runs, both layouts at the same time, on a loaded 32-core machine.
The 450,000 bookings are 5 minutes at 12,000/s in all, and the 1,800,000 are 20 minutes.

| CPU time in µs | Runs, 4 million rows | RocksDB | Runs, 40 million rows | RocksDB |
|---|---|---|---|---|
| Bookings | 450,000 | 450,000 | 1,800,000 | 1,800,000 |
| Storing a copied row | 0.13 | 0.44 | 0.13 | 0.46 |
| Applying a booking | 1.5 | 2.8 | 1.7 | 2.6 |
| Flushes and merges, for each booking | 3.4 | 26.3 | 4.8 | 13.4 |
| **Both, at 21 nodes** | **103** | **611** | **137** | **334** |
| A point read | 4.2 | 7.8 | 5.8 | 12.8 |
| A scan of 20 rows at a random key | 32 | 271 | 61 | 209 |
| Disk after the copy and at the end, MiB | 62, 103 | 74, 101 | 626, 832 | 746, 936 |
| Files at the end | 8 | 18 | 47 | 187 |
| Peak memory, MiB | 102 | 182 | 142 | 358 |
| Reopening, ms | 16 | 41 | 57 | 158 |

RocksDB's figure depends on whether a compaction into the last level falls into the run: at 4 million rows it is twice that at 40 million. Neither layout rewrote its 40 million
oldest rows, so both figures there understate the long run. The layouts read the same stream, so they do not differ in WAN bytes or in what a new leader must replay.

In a cluster of 3 sites of 3 nodes with 2 million rows a site, both at the same time: the flush threads took 3.9 s for the copies against 14.5 s, the followers' peak memory was 360 against 520 MiB,
and at 1,800 `statements` a second the mirrors' threads took 97 µs a booking against 122. That run ended before the first flush of either.

## What the design had to solve

| Difficulty | Solution |
|---|---|
| A merge of all rows would block flushes for minutes, and need the store's size again | Partitions. A step reads about 64 MiB, so one thread suffices, and no two changes of the table are concurrent |
| Erasing a range while pins still read it | A run counts only within its partition, so an erasure edits the table. Deleted files stay readable through their descriptors |
| A file for each page or partition would need thousands of descriptors | Runs share files. A file that is three quarters unused is rewritten |
| The key comparison of a hash insertion is a cache miss | A slot stands for a hash, not a key. Readers compare keys along its chain, and writers never do |
| Scans of the buffer at a pin | The sorted index has only keys, a superset of any pin's. Each is then looked up by hash, as of the pin |
| A queue's tombstones | The site store's cache of empty ranges, and a merge once they are a quarter of a partition |

**Cost.** About 1,300 lines that RocksDB supplied before. Each node rebuilds its mirrors once after the upgrade. There is no row cache, so a row that is only read costs a block once the block cache has lost it.
The first scan of a table sorts its keys in the buffer, up to about 100,000 of them, on the reader's thread.
