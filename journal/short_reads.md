# Short reads against PostgreSQL

[The last section](#the-executors-targets) has every target of the executor with its figure.

## Problem

The target for each read path of `tools/benchmark_paths` is 0.5 of PostgreSQL with one client and 0.7 with many. Most missed it.

## Changes

- A gateway looks up the rows of an index scan in batches, as a worker does.
- A pin reads through the row cache while its table is unchanged. Before, it lost the cache whenever the write buffer was replaced.
- Slow disk reads are counted by row. A batch of reads from memory counted as one, which sent reads to the leader's workers.
- While the log is idle, a read runs during the confirmation of its position. A site with writers gains nothing from this.
- A grouping with one partition is not merged.
- Up to 16 gateway threads by default, not 8.

They were measured together, not separately: `--runs 1 --seconds 1`, old and new alternately on an idle 32-core machine.

| Case, clients | Before, operations/s | After | Median CPU before and after, µs |
|---|---|---|---|
| `point_read`, 1 | 2,920; 2,710; 2,860 | 2,790; 2,400; 2,960 | 293; 304 |
| `point_read`, 64 | 43,600; 40,500; 46,500 | 43,000; 43,200; 40,900 | 90; 122 |
| `range_read_10`, 1 | 2,490; 2,560; 2,560 | 2,840; 2,630; 2,670 | 327; 343 |
| `range_read_10`, 64 | 38,800; 35,300; 34,800 | 43,800; 44,800; 43,100 | 112; 142 |
| `first_10_from_key`, 1 | 2,570; 2,530; 2,500 | 2,720; 2,740; 2,730 | 327; 334 |
| `first_10_from_key`, 64 | 38,300; 37,300; 37,700 | 41,600; 42,100; 44,500 | 116; 144 |
| `index_lookup_10`, 1 | 2,020; 1,780; 1,990 | 2,240; 2,360; 2,500 | 431; 427 |
| `index_lookup_10`, 64 | 21,200; 19,900; 20,300 | 34,700; 37,900; 33,700 | 226; 233 |
| `index_range_10000`, 1 | 22.7; 22; 22.2 | 20.2; 29; 22.9 | 42,500; 41,200 |
| `index_range_10000`, 8 | 80.2; 77.5; 84.8 | 196; 291; 173 | 48,800; 23,700 |
| `group_by_100`, 1 | 1,640; 1,450; 1,430 | 2,040; 2,190; 1,840 | 571; 495 |
| `group_by_100`, 64 | 15,200; 15,500; 16,100 | 26,100; 30,000; 27,500 | 333; 368 |
| `copy_to_100`, 1 | 705; 654; 736 | 793; 721; 629 | 950; 850 |
| `copy_to_100`, 8 | 4,020; 3,990; 4,030 | 4,190; 4,170; 4,270 | 795; 754 |

Point reads gained nothing. The three cheapest cases take 24 to 36% more CPU with 64 clients, probably because twice as many
gateway threads request twice as many positions. `node.scan_threads` and the lower priority of a scan's threads have no figure.

## The limit

With one client a point read takes 358 µs and PostgreSQL's 174 µs. The read needs six thread wake-ups instead of two, because a
follower confirms the leadership, so a wake-up and its work cost about 46 µs. A ratio of 0.5 is the limit of that design on this machine.

With 64 clients the servers use 5 of 32 cores and a read takes 1.5 ms, so the hardware is not the limit. The likely cause is that each
gateway had one position request outstanding, and a new read waited for the next. Requests were pipelined after these runs.
Only a leader lease removes the confirmation, and it would make safety depend on clocks.

## Busy polling: rejected

Commit f2953b4 polls for up to 200 µs before an event loop sleeps. Three alternating runs, at a load average of about 25:

| Case | Without | With |
|---|---|---|
| `point_read`, 1 client, reads/s | 3,020; 3,370; 4,700 | 9,760; 8,300; 7,120 |
| `booking_literals`, 1 client, CPU µs | 4,630; 3,350; 2,400 | 5,010; 4,180; 3,620 |
| `booking_literals`, 64 clients, CPU µs | 1,170; 1,170; 960 | 1,370; 1,380; 1,120 |

It confirms that wake-ups are the cost, but takes 17% more CPU for a booking under load, so 8c070ae removed it.

## Failures

- The first version of the read during the confirmation awaited a `Task` that it had already started, which resumes it at once. It
  reached 0.78 of PostgreSQL with 64 clients because it did not wait. The simulation reported stale reads: 31 of 71 seeds failed.
- The round of a correlated subquery's probes is marked `more_rounds`, so the next statement of a batch cannot join it, as it could
  in 0.2.0. An attempt to predict the last round needed new state in the frame, the subquery cache and three operators, and a wrong
  prediction would show a statement the writes of a later one. It was dropped, and such a batch takes one more round trip.

## Joins

The join order now costs a join by key of a large unfiltered input as the hash join that it becomes. Eight of TPC-C's consistency
conditions on 4 warehouses with only the columns that they need, one node, three alternating runs at a load average of 25, in ms:

| | Before | After | PostgreSQL 15 |
|---|---|---|---|
| All eight | 1,593; 1,531; 1,430 | 1,443; 1,364; 1,437 | 716; 733; 764 |
| Condition 7, order lines joined to orders | 689; 599; 663 | 572; 500; 558 | 214; 224; 282 |

The medians give 1.96 times PostgreSQL, against a target of 2.

`tools/measure_large_queries` exported the join of 40 million rows in 320 s before and 383 s after, one run each under different load, with
peaks of 1,605 and 1,492 MiB. [An earlier run](sql_executor.md) on other data took 120 s. [The cause](#joins-without-row-counts) was found later.

## What bounds many clients

Other work kept this machine at a load of 45 to 140, where Interlock made 7,700 point reads a second and PostgreSQL 163,000: Linux
gives each session an equal share, and every PostgreSQL backend is a session. Raising the sessions' priority was not enough (32,000).
So the figures from here on ran both servers and `pgbench` under `chrt --rr`, which repeats within 10%. Their cores are never idle and
share caches with other work, so they differ from those of an idle machine.

Point reads a second with 64 clients, two alternating runs of 4 s unless more are listed. PostgreSQL made 180,000 and 168,000.

| Variant | Reads/s | CPU, µs | Verdict |
|---|---|---|---|
| Before: while a position request is unanswered, the next waits 1 ms | 76,000; 71,200 | 128 | |
| Every turn sends its request | 104,900; 105,700 | 92 | Kept |
| Up to three leadership confirmations in flight | 72,200; 74,900 | 130 | No gain |
| Both | 103,700; 104,100; 103,900; 114,500 | 91 | No gain over the first |
| Both, without the read during the confirmation | 96,100; 107,000 | 92 | The read stays: with one client, `group_by_100` makes 2,260 and 2,340 with it, and 1,370 and 1,800 without |
| Both, with 8 gateway threads | 132,200; 138,800 | 62 | Not kept: `group_by_100` falls from 57,400 to 34,800 |

With 12 threads, the ratios of `point_read`, `index_lookup_10` and `group_by_100` were 0.62, 0.68 and 0.43, against 0.62, 0.62 and 0.52 with 16.

The interval of 1 ms was three times a request's latency, so nothing had been pipelined. What remains is wake-ups. 57% of a point read's
CPU is in the kernel, and the replica thread is about 90% busy, half of that in waking the 16 gateway threads after each confirmation.
0.7 of PostgreSQL's 195,000 needs 470 µs a read with 64 clients. One client alone takes 310 µs, and 64 take 530 µs.
With one client, PostgreSQL's two wake-ups take 91 µs with its work, so six allow a ratio of 0.33, and 0.29 was measured.

With normal scheduling the ratios were lower. While the other load was about 8 cores, `point_read`, `range_read_10` and `first_10_from_key`
reached 0.46, 0.67 and 0.52 with 64 clients (89,200, 82,800 and 79,800 a second), and 0.26, 0.37 and 0.33 with one. The load then rose to 65,
and `index_lookup_10` and `group_by_100` fell to 0.17 and 0.20 with 64 clients, and `index_range_10000` to 0.75 with 8.

Two errors of `tools/benchmark_paths` had also lowered the earlier figures:

- A run of 1 s included the time to connect 64 clients, up to 0.47 s. It is now subtracted for both servers.
- PostgreSQL's buffers were warm from the load, and Interlock's row cache was cold. A cold lookup costs about 3 µs in RocksDB, so
  `index_range_10000` makes 21 a second cold and 99 warm. Both servers now read every row through the index first.

A scan now skips the sorted runs that lie outside its range. The searches were 8% of `index_lookup_10`; the change has no figure of its own.

## Joins without row counts

The export of the 40-million-row join took 320 s, and 800 s at a load of 100. A join that is expected to be small runs at the site, page
by page, and each page tried in vain to hash the 6 million customers before it searched for them. Every table counted as 1,000 rows:

- **A wrong guess:** a gateway thread's first join of a table was planned before the sites had answered. That was true, and the node's own
  file metadata now gives the first estimate, but the export stayed at 800 s.
- `COPY` and `CREATE TABLE AS` were planned with no estimator at all. With it the export takes 92 s, at a load of 55 to 90.

A grouping below a join now uses the parallel scan too. Nine of TPC-C's conditions on 4 warehouses, three alternating runs, in ms:

| | Before | After | PostgreSQL 15 |
|---|---|---|---|
| All nine | 1,510; 1,427; 1,525 | 1,349; 1,833; 1,281 | 943; 993; 723 |
| Condition 6, orders joined to their grouped lines | 596; 516; 631 | 471; 336; 335 | 346; 339; 220 |
| Condition 7, order lines joined to orders | 618; 537; 576 | 568; 1,141; 586 | 274; 365; 275 |

Condition 7 runs on one thread, and its profile is flat. Earlier runs of the old code at a load of 100 gave 2.5 to 3 times PostgreSQL.

## Indexes and lists without statistics

`truck_id = 7 AND status = 'assigned'` took whichever index was created first. With the one on `status`, all transactions locked one
range, and 80 clients committed 6 a second. Equalities are now weighed by their column's kind. Sampling the indexes would be more exact,
but an empty table, which every application starts with, has no sample. A site chooses a fragment's index again for each page, so it weighs
columns only once all nodes do.

`id IN (...)` on a global key asked all sites. It now first reads the home site's entries, and an `UPDATE` of two home rows takes 4 to 7 ms
instead of 103. Looking up remote entries too would take two round trips where asking all sites takes one.

## The executor's targets

| Target | Evidence | Verdict |
|---|---|---|
| The known defects of stalls, memory, growth, wrong results and savepoints | All pass on `13656cf`, and the savepoint tests did before it. At a load of 69, 14 of 16 concurrent inserts of 48 MB through a follower got 40001 once; three other runs passed, and the cause is unknown | Met |
| A generator agrees with PostgreSQL | 1,000 cases in CI. Two runs of 30,000: seed 271828 on `13656cf` has no difference. Seed 90125 had two, in both of which PostgreSQL's result is wrong: an unsorted `ROLLUP`, and `nth_value()` with `EXCLUDE TIES` | Met |
| 99.5% of sqllogictest | 127,269 of 127,270. Interlock accepts one statement that PostgreSQL refuses | Met |
| Export, sort, 6 million groups and a join of 40 million rows within 2 GiB | At most 1,526 MiB ([figures](../docs/performance_paths.md#large-queries)) | Met |
| Five tables at one remote site in one round trip | 102 to 111 ms at 100 ms, also in a block. It has a test | Met |
| Reads reach 0.7 of PostgreSQL with many clients | `index_range_10000` 2.1, and long scans 0.72 to 1.12. Point, range and index reads of up to 10 rows 0.62 to 0.66 under `chrt`, and 0.46 to 0.67 without | Missed for those: [wake-ups](#what-bounds-many-clients) |
| | `group_by_100` 0.52 | Missed. Its 16 threads are busy: the site's partial groups are encoded and grouped again at the gateway |
| | `copy_to_100` 0.49 | Missed. `COPY` is planned at each call; not profiled |
| Reads reach 0.5 with one client | `index_range_10000` 2.07, `group_by_100` 0.52. The other short reads 0.29 to 0.40; on an idle machine 0.41 to 0.62 | Missed: [the confirmation](#the-limit) |
| TPC-C's consistency checks within twice PostgreSQL's time | 1.43 times, by the medians | Met |
| `booking` keeps its rate at 500 µs of CPU | 16,410 against 0.2.0's 16,516, at [571 to 581 µs](comparison_with_0_2.md), and [714](targets.md) later | CPU missed; [where it goes](cpu_per_booking.md) |
| Cancel and `statement_timeout` within 100 ms | 1 to 5 ms in 36 tries: a sort, a grouping, a recursion, and joins at the gateway, the home site and a remote site | Met. Parsing a million tokens takes a second and cannot be interrupted |
| Shutdown within 100 ms | A stopping node gives statements 5 s. They then ended within 11 ms, and the process within 112 ms | Met after that period |
| Long work runs below bookings in priority | At gateways, and for snapshot reads at sites. A scan under locks keeps its priority, because writers wait for it | Met |
| One memory budget, with admission | Queries, pages and cursors have [budgets](../docs/executor.md#threads-and-memory) from one setting, and wait for them. Open transactions have [their own](../docs/large_transactions.md) | Bounded, but not one budget: a report would otherwise make bookings fail |
| No "Differences from PostgreSQL" in evaluation | [Some remain](../docs/sql.md#differences-from-postgresql): a volatile function in a write's `WHERE`, and the rows that `FOR UPDATE` locks | Missed for those. A site applies a write's rows in one operation, and locks a range before it filters |
