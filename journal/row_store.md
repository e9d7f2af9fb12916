# The row store: a write-back layer above RocksDB

## Problem

A booking makes 8 point reads on a leader and 8 writes on each of 3 replicas, within 250 µs of CPU
for the whole system. The dependency study measured RocksDB at 5.4 to 6 µs a write (9 to 10.6 with
compaction) and 11 to 17 µs a read. That is about 130 µs of memtable insertions and 110 µs of reads
a booking, most of it on the thread that owns the lock table. A 100,000-row batch would block that
thread for about half a second, longer than an election timeout.

## Options

| Option | Verdict |
|---|---|
| RocksDB's memtable, written by another thread | Unblocks the replica thread but keeps the cost, and still needs an overlay for reads. Not built |
| A B-tree of dirty rows | The study gives 4 µs an insertion at full size, because each level is a cache miss. Not built |
| A row cache with eviction for each row | An allocation and list updates for each write. Not built |
| An append-only arena with a hash index, sorted later on another thread, flushed as SST files | Chosen |

The arena is itself a write batch, so one function sorts both it and a large batch, and one merger
serves both scans and flushes. Memory is flat because whole arenas are dropped. A checkpoint does
not seal the arena, so the cache does not depend on the checkpoint interval.

## Measurements

`build/storage_benchmark DIRECTORY 40000000 2000000`: one node, 40 million rows, the booking
workload's skew, a checkpoint every 50,000 bookings. The machine was a 32-core VM that other work
kept busy, so only CPU times are comparable. The variants of each table ran at the same time, once.
Figures are µs of CPU a booking. The leader phase runs second, so its background figure includes
compactions into a fuller level, and is the one closer to a steady state.

| Variant | Follower: caller, background | Leader: caller, background |
|---|---|---|
| Compaction at 6 level-0 files (first guess) | 4.6, 15.0 | 56.5, 39.0 |
| **12 files** | 4.8, 12.4 | 60.1, 25.3 |
| 6 files, 2 KiB blocks | 4.7, 14.7 | 57.9, 42.3 |
| 6 files, jemalloc `thp:always` (220 MiB more memory) | 4.6, 15.3 | 55.7, 38.1 |

| Variant, with a timer around each write | Follower | Leader |
|---|---|---|
| 12 files, arena on huge pages | 6.1, 12.0 | 61.9, 24.9 |
| 20 files, arena on huge pages | 6.1, 10.2 | 68.7, 18.8 |
| **12 files, arena on normal pages** | 5.7, 12.8 | 62.7, 24.9 |

Background work is paid three times and reads once, so 12 files save about 38 µs a booking against
6. 20 files would save 11 more, but add 7 µs on the replica thread, which limits growth.

A write costs 0.6 µs on the caller, against RocksDB's 5.4. Loading 40 million rows takes 16 s and
0.6 µs of CPU a row. Scanning 30 million takes 1.8 s on 8 threads. Peak memory was about 745 MiB in
every phase, and the rows took 0.9 GB; the benchmark's rows compress better than the study's.

## Wrong guesses

- **Huge pages for the arena.** A random load is slow on this VM, so they looked certain to help.
  They gained nothing, and faulting one in stalled `apply_writes`: 223 calls took over 1 ms of CPU
  (worst 13 ms), against 42 (worst 2.5 ms) without. Removed.
- **Smaller blocks** to make a cold read cheaper. The larger index cost more than decompression saved.

## What is left

About 55 of the leader's 60 µs are its reads, nearly all in the few that miss the cache: the search
of an index block, Bloom filters, `pread` and LZ4. They block the replica thread, which is 13% of
that thread at 2,250 bookings a second for each site. Growth to 12,500 needs the keys of a request
read into the cache by another thread first; `read_row` is thread-safe and fills the cache.
