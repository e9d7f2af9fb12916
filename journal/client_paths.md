# Paths other than the multi-site booking

## Problem and method

Nothing but the booking had been timed against PostgreSQL. `tools/benchmark_paths` now times 26 cases.
The machine was shared, with a load average of 30 to 200 on 32 cores, which spoils wall time in a biased
way: Linux's autogroup scheduler gives each PostgreSQL backend its own share, and a whole Interlock node
one. So gaps were ranked by server CPU time and by profiles.

The changes below were measured together, old and new alternately, three times each. Where a row names
two changes, their separate gains were not measured.

| Case | Before | After | Change |
|---|---|---|---|
| `index_lookup_10`, 64 clients, CPU µs | 744 to 817 | 370 to 414 | Merged runs, validated runs |
| `range_read_10`, 1 client, CPU µs | 844 to 1,240 | 303 to 730 | Merged runs |
| `range_read_10`, 64 clients, CPU µs | 141 to 168 | 136 to 200 | No gain; perhaps a loss from more workers |
| `group_by_100`, 64 clients, CPU µs | 330 to 388 | 341 to 413 | No gain |
| `group_by_1000000`, 1 client, CPU ms | 580 to 605 | 438 to 453 | Hash table |
| `create_index_1000000`, CPU s | 8.35 to 8.43 | 5.88 to 6.88 | Validated runs |
| `group_by_1000000`, 1 client, queries/s | 2.6 to 3.7 | 9.5 to 11.0 | Splitting by size (not alternated) |
| Series insert of 300,000 rows without a key, ms | 1,419 (one run) | 235 to 283 | One range lock (not alternated) |

## Short scans searched 200 sorted runs

43% of an index lookup's CPU was in `RunMerger`'s constructor. The write buffer sorts new writes into
runs, and merged them only up to 8,192 writes, so an index build left 200 runs, each with its own binary
search. The flush thread now merges them in tiers, but only after a scan has come, so the booking load
pays nothing. Flushing to RocksDB instead was rejected: it multiplies level-0 files under load.

The first guess was the hop to a worker thread. Running short scans on the replica thread was rejected
unbuilt: a RocksDB iterator can skip any number of tombstones in one step, so its time has no bound.

## Validating a run instead of repeating it

An index lookup learns its row locks by running, and then ran again. Now the run keeps the rows that it
read without a lock, up to 256 KiB. Once the locks are held, it stands if those rows are unchanged. A run
is a function of its reads, so this equals a run under the locks. Blind writes, such as index entries,
need no check.

## No statement may stall the replica thread

A point statement ran on the replica thread whatever it cost. Options:

- Classify programs at the gateway. The cost depends on row sizes, which it does not know.
- A clock check. The simulation must be reproducible, and one call can take seconds.
- Chosen: the evaluator charges estimated work by operand size. Past 2 ms for an operation, or 40 ms for a
  turn, the run is discarded and repeated on a worker, where the same charges notice an abort.

`position`, `replace`, `split_part` and `trim` were quadratic and are now linear. `LIKE` still is, so it
charges as it goes and stops at 2^30 steps, which also protects gateway threads.

## A large commit caused an election

Eight concurrent COPYs of 300,000 rows failed with "site 1 changed its leader", and later one COPY of
1.3 million rows did too. The longest busy period of the replica thread, from `perf` samples of that COPY:

| Step | Seconds | Note |
|---|---|---|
| Start | 0.87 | The election timeout is 0.45 s. |
| Workers merge, encode and free large write sets | 0.43 to 0.67 | The rest is five copies of the log entry into new pages. |
| With jemalloc's `thp:always` | 0.65 | No gain, and an election. Rejected. |
| With `oversize_threshold:0` instead | 0.18 to 0.36 | Kept. The leader's peak memory rose from 0.55 to 0.9 or 1.0 GiB. |

At a load average of 175 there was still an election. So a round of heartbeats now precedes each copy of an
entry above 8 MiB, and no later run has had one. The stall itself remains. Removing it needs log entries of
bounded size, with a large record split over several.

## Smaller changes

