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

## Not done

- On an idle machine, short reads from 64 clients reach 15 to 45% of PostgreSQL's rate. For point reads the CPU
  per read is the same, so one thread, probably the replica thread, is the limit. That was not profiled.
- `index_range_10000` with 8 clients has the worst ratio, and twice its lone CPU cost. The suspects are the
  row cache's single mutex and 10,000 row locks for each query on the replica thread.
- CREATE INDEX runs one transaction of 5,000 rows at a time, with a lock for each entry. A remote site thus
  indexes 5,000 rows per round trip. Concurrent chunks would fix that. Dropping the entry locks is unsafe: a
  prepared chunk can lose its leased read locks, and would then commit entries of rows that have changed.
- A lone read waits for a confirmation of leadership, four more thread wake-ups than its two hops through the
  gateway. The batch interval is no longer the cause. Only a leader lease would remove the round, and that
  would make safety depend on clocks.