- GROUP BY looked up each row in a B-tree. It now uses a hash table and sorts the groups once.
- A parallel scan was split at file boundaries, and a million rows fit in one file. It now bisects the keys
  with RocksDB's size estimates.
- A series insert into a table without a key took a lock and a point read for each row. The hidden keys of a
  statement share a prefix, so it now locks that range.
- A scan first copied all the transaction's keys in its range, which made an unsorted COPY quadratic.
- `node.worker_threads` rose from 4 to 8, because four reports blocked every short scan. `range_read_10` with
  64 clients seems to pay for it in wake-ups; see the first table.
- `gen_random_uuid()` is SHA-256 of a secret session key and the old generator's output. A site cannot read
  a random source, because every run of an operation must produce the same keys.

## Index scans, LIMIT and index builds

These figures are from 6 cores of a machine whose other cores were busy, with the clients on the same 6.
Each change alternated with its parent, and each cell lists the runs in order. The row cache warms up
from one run to the next.

| Change | Case | Before | After |
|---|---|---|---|
| Batches of 64 lookups under a shared lock | `index_range_10000`, 8 clients, queries/s | 22, 19, 19 | 141, 184, 192 |
| | The same, CPU ms | 179, 190, 190 | 30, 22, 22 |
| | `index_range_10000`, 1 client, CPU ms | 101, 83, 66 | 62, 46, 39 |
| | `index_lookup_10`, 64 clients, CPU µs | 470, 395, 405 | 346, 307, 388 |
| | `booking_pipeline`, 64 clients, CPU µs, five runs | 365 to 410 | 364 to 428 |
| Validation by key space | `index_range_10000`, 8 clients, queries/s | 178, 218, 198 | 277, 294, 289 |
| | The same, CPU ms | 24, 20, 22 | 15, 14, 15 |
| | `index_lookup_10`, 64 clients, CPU µs | 349, 407, 285 | 309, 333, 458 |
| | `booking_pipeline`, 64 clients, CPU µs, five runs | 364 to 428 | 339 to 431 |
| LIMIT locks what it passed | `first_10_from_key`, 64 clients, queries/s | 9,650, 8,430, 8,840 | 11,300, 10,300, 9,840 |
| | The same, CPU µs | 210, 233, 213 | 201, 204, 239 |
| Eight concurrent chunks | `create_index_1000000`, s | 5.6, 5.9, 5.6 | 2.8, 3.3, 3.5 |
| | The same at a site 100 ms away, s | 26.2, 26.1, 26.8 | 5.9, 5.8, 6.1 |
| | p99 of point updates at that site, ms | 16, 16, 17 | 122, 125, 146 |
| 512 locks a turn | p99 of those updates, ms | 63, 73, 71 | 36, 34, 54 |
| | Their median, ms | 3.6, 3.2, 3.8 | 4.8, 4.7, 5.1 |
| | The remote build, s | 5.3, 5.4, 5.6 | 5.3, 5.5, 5.6 |

Validation, LIMIT and concurrent chunks were one commit, and each case exercises mainly one of them. Cheaper
lock table entries arrived before the last change, which explains its lower starting point.

### The row cache's mutex

With 8 clients, 45% of `index_range_10000` was in the mutex and its wake-ups. The other suspect, 10,000 row
locks on the replica thread, was wrong: that thread had 2%, because the locks escalate. A lookup also misses
the CPU caches three times in sequence, so a batch prefetches the index and then the arena. Layers return
views, so nothing is copied under the lock and a batch of wide rows takes no more memory than one.

One lock for each of the 64 shards was rejected unbuilt: every lookup would still write a shared cache line.

### LIMIT, and validation by key space

| Option | Verdict |
|---|---|
| Lock the whole range, and shrink the lock after the scan | Still waits for every writer beyond the limit, and queues others behind it. Not built |
| Scan on the replica thread, where nothing can change before the lock | Moves about 50 µs a query to the thread that limits throughput. Not built |
| Scan on a worker without the lock, lock the keys passed, then validate | Chosen |

A range cannot be validated by reading its rows again. So the store remembers the last batch that wrote each
key space, and the run stands if its key spaces have no later batch and no proposed write lies under its locks.
The same test spares a large index scan its second run. The cost: on a table that is written during the scan, a
query with LIMIT runs twice, and a large index scan still does. The benchmark's table has no writers, so it
shows the best case.

Missing locks are taken ranges first. In key order, two consumers of a queue could hold the index range and
the next row, one each.

### Index builds

The entry locks stay, so the leader's replica thread is the limit at the home site. The last chunk of each wave
returns the bounds of the next eight. Larger chunks were rejected unbuilt: past 10,000 locks a chunk would lock
the whole index, and block the table's writers for a round trip.

Eight chunks took their 40,000 locks in one turn, so large rounds now share 512 locks a turn, oldest first. What
remains of the p99 is probably the release and application of several chunks in one Raft batch. A sliding
window would shorten the build further, but would keep the replica thread fully busy.

### RocksDB's blocks

`storage_benchmark DIRECTORY 20000000 400000`, all variants at the same time, three times. µs of CPU on the
caller for a leader's booking, sorted:

| Variant | µs | Kept |
|---|---|---|
| Start | 49.5, 52.7, 55.3 | |
| `index_block_restart_interval = 16` | 45.6, 48.4, 51.9 | yes |
| That, and `block_restart_interval = 8` | 45.7, 52.0, 57.2 | no |
| That, and a hash index in each data block | 46.0, 54.5, 58.6 | no |

Debian builds both RocksDB libraries with assertions and test hooks. The hooks alone are 2% of this benchmark.
A build with `NDEBUG` was not measured.

### No gain

Five alternations each, and both were reverted:

- Sorting the missing locks on the worker: `create_index_1000000` took 2.6 to 3.1 s before and 1.9 to 3.2 s
  after, with medians within 1%.
- Encoding text keys without `push_back`, and reserving the values of a COPY chunk: `copy_from_300000_keyless`
  ran at 0.95 to 1.54 a second before and 0.87 to 1.23 after.

## Not done

- Point and short range reads from 64 clients have a flat profile. The kernel takes 45%, mostly to wake the gateway, replica and
  worker threads and a follower, and no function of the server takes 2%. Only fewer hops would help.
- COPY parses a chunk, builds its rows and runs it in sequence, and then commits: 370 and 140 ms for 300,000 rows
  without a key. Parsing during the previous round would save an estimated 70 ms. PostgreSQL maintains no index
  for such a table, while here it has a hidden key and three replicas.
- Dropping the entry locks of CREATE INDEX is unsafe: a prepared chunk can lose its leased read locks, and would
  then commit entries of rows that have changed.
- A lone read waits for a confirmation of leadership, four more thread wake-ups than its two hops through the
  gateway. The batch interval is no longer the cause. Only a leader lease would remove the round, and that
  would make safety depend on clocks.
- A lone short scan now has the worst ratio, about 0.2: the hop to a worker and back adds roughly 250 µs to a
  point read's 430. Scanning on the replica thread while it is idle would remove that, but needs a bound on
  skipped tombstones, on disk reads and on the sorting of new writes.

## The table of 0.2.0

With one client, most ratios to PostgreSQL were lower than in the table of 0.1.0. The released version is no
faster on the same machine, so the cause is probably the cost of a thread wake-up, of which a read needs several. Both versions alternately, in
operations/s, where the first run of 0.1.0 was disturbed and PostgreSQL's rate halved too:

| Case | 0.1.0 | 0.2.0 |
|---|---|---|
| `point_read`, 1 client | 744, 1,980, 2,000 | 2,020, 2,250, 1,870 |
| `point_read`, 64 | 11,500, 37,600, 37,600 | 36,800, 39,300, 40,600 |
| `range_read_10`, 1 | 396, 1,230, 992 | 1,080, 1,070, 1,060 |
| `range_read_10`, 64 | 6,810, 17,200, 14,500 | 28,000, 25,000, 24,300 |
| `copy_to_100`, 1 | 221, 353, 328 | 420, 472, 340 |
